package io.cinnabar.replica.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskBudgetTests {
    @ParameterizedTest
    @CsvSource({"3000, 0, 2000, true", "3000, 0, 900, false", "1500, 0, 2000, false", "3000, 1500, 2000, false"})
    void checkpointMayUseTheReserveIfItFitsAndFreesMoreThanItWrites(
            long freeBytes, long bufferedBytes, long newLogBytes, boolean expected) {
        DiskBudget budget = new DiskBudget(freeBytes, newLogBytes, /* imageBytes= */ 1000, bufferedBytes, 5000, 100, 0);

        assertThat(budget.canCheckpointUseReserve(newLogBytes)).isEqualTo(expected);
    }

    /** Commands are refused below 1,250 free bytes, and the headroom is 1,200. */
    @ParameterizedTest
    @CsvSource({
        "7000, 4000, 8550, 7950, false, false",
        "1950, 4000, 3500, 2900, false, false",
        "2250, 600, 600, -200, false, false",
        "1800, 600, 250, -650, true, false",
        "1000, 600, 0, -1450, true, true",
        "0, 600, 0, -2450, true, true"
    })
    void shrinkingDiskGivesUpOldLogThenGarbageThenRecentLog(
            long freeBytes,
            long logBytes,
            long logLimitBytes,
            long spareGarbageBytes,
            boolean isShort,
            boolean isFull) {
        DiskBudget budget = new DiskBudget(
                freeBytes,
                logBytes,
                /* imageBytes= */ 1000,
                /* bufferedBytes= */ 0,
                /* minFreeBytes= */ 250,
                /* intervalBytes= */ 300,
                /* rateBytes= */ 0);

        assertThat(budget.getLogLimitBytes()).isEqualTo(logLimitBytes);
        assertThat(budget.getGarbageBudget().spareBytes()).isEqualTo(spareGarbageBytes);
        assertThat(budget.isShort()).isEqualTo(isShort);
        assertThat(budget.isFull()).isEqualTo(isFull);
    }

    @ParameterizedTest
    @CsvSource({"3000, 600, 2200", "1400, 600, 600", "1000, 600, 200", "500, 600, 100", "20, 100, 60"})
    void logLeavesRoomForACheckpointButKeepsAMinimum(long freeBytes, long logBytes, long expectedBytes) {
        DiskBudget budget =
                new DiskBudget(freeBytes, logBytes, /* imageBytes= */ 1000, 0, /* minFreeBytes= */ 800, 300, 0);

        assertThat(budget.getMaxLogBytes()).isEqualTo(expectedBytes);
    }

    @Test
    void highRateTakesHeadroomFromTheGarbage() {
        DiskBudget idle = new DiskBudget(2250, 600, 1000, 0, 250, 300, /* rateBytes= */ 0);
        DiskBudget busy = new DiskBudget(2250, 600, 1000, 0, 250, 300, /* rateBytes= */ 300);

        assertThat(idle.isShort()).isFalse();
        assertThat(busy.isShort()).isTrue();
        assertThat(idle.getGarbageBudget().spareBytes()
                        - busy.getGarbageBudget().spareBytes())
                .isEqualTo(1200);
    }

    @Test
    void unlimitedDiskLimitsNothing() {
        DiskBudget budget = new DiskBudget(Long.MAX_VALUE, 1L << 40, 1L << 40, 1L << 40, 250, 300, 0);

        assertThat(budget.getLogLimitBytes()).isGreaterThan(1L << 50);
        assertThat(budget.getGarbageBudget().spareBytes()).isGreaterThan(1L << 50);
    }
}
