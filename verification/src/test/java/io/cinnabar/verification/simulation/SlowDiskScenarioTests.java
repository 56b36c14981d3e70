package io.cinnabar.verification.simulation;

import static io.cinnabar.verification.simulation.cluster.EventQueue.MILLISECOND;
import static io.cinnabar.verification.simulation.cluster.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One of three disks syncs less of the log than the clients send, but never hangs for a second. */
class SlowDiskScenarioTests {
    private static final int CACHE_KIB = 8;
    private static final int DETAILS_BYTES = 1000;
    private static final long STALL_NANOS = 400 * MILLISECOND;

    @Test
    void slowDiskOfAFollowerKeepsTheSalesRate() {
        try (Scenario scenario = new Scenario(3, new TestProfile().setCacheKib(CACHE_KIB))) {
            assertSalesRateIsKept(scenario, scenario.listFollowers().getFirst());
        }
    }

    @Test
    @ExpectedToFail(
            value = "a leader hands over only if its disk syncs nothing for a second",
            withExceptions = AssertionError.class)
    void slowDiskOfTheLeaderKeepsTheSalesRate() {
        try (Scenario scenario = new Scenario(3, new TestProfile().setCacheKib(CACHE_KIB))) {
            assertSalesRateIsKept(scenario, scenario.getLeader());
        }
    }

    private static void assertSalesRateIsKept(Scenario scenario, SimulatedMachine slowMachine) {
        DetailedSales sales = new DetailedSales(scenario, DETAILS_BYTES);
        int normalCount = countSales(scenario, sales, 2);

        stallLogRepeatedly(scenario, slowMachine);
        countSales(scenario, sales, 3); // Leaves time for a handover.

        assertThat(countSales(scenario, sales, 2)).isGreaterThan(normalCount * 8 / 10);
    }

    private static void stallLogRepeatedly(Scenario scenario, SimulatedMachine machine) {
        machine.stall(ExecutorKind.LOG, STALL_NANOS);
        scenario.context.events().schedule(STALL_NANOS + 5 * MILLISECOND, () -> stallLogRepeatedly(scenario, machine));
    }

    private static int countSales(Scenario scenario, DetailedSales sales, int simulatedSeconds) {
        long endNanos = scenario.context.events().getNanos() + simulatedSeconds * SECOND;
        int saleCount = 0;
        for (; scenario.context.events().getNanos() < endNanos; saleCount++) {
            sales.buySeats(1);
        }
        return saleCount;
    }
}
