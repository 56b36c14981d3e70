package io.cinnabar.engine.scheduler;

/** A worker's end of its {@link ReferenceQueue}. It takes references in groups, and prefetches each group's memory. */
final class AccessStream {
    private final ReferenceQueue queue;
    private final GroupPrefetcher prefetcher;
    private final long[] group = new long[GroupPrefetcher.GROUP_LENGTH];
    private int groupLength;
    private int groupIndex;

    AccessStream(ReferenceQueue queue, GroupPrefetcher prefetcher) {
        this.queue = queue;
        this.prefetcher = prefetcher;
    }

    /** Returns the next reference without consuming it, or {@link Batch#NO_REFERENCE}. */
    long peek() {
        if (groupIndex == groupLength) {
            groupIndex = 0;
            groupLength = queue.drainTo(group);
            if (groupLength == 0) {
                return Batch.NO_REFERENCE;
            }
            prefetcher.prefetch(group, groupLength);
        }
        return group[groupIndex];
    }

    void advance() {
        groupIndex++;
    }

    boolean isEmpty() {
        return groupIndex == groupLength && queue.isEmpty();
    }
}
