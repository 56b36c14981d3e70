package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.client.Workload;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A replica whose disk holds its state, and little more, needs no operator. */
class DiskSpaceScenarioTests {
    private static final int MIN_FREE_KIB = 128;
    private static final int BOOKING_COUNT = 8;
    private static final int DETAILS_BYTES = 60_000;
    private static final long STATE_BYTES = BOOKING_COUNT * DETAILS_BYTES;

    private final Scenario scenario = new Scenario(
            3,
            new TestProfile()
                    .setRoute(RouteChoice.TRANSFER)
                    .setCheckpointLogKib(128)
                    .setMinFreeKib(MIN_FREE_KIB));
    private final SimulatedMachine subject = scenario.listFollowers().getFirst();
    private final MemoryFileSystem disk = subject.getDisk();
    private final List<Command.Buy> purchases = new ArrayList<>();
    private final List<BookingReference> references = new ArrayList<>();

    @AfterEach
    void closeScenario() {
        scenario.close();
    }

    @Test
    void smallDiskKeepsLessLogThanTheRetention() {
        disk.setCapacityBytes(5 * STATE_BYTES);

        for (int round = 0; round < 8; round++) {
            replaceBookings();
        }

        assertThat(scenario.getCount(Counter.FULL_DISKS)).isZero();
        checkRecovery();
    }

    @Test
    void replicaThatStartsWithoutAFreeByteMakesRoom() {
        for (int round = 0; round < 4; round++) {
            replaceBookings();
        }
        subject.losePower();
        disk.setCapacityBytes(disk.getUsedBytes());

        subject.start();

        checkRecovery();
        assertThat(scenario.getCount(Counter.FULL_DISKS)).isZero();
    }

    @Test
    void transferThatDoesNotFitBesideTheOldCheckpointReplacesIt() {
        replaceBookings();
        scenario.storeCheckpoint();
        subject.losePower();
        replaceBookings();
        // The old log is gone by the time that the transfer needs room.
        disk.setCapacityBytes(2 * STATE_BYTES);

        subject.start();

        checkRecovery();
    }

    @Test
    void transferThatDoesNotFitBesideACheckpointWithADamagedManifestReplacesIt() {
        replaceBookings();
        scenario.storeCheckpoint();
        subject.losePower();
        disk.flipBit(CheckpointStore.MANIFEST_NAME, 200);
        disk.setCapacityBytes(disk.getUsedBytes() + STATE_BYTES / 2);

        subject.start();

        checkRecovery();
    }

    @Test
    void transferThatDoesNotFitBesideTheCheckpointOfAMovedDirectoryReplacesIt() {
        replaceBookings();
        scenario.storeCheckpoint();
        subject.losePower();
        disk.restore(disk.copy(), MemoryFileSystem.RestoreMode.REPLACE_DIRECTORY);
        replaceBookings();
        disk.setCapacityBytes(2 * STATE_BYTES);

        subject.start();

        checkRecovery();
    }

    /** An image never shrinks, so a checkpoint needs room for its free blocks too. */
    @Test
    void reserveForACheckpointIncludesTheFreeBlocks() {
        List<Stop> stops =
                Workload.createLoadCommand(Scenario.DEPARTURE).definition().stops();
        List<Coach> coaches = IntStream.range(0, 16)
                .mapToObj(number -> Coach.createNumbered("c" + number, "second", 250))
                .toList();
        List<DepartureId> departures = IntStream.range(0, 10)
                .mapToObj(number -> Workload.createDepartureId("retired" + number))
                .toList();
        for (DepartureId departure : departures) {
            scenario.execute(subject, new Command.LoadDeparture(new DepartureDefinition(departure, stops, coaches)))
                    .getValue();
        }
        long loadedBytes = subject.getStatus().stateBytes();
        for (DepartureId departure : departures) {
            scenario.execute(subject, new Command.SetSalesOpen(departure, false))
                    .getValue();
            scenario.execute(subject, new Command.RetireDeparture(departure, 0)).getValue();
        }
        long usedBytes = subject.getStatus().stateBytes();
        assertThat(loadedBytes - usedBytes).isGreaterThan(20_000);

        assertThat(getSalesStateWith((usedBytes + loadedBytes) / 2)).isEqualTo(SalesState.DISK_FULL);
        assertThat(getSalesStateWith(2 * loadedBytes)).isEqualTo(SalesState.RUNNING);
    }

    /** Keeps {@code spareBytes} free beyond the minimum for a second, whatever the replica deletes or writes. */
    private SalesState getSalesStateWith(long spareBytes) {
        for (int millis = 0; millis < 1000; millis++) {
            disk.setCapacityBytes(disk.getUsedBytes() + MIN_FREE_KIB * 1024 + spareBytes);
            scenario.runMillis(1);
        }
        return subject.getStatus().health().sales();
    }

    /** Leaves all earlier details as garbage. */
    private void replaceBookings() {
        for (int seatIndex = 0; seatIndex < BOOKING_COUNT; seatIndex++) {
            if (purchases.size() == BOOKING_COUNT) {
                scenario.execute(scenario.getLeader(), new Command.Cancel(references.removeFirst()));
                purchases.removeFirst();
            }
            byte[] details = new byte[DETAILS_BYTES];
            scenario.context.random().nextBytes(details);
            purchases.add(new Command.Buy(scenario.createBookingId(), Scenario.createLines(seatIndex), details));
            references.add(scenario.execute(scenario.getLeader(), purchases.getLast())
                    .getValue()
                    .reference());
            scenario.runMillis(300);
        }
    }

    private void checkRecovery() {
        scenario.waitUntil(() -> subject.isServing() && subject.getStatus().isFullMember());
        purchases.forEach(scenario::checkPurchased);
        scenario.buySeat(subject, BOOKING_COUNT);
    }
}
