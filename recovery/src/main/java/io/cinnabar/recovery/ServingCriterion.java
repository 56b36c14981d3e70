package io.cinnabar.recovery;

import static io.cinnabar.recovery.RecoverySettings.PROBE_INTERVAL_NANOS;

/**
 * Decides when a rejoining replica has executed its backlog, so that a client's request would not wait for it: it has
 * applied a commit index that was current a moment ago. Confined to the core thread.
 */
final class ServingCriterion {
    private final RecoveryContext context;
    private final RejoinReport report;
    private long targetIndex = Long.MAX_VALUE;
    private long targetNanos;
    private boolean isMet;

    ServingCriterion(RecoveryContext context, RejoinReport report) {
        this.report = report;
        this.context = context;
    }

    boolean isMet() {
        return isMet;
    }

    /** Returns the commit index that was, or is to be, applied. */
    long getTargetIndex() {
        return targetIndex;
    }

    void reset() {
        isMet = false;
        targetIndex = Long.MAX_VALUE;
    }

    /** @param isStateLive whether the state is verified, and receives entries as they commit */
    void update(boolean isStateLive, LogView log, StateView state) {
        if (!isStateLive || state.hasLargeBacklog()) {
            reset();
        } else if (targetIndex == Long.MAX_VALUE) {
            setTarget(log);
        } else if (!isMet && state.appliedIndex() >= targetIndex) {
            // The entries that were committed meanwhile are a new backlog, unless they are few.
            isMet = context.getNanos() - targetNanos <= PROBE_INTERVAL_NANOS
                    || state.appliedIndex() >= log.commitIndex();
            if (isMet) {
                report.recordEvent("execution_done");
            } else {
                setTarget(log);
            }
        }
    }

    private void setTarget(LogView log) {
        targetIndex = log.commitIndex();
        targetNanos = context.getNanos();
    }
}
