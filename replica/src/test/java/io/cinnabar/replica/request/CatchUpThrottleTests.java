package io.cinnabar.replica.request;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CatchUpThrottleTests {
    private static final int MILLISECOND = 1_000_000;
    private static final int ENTRY_BYTES = 1000;

    private final CatchUpThrottle throttle = new CatchUpThrottle();
    private long nowNanos;
    private long refusalCount;

    @Test
    void saturatedLeaderLeavesAFifthOnlyWhileAPeerRecovers() {
        assertThat(measureRate(10, 150, 50, false)).isEqualTo(50);
        assertThat(measureRate(30, 150, 50, true)).isBetween(40.0, 42.0);
        assertThat(measureRate(1, 150, 50, false)).isEqualTo(50);
    }

    @Test
    void loadBelowSaturationIsNotSlowedAfterAShortOverload() {
        measureRate(10, 20, 50, false);
        measureRate(2, 20, 10, true);

        assertThat(measureRate(10, 20, 50, true)).isEqualTo(20);
    }

    @Test
    void slowdownDuringARejoinDoesNotOutlastItsCause() {
        measureRate(10, 20, 50, false);
        measureRate(4, 20, 5, true);

        assertThat(measureRate(4, 20, 50, true)).isGreaterThan(16);
        assertThat(measureRate(10, 20, 50, true)).isEqualTo(20);
    }

    @Test
    @ExpectedToFail(
            value = "the limit is 82% of the capacity, even below the normal rate",
            withExceptions = AssertionError.class)
    void backlogOfABurstShrinksWhileAPeerRecovers() {
        int normalRate = 44;
        int capacity = 50;
        measureRate(20, normalRate, capacity, false);
        measureRate(4, 2 * normalRate, capacity, true);

        // Clients repeat their refused commands, so the offered rate stays high until their backlog is gone.
        assertThat(measureRate(10, 2 * normalRate, capacity, true)).isGreaterThan(normalRate);
    }

    @Test
    void limitFollowsASaturatedRateThatTheReceiverHasLowered() {
        measureRate(10, 150, 50, false);
        measureRate(5, 150, 38, true);

        assertThat(measureRate(10, 150, 38, true)).isBetween(30.4, 32.0);
    }

    @Test
    void limitEndsWithAStallAndAfterAMinute() {
        measureRate(10, 20, 0, true);
        assertThat(measureRate(2, 20, 50, true)).isEqualTo(20);

        measureRate(48, 150, 50, true);
        assertThat(measureRate(5, 150, 50, true)).isEqualTo(50);
    }

    /** Rates are in entries a millisecond. */
    private double measureRate(int seconds, int offeredRate, int capacity, boolean isPeerRecovering) {
        long totalCount = 0;
        for (int step = 0; step < seconds * 1000; step++) {
            nowNanos += MILLISECOND;
            throttle.tick(nowNanos, refusalCount, isPeerRecovering);
            int count = 0;
            for (; count < Math.min(offeredRate, capacity) && throttle.canAppend(nowNanos); count++) {
                throttle.recordAppend(ENTRY_BYTES);
            }
            refusalCount += offeredRate - count;
            totalCount += count;
        }
        return totalCount / (seconds * 1000.0);
    }
}
