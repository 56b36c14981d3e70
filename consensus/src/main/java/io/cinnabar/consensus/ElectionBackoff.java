package io.cinnabar.consensus;

/**
 * Doubles the waits of an election with each election since the last commit, so that one finishes on slow disks and
 * links. The first election after a commit is not slowed.
 */
final class ElectionBackoff {
    private static final int MAX_SHIFT = 4;

    private static final long MAX_WRITE_MILLIS = 10_000;

    private long electionTerm;
    private int electionCount;
    private int unansweredPreVoteCount;
    private long lastWriteMillis;

    /** The shorter of the last two metadata writes, so that a single stall does not count. */
    private long writeMillis;

    /** Counts the election of {@code term} once, in which this replica campaigns or is asked for its vote. */
    void recordElection(long term) {
        if (term > electionTerm) {
            electionTerm = term;
            electionCount = Math.min(electionCount + 1, MAX_SHIFT + 1);
        }
    }

    /** This slows only further pre-votes, because it is also what a replica sees while a majority is down. */
    void recordUnansweredPreVote() {
        unansweredPreVoteCount = Math.min(unansweredPreVoteCount + 1, MAX_SHIFT);
    }

    void recordMetadataWrite(long durationMillis) {
        writeMillis = Math.min(MAX_WRITE_MILLIS, Math.min(lastWriteMillis, durationMillis));
        lastWriteMillis = durationMillis;
    }

    void reset() {
        electionCount = 0;
        unansweredPreVoteCount = 0;
    }

    long scaleMillis(long millis) {
        return millis << Math.max(0, electionCount - 1);
    }

    /** Scales a wait for a peer that must store a vote first, behind another write, on a disk like the local one. */
    long scaleVoteMillis(long millis) {
        return scaleMillis(millis) + 2 * writeMillis;
    }

    long scalePreVoteMillis(long millis) {
        return Math.max(scaleMillis(millis), millis << unansweredPreVoteCount);
    }
}
