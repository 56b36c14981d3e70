package io.cinnabar.server.network;

import java.net.InetSocketAddress;
import java.nio.channels.UnresolvedAddressException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Logs, at a limited rate, why a peer cannot be reached. Confined to one thread. */
final class UnreachablePeerLogger {
    /** A peer that restarts is back within this time. */
    static final long FIRST_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    static final long INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final int peerId;
    private final Consumer<String> output;
    private boolean isFailing;
    private boolean hasLogged;
    private long firstFailureNanos;
    private long nextLogNanos;

    UnreachablePeerLogger(int peerId, Consumer<String> output) {
        this.peerId = peerId;
        this.output = output;
    }

    void recordFailure(InetSocketAddress address, @Nullable Throwable cause, long nowNanos) {
        if (!isFailing) {
            isFailing = true;
            firstFailureNanos = nowNanos;
            nextLogNanos = nowNanos + FIRST_DELAY_NANOS;
        }
        if (nowNanos - nextLogNanos >= 0) {
            hasLogged = true;
            nextLogNanos = nowNanos + INTERVAL_NANOS;
            output.accept("cannot connect to replicaId=%d at address=%s:%d for seconds=%d: %s"
                    .formatted(
                            peerId,
                            address.getHostString(),
                            address.getPort(),
                            TimeUnit.NANOSECONDS.toSeconds(nowNanos - firstFailureNanos),
                            describeCause(cause)));
        }
    }

    void recordConnection() {
        if (hasLogged) {
            output.accept("connected to replicaId=%d, which was unreachable".formatted(peerId));
        }
        isFailing = false;
        hasLogged = false;
    }

    private static String describeCause(@Nullable Throwable cause) {
        return switch (cause) {
            case null -> "it closed the connection during the handshake";
            case UnresolvedAddressException _ -> "the host name does not resolve";
            default -> cause.toString();
        };
    }
}
