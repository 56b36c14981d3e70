package io.cinnabar.replica.status;

import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.UnreadableFileException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the failed reads of data files with backoff, and has details that are damaged or stay unreadable fetched from the peers.
 * Until then only the requests for those details fail. Confined to the core thread.
 */
public final class ReadFailureMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReadFailureMonitor.class);
    private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
    private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(4).toNanos();
    private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long TIMEOUT_STEP_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int MAX_TIMEOUT_SHIFT = 6;

    private final ReplicaEnvironment environment;
    private final CheckpointStore store;
    private final Executor core;
    private final Consumer<? super DamagedFileException> timeoutListener;
    private long intervalNanos = MIN_INTERVAL_NANOS;
    private long retryNanos;
    private boolean isRetrying;
    private @Nullable UnreadableFileException failure;
    private long waitStartNanos;
    private long lastTickNanos;
    private int timeoutCount;

    public ReadFailureMonitor(
            ReplicaEnvironment environment,
            CheckpointStore store,
            Executor core,
            Consumer<? super DamagedFileException> timeoutListener) {
        this.environment = environment;
        this.store = store;
        this.core = core;
        this.timeoutListener = timeoutListener;
        retryNanos = environment.getNanos();
        lastTickNanos = retryNanos;
        waitStartNanos = retryNanos;
    }

    /**
     * Starts a repair if reads have failed for too long.
     *
     * @param mayReplaceState false while the state is being replaced anyway, or there is no leader
     * @param isServingTransfer pauses the timeout without resetting it, since transfers may recur within every timeout
     * @param damage see {@code StateHolder.getDetailsDamage}
     */
    public void tick(
            long nowNanos, boolean mayReplaceState, boolean isServingTransfer, @Nullable DamagedFileException damage) {
        long elapsedNanos = nowNanos - lastTickNanos;
        lastTickNanos = nowNanos;
        DamagedFileException cause = damage == null ? failure : damage;
        if (!mayReplaceState) {
            waitStartNanos = nowNanos;
        } else if (isServingTransfer) {
            waitStartNanos += Math.min(elapsedNanos, nowNanos - waitStartNanos);
        } else if (cause == null) {
            waitStartNanos = nowNanos;
            timeoutCount = 0;
        } else if (environment.getReplicaCount() > 1 && nowNanos - waitStartNanos > getTimeoutNanos(damage != null)) {
            waitStartNanos = nowNanos;
            timeoutCount++;
            timeoutListener.accept(cause);
        }
        if (isRetrying || nowNanos - retryNanos < intervalNanos) {
            return;
        }
        retryNanos = nowNanos;
        if (store.hasFailedReads()) {
            isRetrying = true;
            environment.executors().background().execute(() -> {
                store.retryFailedReads();
                core.execute(this::recordResult);
            });
        } else {
            recordResult();
        }
    }

    /** Returns the backoff to its first step, since that peer may have the details that the others lacked. */
    public void onPeerConnected(long nowNanos) {
        if (timeoutCount > 1) {
            timeoutCount = 1;
            waitStartNanos = nowNanos;
        }
    }

    /** Replicas that share the cause do not all give up their state at once, nor again and again. */
    private long getTimeoutNanos(boolean isDamaged) {
        // Unlike an I/O error, damage does not end by itself.
        long baseNanos = isDamaged && timeoutCount == 0 ? 0 : TIMEOUT_NANOS;
        return (baseNanos + (environment.getReplicaId() - 1) * TIMEOUT_STEP_NANOS)
                << Math.min(timeoutCount, MAX_TIMEOUT_SHIFT);
    }

    private void recordResult() {
        isRetrying = false;
        UnreadableFileException newFailure = store.findUnreadableDetails();
        if (newFailure != null && failure == null) {
            LOGGER.error("details cannot be read, and the read will be repeated: {}", newFailure.getMessage());
        } else if (newFailure == null && failure != null) {
            LOGGER.info("no file of details is unreadable any more");
        }
        failure = newFailure;
        intervalNanos = store.hasFailedReads() ? Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS) : MIN_INTERVAL_NANOS;
    }
}
