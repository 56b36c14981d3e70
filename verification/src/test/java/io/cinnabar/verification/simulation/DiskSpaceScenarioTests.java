package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A replica whose disk holds its state, and little more, needs no operator. */
class DiskSpaceScenarioTests {
    private static final int BOOKING_COUNT = 8;
    private static final int DETAILS_BYTES = 60_000;
    private static final long STATE_BYTES = BOOKING_COUNT * DETAILS_BYTES;

    private final Scenario scenario = new Scenario(
            3,
            new TestProfile()
                    .setRoute(RouteChoice.TRANSFER)
                    .setCheckpointLogKib(128)
                    .setMinFreeKib(128));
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
