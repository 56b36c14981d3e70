package io.cinnabar.recovery.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.recovery.RouteChoice;
import org.junit.jupiter.api.Test;

class RoutePlannerTests {
    private static final long MB = 1_000_000;

    private final RoutePlanner planner = new RoutePlanner(RouteChoice.AUTO);

    @Test
    void twoMinuteOutageIsTransferred() {
        assertThat(planner.chooseRoute(createGap(500, 2400), true, true)).isEqualTo(Route.TRANSFER);
    }

    @Test
    void threeSecondOutageIsReplayedEvenAfterAnOldCheckpoint() {
        assertThat(planner.chooseRoute(createGap(2000, 60), true, true)).isEqualTo(Route.REPLAY);
    }

    @Test
    void smallGapIsReplayedWhenTheMajorityNeedsThisReplica() {
        assertThat(planner.chooseRoute(new Gap(100 * MB, 54 * MB, 154 * MB, 110 * MB, 0, 0, true), true, true))
                .isEqualTo(Route.TRANSFER);
        assertThat(planner.chooseRoute(new Gap(100 * MB, 54 * MB, 154 * MB, 110 * MB, 0, 0, false), true, true))
                .isEqualTo(Route.REPLAY);
    }

    @Test
    void measuredRatesChangeTheChoice() {
        for (int count = 0; count < 6; count++) {
            planner.recordRecovery(Route.TRANSFER, 100 * MB, 10_000_000_000L);
        }
        assertThat(planner.chooseRoute(createGap(500, 2400), true, true)).isEqualTo(Route.REPLAY);
    }

    @Test
    void forcedRouteYieldsWhenItIsImpossible() {
        Gap gap = createGap(0, 100);
        assertThat(new RoutePlanner(RouteChoice.REPLAY).chooseRoute(gap, false, true))
                .isEqualTo(Route.TRANSFER);
        assertThat(new RoutePlanner(RouteChoice.TRANSFER).chooseRoute(gap, true, false))
                .isEqualTo(Route.REPLAY);
        assertThat(planner.chooseRoute(gap, false, false)).isEqualTo(Route.NONE);
    }

    private static Gap createGap(long localMegabytes, long missedMegabytes) {
        long localBytes = localMegabytes * MB;
        long missedBytes = missedMegabytes * MB;
        return new Gap(localBytes, missedBytes, localBytes + missedBytes, 2000 * MB, 2000 * MB, 400 * MB, true);
    }
}
