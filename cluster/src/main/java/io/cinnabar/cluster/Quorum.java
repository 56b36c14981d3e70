package io.cinnabar.cluster;

/** The majority arithmetic of a set of voters. */
public final class Quorum {
    private final int majorityCount;

    private Quorum(int voterCount) {
        majorityCount = voterCount / 2 + 1;
    }

    public static Quorum of(int voterCount) {
        return new Quorum(voterCount);
    }

    /** Returns the size of the smallest sets of voters of which any two intersect. */
    public int getMajorityCount() {
        return majorityCount;
    }

    public boolean isMajority(long voterCount) {
        return voterCount >= majorityCount;
    }
}
