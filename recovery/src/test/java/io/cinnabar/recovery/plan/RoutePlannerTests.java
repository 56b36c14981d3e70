package io.cinnabar.recovery.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.recovery.RouteChoice;
import org.junit.jupiter.api.Test;

class RoutePlannerTests {
    private static final long MB = 1_000_000;
    private static final long SECOND = 1_000_000_000;

    private final RoutePlanner planner = new RoutePlanner(RouteChoice.AUTO);

    @Test
    void twoMinuteOutageIsTransferred() {
        assertThat(planner.chooseRoute(createGap(500, 2400), true, true)).isEqualTo(Route.TRANSFER);
    }

    @Test
    void shortOutageIsReplayedOnlyAfterARecentCheckpoint() {
        assertThat(planner.chooseRoute(createGap(2, 10), true, true)).isEqualTo(Route.REPLAY);
        Gap gap = createGap(600, 60);
        assertThat(planner.chooseRoute(gap, true, true)).isEqualTo(Route.TRANSFER);
        assertThat(gap.getTransferBytes()).isLessThan(gap.stateBytes() / 4);
    }

    @Test
    void shortOutageNeverMovesMostOfTheState() {
        assertThat(planner.chooseRoute(createGap(2000, 60), true, true)).isEqualTo(Route.REPLAY);
        assertThat(planner.chooseRoute(createGap(3000, 60), true, true)).isEqualTo(Route.REPLAY);
    }

    @Test
    void outageOfHalfAMinuteIsTransferredEvenWithoutACheckpoint() {
        assertThat(planner.chooseRoute(
                        new Gap(15_000_000, 15_000_000, 550 * MB, 2000 * MB, 2400 * MB, 0, 0, 0, true), true, true))
                .isEqualTo(Route.TRANSFER);
    }

    @Test
    void onOneMachineOnlyAShortOutageUsesDeltas() {
        assertThat(RoutePlanner.shouldUseDeltas(createGap(600, 60), true)).isTrue();
        assertThat(RoutePlanner.shouldUseDeltas(createGap(600, 2400), true)).isFalse();
        assertThat(RoutePlanner.shouldUseDeltas(createGap(600, 2400), false)).isTrue();
    }

    @Test
    void smallGapIsReplayedWhenTheMajorityNeedsThisReplica() {
        assertThat(planner.chooseRoute(
                        new Gap(1_540_000, 1_540_000, 54 * MB, 154 * MB, 110 * MB, 0, 0, 0, true), true, true))
                .isEqualTo(Route.TRANSFER);
        assertThat(planner.chooseRoute(
                        new Gap(1_540_000, 1_540_000, 54 * MB, 154 * MB, 110 * MB, 0, 0, 0, false), true, true))
                .isEqualTo(Route.REPLAY);
    }

    @Test
    void transferOnASlowLinkYieldsOnlyToAReplayThatMovesLess() {
        Gap shortOutage = createGap(600, 60);
        assertThat(planner.reviewTransfer(shortOutage, 300 * MB, 0.5, 4 * SECOND))
                .isFalse();
        assertThat(planner.reviewTransfer(shortOutage, 20 * MB, 0.02, 4 * SECOND))
                .isTrue();
        assertThat(planner.chooseRoute(shortOutage, true, true)).isEqualTo(Route.REPLAY);
        assertThat(planner.reviewTransfer(createGap(500, 2400), 20 * MB, 0.01, 4 * SECOND))
                .isFalse();
    }

    @Test
    void measuredExecutionRateChangesTheChoice() {
        Gap gap = createGap(2, 10);
        for (int count = 0; count < 3; count++) {
            planner.recordReplay(gap, 5 * SECOND);
        }
        assertThat(planner.chooseRoute(gap, true, true)).isEqualTo(Route.TRANSFER);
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

    @Test
    void onlyTheFirstTransferOfALargeIntactStateIsHeadsFirst() {
        Gap large = new Gap(1, 1, MB, MB, 20_000 * MB, 20_000 * MB, 1000 * MB, 0, true);
        Gap erased = new Gap(1, 1, MB, MB, 20_000 * MB, 0, 0, 0, true);
        Gap withoutMajority = new Gap(1, 1, MB, MB, 20_000 * MB, 20_000 * MB, 1000 * MB, 0, false);

        assertThat(planner.shouldMoveHeadsFirst(large, true, true)).isTrue();
        assertThat(planner.shouldMoveHeadsFirst(large, false, true)).isFalse();
        assertThat(planner.shouldMoveHeadsFirst(large, true, false)).isFalse();
        assertThat(planner.shouldMoveHeadsFirst(withoutMajority, true, true)).isFalse();
        assertThat(planner.shouldMoveHeadsFirst(erased, true, true)).isFalse();
        assertThat(planner.shouldMoveHeadsFirst(createGap(500, 2400), true, true))
                .isFalse();
    }

    private static Gap createGap(long localMegabytes, long missedMegabytes) {
        long localBytes = localMegabytes * MB;
        long missedBytes = missedMegabytes * MB;
        long commandCount = (localBytes + missedBytes) / 100;
        return new Gap(
                commandCount,
                commandCount,
                missedBytes,
                localBytes + missedBytes,
                2000 * MB,
                2000 * MB,
                400 * MB,
                1600 * MB,
                true);
    }
}
