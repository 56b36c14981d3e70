package io.cinnabar.verification.simulation;

import static io.cinnabar.verification.simulation.cluster.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.verification.simulation.cluster.MachineProfile;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower whose disk has 1.5 times the state rejoins while bookings keep being replaced. */
class TightDiskScenarioTests {
    private static final int SALE_COUNT = 400;
    private static final int DETAILS_BYTES = 12_000;
    private static final int MISSED_SALE_COUNT = 120;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void rejoinEndsUnderLoadWithoutFetchingTheStateAgain(long seed) {
        TestProfile profile = new TestProfile()
                .setRoute(RouteChoice.TRANSFER)
                .setCheckpointMillis(500)
                .setCheckpointLogKib(100)
                .setRetentionKib(1024)
                .setMinFreeKib(80)
                .setCacheKib(64);
        try (Scenario scenario = new Scenario(3, profile, seed)) {
            SimulatedMachine subject = scenario.listFollowers().getFirst();
            DetailedSales sales = new DetailedSales(scenario, DETAILS_BYTES);
            sales.buySeats(SALE_COUNT);
            scenario.runMillis(3000);
            scenario.getMachines().forEach(machine -> machine.getDisk().setCapacityBytes(sales.getLiveBytes() * 3 / 2));
            replaceSales(scenario, sales, SALE_COUNT / 2);
            scenario.storeCheckpoint();
            subject.kill();
            replaceSales(scenario, sales, MISSED_SALE_COUNT);
            scenario.network.setBulkBytesPerSecond(300_000);
            MachineProfile fast = subject.getProfile();
            subject.setProfile(new MachineProfile(
                    fast.settings(),
                    fast.tickNanos(),
                    fast.coreNanos(),
                    fast.workerNanos(),
                    fast.diskNanos(),
                    8 * MILLISECOND));

            subject.start();
            long deadlineNanos = scenario.context.events().getNanos() + 25_000 * MILLISECOND;
            while (!Scenario.hasReached(subject, "complete")
                    && scenario.context.events().getNanos() < deadlineNanos) {
                replaceSales(scenario, sales, 1);
            }

            assertThat(Scenario.hasReached(subject, "complete")).isTrue();
            assertThat(subject.getStatus().recovery().changedBytes())
                    .isLessThan(2L * MISSED_SALE_COUNT * DETAILS_BYTES);
        }
    }

    private static void replaceSales(Scenario scenario, DetailedSales sales, int count) {
        for (int index = 0; index < count; index++) {
            sales.replaceRandomSale();
            scenario.runMillis(30);
        }
    }
}
