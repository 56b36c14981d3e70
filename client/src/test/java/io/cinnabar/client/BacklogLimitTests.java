package io.cinnabar.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class BacklogLimitTests {
    private static final int MAX_COUNT = 100_000;
    private static final long STEP_NANOS = BacklogLimit.PERIOD_NANOS / 10;

    private final BacklogLimit limit = new BacklogLimit(MAX_COUNT, TimeUnit.SECONDS.toNanos(10));
    private long nowNanos;

    @Test
    void standingBacklogLimitsRequestsToOnePeriodOfResultsUntilItEnds() {
        recordSteps(110, 1000, true);
        assertThat(limit.getCount()).isEqualTo(10_000);
        recordSteps(20, 1, true);
        assertThat(limit.getCount()).isEqualTo(BacklogLimit.MIN_COUNT);
        recordSteps(60, 1, false);
        assertThat(limit.isReduced()).isFalse();
    }

    @Test
    void slowdownToHalfOfTheLoadForTwoSecondsRefusesNothing() {
        recordSteps(10, 1000, false);
        for (int step = 1; step <= 40; step++) {
            recordSteps(1, 500, true);
            assertThat(limit.getCount()).isGreaterThan(step * 500);
        }
    }

    @Test
    void shortGapInALongOverloadDoesNotRestoreTheInitialBacklog() {
        recordSteps(110, 1000, true);
        recordSteps(10, 1000, false);
        recordSteps(10, 1000, true);
        assertThat(limit.getCount()).isEqualTo(10_000);
    }

    @Test
    void backlogOfAnOutageDoesNotLowerTheLimit() {
        recordSteps(10, 1000, false);
        nowNanos += 6 * BacklogLimit.PERIOD_NANOS;
        recordSteps(9, 1000, true);
        assertThat(limit.isReduced()).isFalse();
        recordSteps(2, 1000, false);
        assertThat(limit.isReduced()).isFalse();
    }

    private void recordSteps(int stepCount, int requestCount, boolean hasBacklog) {
        for (int step = 0; step < stepCount; step++) {
            nowNanos += STEP_NANOS;
            limit.recordResults(requestCount, hasBacklog, nowNanos);
        }
    }
}
