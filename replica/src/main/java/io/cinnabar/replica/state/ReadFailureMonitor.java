package io.cinnabar.replica.state;

import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.UnreadableFileException;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the failed reads of data files with backoff, and tells when details have been unreadable for so long that
 * the peers must supply them. Confined to the core thread.
 */
final class ReadFailureMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReadFailureMonitor.class);
    private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
    private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(4).toNanos();
    private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

    private final ReplicaEnvironment environment;
    private final CheckpointStore store;
    private final Executor core;

    private long intervalNanos = MIN_INTERVAL_NANOS;
    private long retryNanos;
    private boolean isRetrying;
    private @Nullable UnreadableFileException failure;
    private long failureStartNanos;

    ReadFailureMonitor(ReplicaEnvironment environment, CheckpointStore store, Executor core) {
        this.environment = environment;
        this.store = store;
        this.core = core;

        retryNanos = environment.getNanos();
    }

    void tick(long nowNanos) {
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

    boolean hasPersistentFailure() {
        return failure != null
                && environment.getNanos() - failureStartNanos > TIMEOUT_NANOS
                && store.findUnreadableDetails() != null;
    }

    private void recordResult() {
        isRetrying = false;
        UnreadableFileException newFailure = store.findUnreadableDetails();
        if (newFailure != null && failure == null) {
            failureStartNanos = environment.getNanos();
            LOGGER.error("details cannot be read, and the read will be repeated: {}", newFailure.getMessage());
        } else if (newFailure == null && failure != null) {
            LOGGER.info("no file of details is unreadable any more");
        }
        failure = newFailure;
        intervalNanos = store.hasFailedReads() ? Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS) : MIN_INTERVAL_NANOS;
    }
}
