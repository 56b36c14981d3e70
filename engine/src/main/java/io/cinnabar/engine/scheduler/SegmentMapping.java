package io.cinnabar.engine.scheduler;

import java.util.Arrays;

/**
 * The early scheduler's map from segments to workers. Hot segments are pinned by a periodic plan that balances their
 * request counts. Any other segment may move whenever it is idle, which fills the workers that the plan leaves short.
 * Confined to core.
 */
final class SegmentMapping {
    /** A segment is hot from 2 to the minus this power of the requests. Busier ones are rarely idle under load. */
    private static final int HOT_SHARE_SHIFT = 13;

    private static final int MIN_HOT_COUNT = 2;

    /** A segment stays in its worker's cache while that worker's backlog is within this much of the shortest. */
    private static final int BACKLOG_TOLERANCE = 16;

    private static final int WORKER_MASK = 0x7F;
    private static final int PINNED_FLAG = 0x80;

    @FunctionalInterface
    interface MoveListener {
        void onMoved(int segmentId, int oldWorker, int newWorker);
    }

    private final SegmentActivity activity;
    private final int[] backlogs;
    private final int backlogTolerance;
    private byte[] entriesById = new byte[0];
    private int[] pinnedIds = new int[0];
    private int activeCount = 1;
    private int shortestBacklog;

    SegmentMapping(SegmentActivity activity, int workerCount, int requestsPerWorker) {
        this.activity = activity;
        this.backlogs = new int[workerCount];
        this.backlogTolerance = Math.min(BACKLOG_TOLERANCE, requestsPerWorker - 1);
    }

    int getActiveCount() {
        return activeCount;
    }

    /** Movable segments follow at once, and pinned ones at the next plan. */
    void setActiveCount(int count) {
        activeCount = count;
    }

    /** Pins the hot segments anew. A segment keeps its worker if that fits, and otherwise takes the least loaded. */
    void plan(MoveListener listener) {
        ensureCapacity();
        for (int id : pinnedIds) {
            entriesById[id] = (byte) getWorker(id);
        }
        pinnedIds = activity.listBusiest(Math.max(MIN_HOT_COUNT, activity.getTotalCount() >> HOT_SHARE_SHIFT));
        int hotCount = 0;
        for (int id : pinnedIds) {
            hotCount += activity.getRequestCount(id);
        }
        int fairLoad = hotCount / activeCount + hotCount / activeCount / 16;
        int[] loads = new int[activeCount];
        for (int id : pinnedIds) {
            int requestCount = activity.getRequestCount(id);
            int oldWorker = getWorker(id);
            boolean fits =
                    oldWorker < activeCount && (loads[oldWorker] == 0 || loads[oldWorker] + requestCount <= fairLoad);
            int newWorker = fits ? oldWorker : findLeastLoaded(loads);
            loads[newWorker] += requestCount;
            entriesById[id] = (byte) (newWorker | PINNED_FLAG);
            if (newWorker != oldWorker) {
                listener.onMoved(id, oldWorker, newWorker);
            }
        }
    }

    /** Sets the worker of each access. {@code queues} tell how far behind each worker is. */
    void assignWorkers(Batch batch, ReferenceQueue[] queues) {
        ensureCapacity();
        for (int worker = 0; worker < activeCount; worker++) {
            backlogs[worker] = queues[worker].getBacklog();
        }
        shortestBacklog = backlogs[findLeastLoaded(backlogs)];
        for (int operation = 0; operation < batch.getAccessCount(); ) {
            int end = operation + batch.getKeyCount(operation);
            // Movable segments follow the operation's first fixed one, so most operations need one worker only.
            int preferredWorker = chooseWorker(batch, operation, end);
            boolean isSpanning = false;
            for (int access = operation; access < end; access++) {
                int id = batch.getSegmentId(access);
                if (isMovable(batch, access)) {
                    entriesById[id] = (byte) preferredWorker;
                }
                batch.setWorker(access, getWorker(id));
                backlogs[getWorker(id)]++;
                isSpanning |= getWorker(id) != preferredWorker;
            }
            for (int access = operation; isSpanning && access < end; access++) {
                batch.addFlags(access, Batch.SPANNING);
            }
            operation = end;
        }
    }

    private int chooseWorker(Batch batch, int operation, int end) {
        for (int access = operation; access < end; access++) {
            if (!isMovable(batch, access)) {
                return getWorker(batch.getSegmentId(access));
            }
        }
        int previousWorker = getWorker(batch.getSegmentId(operation));
        if (previousWorker < activeCount && backlogs[previousWorker] <= shortestBacklog + backlogTolerance) {
            return previousWorker;
        }
        int leastLoaded = findLeastLoaded(backlogs);
        shortestBacklog = backlogs[leastLoaded];
        return leastLoaded;
    }

    private boolean isMovable(Batch batch, int access) {
        return batch.hasFlag(access, Batch.IDLE) && (entriesById[batch.getSegmentId(access)] & PINNED_FLAG) == 0;
    }

    private int getWorker(int id) {
        return entriesById[id] & WORKER_MASK;
    }

    private int findLeastLoaded(int[] loads) {
        int leastLoaded = 0;
        for (int worker = 1; worker < activeCount; worker++) {
            leastLoaded = loads[worker] < loads[leastLoaded] ? worker : leastLoaded;
        }
        return leastLoaded;
    }

    private void ensureCapacity() {
        if (entriesById.length < activity.getCapacity()) {
            entriesById = Arrays.copyOf(entriesById, activity.getCapacity());
        }
    }
}
