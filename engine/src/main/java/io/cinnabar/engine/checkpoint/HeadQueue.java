package io.cinnabar.engine.checkpoint;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Orders the loading of heads, by segment index. A read's head is loaded alone, for latency. A command's head promotes
 * the group of heads around it on disk: a backlog demands most heads at once, and separate reads would take several
 * times longer. Thread-safe; each head is queued at most once in each of the three queues.
 */
final class HeadQueue {
    private static final int MAX_SINGLE_HEAD_COUNT = 16;

    private final @Nullable Group[] groupsBySegment;
    private final IntArrayQueue singleHeads = new IntArrayQueue(-1);
    private final BitSet isQueuedSingly = new BitSet();
    private final ArrayDeque<Group> promotedGroups = new ArrayDeque<>();
    private final ArrayDeque<Group> groups = new ArrayDeque<>();
    private int consumerCount;

    private static final class Group {
        final int[] segmentIndexes;
        boolean isPromoted;
        boolean isTaken;

        Group(int[] segmentIndexes) {
            this.segmentIndexes = segmentIndexes;
        }
    }

    HeadQueue(int segmentCount) {
        groupsBySegment = new Group[segmentCount];
    }

    /** Returns how many more consumers to start, each of which must call {@link #takeGroup} until it returns null. */
    synchronized int addGroups(List<int[]> newGroups, int maxConsumerCount) {
        for (int[] segmentIndexes : newGroups) {
            Group group = new Group(segmentIndexes);
            groups.add(group);
            for (int segmentIndex : segmentIndexes) {
                groupsBySegment[segmentIndex] = group;
            }
        }
        int newConsumerCount = Math.min(newGroups.size(), maxConsumerCount - consumerCount);
        consumerCount += newConsumerCount;
        return newConsumerCount;
    }

    /** Does nothing for a head that was not added or is already being loaded. */
    synchronized void demand(int segmentIndex, boolean isRead) {
        Group group = groupsBySegment[segmentIndex];
        if (group == null || group.isTaken) {
            return;
        }
        if (isRead && !isQueuedSingly.get(segmentIndex)) {
            isQueuedSingly.set(segmentIndex);
            singleHeads.addInt(segmentIndex);
        } else if (!isRead && !group.isPromoted) {
            group.isPromoted = true;
            promotedGroups.add(group);
        }
    }

    synchronized int[] takeSingleHeads() {
        int[] segmentIndexes = new int[Math.min(singleHeads.size(), MAX_SINGLE_HEAD_COUNT)];
        for (int i = 0; i < segmentIndexes.length; i++) {
            segmentIndexes[i] = singleHeads.pollInt();
        }
        return segmentIndexes;
    }

    /** Returns the next group, or null once all are taken. */
    synchronized int @Nullable [] takeGroup() {
        while (!groups.isEmpty()) {
            Group group = promotedGroups.isEmpty() ? groups.remove() : promotedGroups.remove();
            if (!group.isTaken) {
                group.isTaken = true;
                return group.segmentIndexes;
            }
        }
        consumerCount--;
        return null;
    }
}
