package io.cinnabar.consensus;

import io.cinnabar.cluster.CurrentLineage;
import io.cinnabar.protocol.wire.Lineage;
import io.cinnabar.protocol.wire.Lineage.Point;
import io.cinnabar.protocol.wire.Lineage.TermStart;

/** Keeps a {@link LogTail} and its {@link CurrentLineage} consistent. */
final class LineageTracker {
    private final LogTail log;
    private final CurrentLineage lineage;
    private long recordedIndex = -1;
    private long checkedAdoptionCount = -1;

    /** @param isPinned whether the part of {@code stored} that the log lacks applies too */
    LineageTracker(LogTail log, Lineage stored, boolean isPinned) {
        this.log = log;
        Point held = findLastHeldPoint(stored);
        lineage = new CurrentLineage(isPinned ? stored : stored.truncateAt(held), isPinned);
        lineage.recordCommit(Lineage.fromPoint(held));
        recordCommits();
    }

    /** The lineage is stored before the log records that a term's first entry is committed. */
    private Point findLastHeldPoint(Lineage stored) {
        for (TermStart start : stored.starts().reversed()) {
            if (start.point().index() > log.getCommitIndex()
                    && log.contains(start.point().index(), start.point().term())) {
                return start.point();
            }
        }
        return getCommitPoint();
    }

    private Point getCommitPoint() {
        long index = log.getCommitIndex();
        return new Point(index, log.getTerm(index), log.getLogTime(index));
    }

    CurrentLineage getLineage() {
        return lineage;
    }

    /** Adds the entries that were committed since the last call. It must precede their eviction. */
    void recordCommits() {
        long commitIndex = log.getCommitIndex();
        if (commitIndex == recordedIndex) {
            return;
        }
        for (long index = Math.max(recordedIndex, log.getBaseIndex()) + 1; index <= commitIndex; index++) {
            if (log.getTerm(index) != log.getTerm(index - 1)) {
                lineage.recordCommit(describeEntry(index));
            }
        }
        lineage.recordCommit(Lineage.fromPoint(getCommitPoint()));
        recordedIndex = commitIndex;
    }

    /**
     * Discards the uncommitted entries that contradict what peers have committed, and returns whether there were any. Those
     * of another history could otherwise win an election, or match the leader's by their index and term.
     */
    boolean truncateConflictingEntries() {
        long adoptionCount = lineage.getAdoptionCount();
        if (adoptionCount == checkedAdoptionCount) {
            return false;
        }
        checkedAdoptionCount = adoptionCount;
        Lineage committed = lineage.get();
        for (long index = log.getCommitIndex() + 1; index <= log.getLastIndex(); index++) {
            if (committed.conflictsWith(describeEntry(index))) {
                log.truncateAfter(index - 1);
                return true;
            }
        }
        return false;
    }

    private Lineage describeEntry(long index) {
        return Lineages.fromEntry(log.getEntry(index), log.getTerm(index - 1));
    }
}
