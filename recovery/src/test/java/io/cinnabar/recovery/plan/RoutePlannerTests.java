package io.cinnabar.recovery.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.recovery.RecoverySettings;
import io.cinnabar.recovery.RouteChoice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoutePlannerTests {
    private static final long MB = 1_000_000;

    @ParameterizedTest
    @CsvSource({"2400, 600, TRANSFER", "300, 1000, REPLAY", "300, 800, TRANSFER", "60, 1, REPLAY"})
    void onlyAShortLogOrOneFarBelowTheMissingStateIsReplayed(long logMegabytes, long stateMegabytes, Route expected) {
        RoutePlanner planner = new RoutePlanner(0, logMegabytes * MB, stateMegabytes * MB, true);

        assertThat(planner.chooseRoute(RecoverySettings.createDefault(RouteChoice.AUTO), true, true))
                .isEqualTo(expected);
    }

    @Test
    void forcedRouteAppliesOnlyWhereItIsPossible() {
        RoutePlanner planner = new RoutePlanner(0, 2400 * MB, 600 * MB, false);
        RecoverySettings replay = RecoverySettings.createDefault(RouteChoice.REPLAY);
        RecoverySettings transfer = RecoverySettings.createDefault(RouteChoice.TRANSFER);

        assertThat(planner.chooseRoute(replay, true, true)).isEqualTo(Route.REPLAY);
        assertThat(planner.chooseRoute(replay, false, true)).isEqualTo(Route.TRANSFER);
        assertThat(planner.chooseRoute(transfer, true, false)).isEqualTo(Route.REPLAY);
        assertThat(planner.chooseRoute(transfer, false, false)).isEqualTo(Route.NONE);
    }

    @ParameterizedTest
    @CsvSource({"300, 60, 360, TRANSFER", "60, 1, 100, TRANSFER", "20, 5, 40, REPLAY", "100, 5, 2000, REPLAY"})
    void newProcessCountsItsLocalLog(long localMegabytes, long missedMegabytes, long stateMegabytes, Route expected) {
        RoutePlanner planner = new RoutePlanner(localMegabytes * MB, missedMegabytes * MB, stateMegabytes * MB, false);

        assertThat(planner.chooseRoute(RecoverySettings.createDefault(RouteChoice.AUTO), true, true))
                .isEqualTo(expected);
    }

    @Test
    void onlyAChosenTransferAfterAShortOutageHasATimeout() {
        RecoverySettings auto = RecoverySettings.createDefault(RouteChoice.AUTO);
        RoutePlanner shortOutage = new RoutePlanner(300 * MB, 20 * MB, 360 * MB, false);

        assertThat(shortOutage.computeTransferTimeoutNanos(auto)).isEqualTo(21_000_000_000L);
        assertThat(shortOutage.computeTransferTimeoutNanos(RecoverySettings.createDefault(RouteChoice.TRANSFER)))
                .isEqualTo(Long.MAX_VALUE);
        assertThat(new RoutePlanner(0, 2400 * MB, 600 * MB, false).computeTransferTimeoutNanos(auto))
                .isEqualTo(Long.MAX_VALUE);
    }
}
