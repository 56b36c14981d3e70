package io.cinnabar.benchmark.scenario;

import io.cinnabar.recovery.RouteChoice;
import java.time.Duration;
import java.util.List;

/**
 * The variants of {@link Rejoin}.
 *
 * @param disks one cycle is run for each, {@code repeatCount} times over, on the same cluster
 * @param killsPair whether another follower has the same outage and the same kind of disk; it is not measured
 * @param backlogRate the rate during most of the outage, or 0 for the normal rate. A higher one shortens a run from
 *     minutes to seconds. It is off by default because the outage then differs from the standard one: fewer holds and
 *     results expire in it. Use it to iterate, not for a published figure; see journal/benchmark-method.md.
 * @param outage the least time from the kill to the restart; the replica also misses {@code backlogCommandCount}
 * @param window for how long the criteria must hold
 */
public record RejoinSettings(
        List<Disk> disks,
        int repeatCount,
        boolean killsLeader,
        boolean killsPair,
        RouteChoice route,
        long backlogCommandCount,
        double backlogRate,
        Duration outage,
        SecondCrash secondCrash,
        Quorum quorum,
        Duration window,
        Duration timeout) {
    /** What the replica restarts with. */
    public enum Disk {
        INTACT,
        /** A copy from at least two checkpoints before the kill. */
        OLD,
        EMPTY
    }

    /** Which replica is killed midway through the recovery. */
    public enum SecondCrash {
        NONE,
        /** The peer that has sent the most bytes. It stays down until the rejoin has been measured. */
        SOURCE,
        /** The recovering replica, which restarts at once while the clock keeps running. */
        SELF
    }

    /** Which minority is killed at the instant at which the replica reports that it votes. */
    public enum Quorum {
        NONE,
        FOLLOWERS,
        /** The leader, and followers for the rest of the minority. */
        LEADER
    }

    public RejoinSettings {
        disks = List.copyOf(disks);
        if (disks.isEmpty() || repeatCount < 1) {
            throw new IllegalArgumentException(
                    "disks=%s and repeatCount=%d give no cycle".formatted(disks, repeatCount));
        }
        if (killsPair && (quorum != Quorum.NONE || secondCrash != SecondCrash.NONE || disks.contains(Disk.OLD))) {
            throw new IllegalArgumentException("killsPair excludes a quorum, a secondCrash and an old disk");
        }
        if (quorum != Quorum.NONE && secondCrash == SecondCrash.SOURCE) {
            throw new IllegalArgumentException("a quorum with secondCrash=SOURCE would leave no majority");
        }
    }
}
