package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The purge of erased details after a start, and on a new disk. */
class PurgeScenarioTests {
    private static final int PURGE_MILLIS = 60_000;

    @Test
    void purgeCoversEntriesThatWereDispatchedButNotExecuted() {
        try (Scenario scenario = new Scenario(
                1, new TestProfile().setPurgeMillis(PURGE_MILLIS).setCheckpointMillis(10 * PURGE_MILLIS))) {
            SimulatedMachine machine = scenario.getLeader();
            Command.Buy erased = scenario.buySeat(machine, 0);
            // The details are written before their erasure executes, beside enough live ones to cause no collection.
            for (int seatIndex = 1; seatIndex < 9; seatIndex++) {
                buySeat(scenario, seatIndex, 20_000);
            }
            eraseDetails(scenario, erased);
            scenario.runMillis(PURGE_MILLIS / 2);
            machine.kill();
            scenario.runMillis(PURGE_MILLIS);
            machine.start();
            machine.stall(ExecutorKind.FIRST_WORKER, 5 * EventQueue.SECOND);
            machine.stall(ExecutorKind.OTHER_WORKERS, 5 * EventQueue.SECOND);
            scenario.runMillis(6000);

            for (int count = 0; count < 30 && scenario.getCount(Counter.PURGES) == 0; count++) {
                scenario.storeCheckpoint();
                scenario.runMillis(1000);
            }

            assertThat(scenario.getCount(Counter.PURGES)).isOne();
            assertThat(Corruption.findContent(machine, "", erased.details())).isEmpty();
        }
    }

    @Test
    void replicasKeepTheirTurnsAfterAnOutageOfAll() {
        try (Scenario scenario = new Scenario(3, new TestProfile().setPurgeMillis(PURGE_MILLIS))) {
            scenario.buySeat(scenario.getLeader(), 0);
            scenario.runMillis(2000);
            scenario.getMachines().forEach(SimulatedMachine::kill);
            scenario.runMillis(PURGE_MILLIS);
            scenario.getMachines().forEach(SimulatedMachine::start);
            scenario.runMillis(2 * PURGE_MILLIS);

            List<Long> turnTimes = scenario.getMachines().stream()
                    .flatMap(machine -> machine.getDisk().listFiles().stream())
                    .filter(name -> name.startsWith("purged-"))
                    .map(name -> Long.parseLong(name.substring("purged-".length())))
                    .sorted()
                    .toList();
            assertThat(scenario.getCount(Counter.PURGES)).isGreaterThanOrEqualTo(3);
            assertThat(List.of(turnTimes.get(1) - turnTimes.get(0), turnTimes.get(2) - turnTimes.get(1)))
                    .allMatch(spacing -> spacing > PURGE_MILLIS / 4);
        }
    }

    @Test
    void newDiskPurgesByTheAgeOfTheEntriesThatItReceived() {
        try (Scenario scenario = new Scenario(
                3,
                new TestProfile()
                        .setPurgeMillis(PURGE_MILLIS)
                        // The leader's tail holds the whole log, so the subject stores it instead of skipping.
                        .setCacheKib(1024)
                        .setRoute(RouteChoice.REPLAY)
                        .setMaxBacklogEntries(20))) {
            Command.Buy erased = scenario.buySeat(scenario.getLeader(), 0);
            eraseDetails(scenario, erased);
            SimulatedMachine subject = scenario.getMachines().getFirst();
            scenario.runMillis(PURGE_MILLIS / 4);
            subject.kill();
            subject.getDisk().erase();
            subject.start();
            scenario.checkProgress();
            assertThat(Corruption.findContent(subject, "", erased.details())).isNotEmpty();

            scenario.runMillis(PURGE_MILLIS * 9 / 10);

            assertThat(Corruption.findContent(subject, "", erased.details())).isEmpty();
        }
    }

    @Test
    void lostMarkerMakesAPurgeDue() {
        try (Scenario scenario = new Scenario(1, new TestProfile().setPurgeMillis(PURGE_MILLIS))) {
            SimulatedMachine machine = scenario.getLeader();
            Command.Buy erased = scenario.buySeat(machine, 0);
            eraseDetails(scenario, erased);
            scenario.runMillis(PURGE_MILLIS * 3 / 4);
            machine.kill();
            MemoryFileSystem disk = machine.getDisk();
            disk.listFiles().stream().filter(name -> name.startsWith("purged-")).forEach(disk::delete);
            machine.start();

            scenario.runMillis(PURGE_MILLIS / 2);

            assertThat(Corruption.findContent(machine, "", erased.details())).isEmpty();
        }
    }

    private static Command.Buy buySeat(Scenario scenario, int seatIndex, int detailsBytes) {
        Command.Buy purchase =
                new Command.Buy(scenario.createBookingId(), Scenario.createLines(seatIndex), new byte[detailsBytes]);
        assertThat(scenario.execute(scenario.getLeader(), purchase).isAccepted())
                .isTrue();
        return purchase;
    }

    private static void eraseDetails(Scenario scenario, Command.Buy purchase) {
        BookingReference reference = new BookingReference(purchase.id(), Scenario.DEPARTURE);
        assertThat(scenario.execute(scenario.getLeader(), new Command.EraseDetails(reference, Command.ANY_VERSION))
                        .isAccepted())
                .isTrue();
    }
}
