package io.cinnabar.recovery;

import static io.cinnabar.recovery.RecoverySettings.PROBE_INTERVAL_NANOS;

import io.cinnabar.recovery.message.Message.StatusRequest;
import java.time.Duration;

/**
 * Lets a replica that has just rejoined count as recovering whenever its execution lags, so that a saturated leader
 * keeps leaving it time. Its code and caches are not yet as fast as its peers'. Confined to the core thread.
 */
final class LagReporter {
    private static final long DURATION_NANOS = Duration.ofMinutes(1).toNanos();

    private final RecoveryContext context;
    private final long startNanos;
    private long sampleNanos;
    private long sampleIndex;

    LagReporter(RecoveryContext context) {
        this.context = context;
        startNanos = context.getNanos();
        sampleNanos = startNanos;
    }

    /** Sends the leader a status request if the commit index of one probe interval ago is not applied. */
    void tick() {
        long nowNanos = context.getNanos();
        if (nowNanos - startNanos > DURATION_NANOS || nowNanos - sampleNanos < PROBE_INTERVAL_NANOS) {
            return;
        }
        LogView log = context.host().getLogView();
        if (context.host().getStateView().appliedIndex() < sampleIndex
                && log.hasLeader()
                && log.leaderId() != context.replicaId()) {
            context.sendMessage(
                    log.leaderId(), new StatusRequest(context.createId(), log.commitIndex() + 1, false, null));
        }
        sampleNanos = nowNanos;
        sampleIndex = log.commitIndex();
    }
}
