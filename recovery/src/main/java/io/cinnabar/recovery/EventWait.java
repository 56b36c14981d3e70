package io.cinnabar.recovery;

import io.cinnabar.engine.event.EventStore;

/**
 * Bounds the wait of a transfer for events that only stopped replicas have, once sales depend on this replica. It first
 * executes the local log, which a stored transfer drops, so storing never lowers the number of disks that hold an event
 * or can emit it. See journal/bugs/known-transfer-waits-for-events.md. Confined to the core thread.
 */
final class EventWait {
    private enum LocalLog {
        UNEXECUTED,
        EXECUTING,
        EXECUTED
    }

    private final RecoveryContext context;
    private LocalLog localLog = LocalLog.UNEXECUTED;

    EventWait(RecoveryContext context) {
        this.context = context;
    }

    /**
     * Lets the running transfer be stored without its events, unless the local log must be executed first.
     *
     * @param canExecuteLog whether the checkpoint that precedes the local log can be loaded
     * @return false if the caller must cancel the transfer, load the checkpoint, and await {@link #isExecutingLog}
     */
    boolean tryWaiveEvents(LogView log, boolean canExecuteLog) {
        if (localLog != LocalLog.EXECUTED
                && canExecuteLog
                && findLastLocalIndex(log) > context.store().getPoint().index()) {
            localLog = LocalLog.EXECUTING;
            return false;
        }
        context.host().getEventStore().waiveTransferEvents();
        return true;
    }

    /** Returns whether events of the local log have yet to be emitted and synced. */
    boolean isExecutingLog(LogView log, StateView state) {
        if (localLog == LocalLog.EXECUTING && state.origin() == StateView.Origin.CHECKPOINT) {
            long lastIndex = findLastLocalIndex(log);
            EventStore events = context.host().getEventStore();
            if (state.appliedIndex() >= lastIndex && events.requestDurability(lastIndex)) {
                localLog = LocalLog.EXECUTED;
            }
        }
        return localLog == LocalLog.EXECUTING;
    }

    private long findLastLocalIndex(LogView log) {
        return Math.min(
                log.commitIndex(),
                context.log().findLastReadableIndex(context.store().getPoint().index() + 1));
    }
}
