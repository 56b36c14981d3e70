package io.cinnabar.transport;

import java.net.InetSocketAddress;
import java.nio.channels.UnresolvedAddressException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Logs, at a limited rate, why a peer cannot be reached. Confined to one thread. */
final class UnreachablePeerLogger {
    /** A peer that restarts is back within this time. */
    private static final long FIRST_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long SAME_CAUSE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long NEW_CAUSE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final int peerId;
    private final Consumer<String> output;
    private boolean isFailing;
    private @Nullable String loggedCause;
    private long firstFailureNanos;
    private long lastLogNanos;

    UnreachablePeerLogger(int peerId, Consumer<String> output) {
        this.peerId = peerId;
        this.output = output;
    }

    void recordFailure(InetSocketAddress address, @Nullable Throwable cause, long nowNanos) {
        if (!isFailing) {
            isFailing = true;
            firstFailureNanos = nowNanos;
            lastLogNanos = nowNanos;
        }
        String description = describeCause(cause);
        if (nowNanos - lastLogNanos >= getDelayNanos(description)) {
            loggedCause = description;
            lastLogNanos = nowNanos;
            output.accept("cannot connect to replicaId=%d at address=%s:%d for seconds=%d: %s"
                    .formatted(
                            peerId,
                            address.getHostString(),
                            address.getPort(),
                            TimeUnit.NANOSECONDS.toSeconds(nowNanos - firstFailureNanos),
                            description));
        }
    }

    void recordConnection() {
        if (loggedCause != null) {
            output.accept("connected to replicaId=%d, which was unreachable".formatted(peerId));
        }
        isFailing = false;
        loggedCause = null;
    }

    private long getDelayNanos(String description) {
        if (loggedCause == null) {
            return FIRST_DELAY_NANOS;
        }
        return description.equals(loggedCause) ? SAME_CAUSE_INTERVAL_NANOS : NEW_CAUSE_INTERVAL_NANOS;
    }

    private static String describeCause(@Nullable Throwable cause) {
        return switch (cause) {
            case null -> "it closed the connection during the handshake";
            case UnresolvedAddressException _ -> "the host name does not resolve";
            default -> cause.toString();
        };
    }
}
