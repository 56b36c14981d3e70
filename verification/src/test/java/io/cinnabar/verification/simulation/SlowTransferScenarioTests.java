package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.client.Workload;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.fault.PersistentFaults;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transfer over a slow link ends, and until then exhausts no replica's resources. */
class SlowTransferScenarioTests {
    private static final int BOOKING_COUNT = 8;
    private static final int KIB = 1024;

    private final ArrayDeque<BookingReference> references = new ArrayDeque<>();
    private Scenario scenario;
    private SimulatedMachine subject;
    private int purchaseCount;

    @AfterEach
    void closeScenario() {
        scenario.close();
    }

    @Test
    @Tag("full")
    void transferEndsAlthoughEachResponseTakesLongerThanTheStallTimeout() {
        missPurchases(new TestProfile().setCheckpointMillis(60_000), 2 * KIB);

        startTransfer(80);

        assertThat(scenario.context.events().runUntil(this::isSubjectComplete, 1200 * EventQueue.SECOND))
                .isTrue();
    }

    @Test
    void sourcesCollectTheirGarbageBeforeTheirDisksAreFull() {
        missPurchases(new TestProfile().setCheckpointLogKib(128).setMinFreeKib(128), 60_000);
        scenario.listOthers(List.of(subject)).forEach(source -> source.getDisk().setCapacityBytes(3000 * KIB));
        startTransfer(10 * KIB);

        replaceBookings(80, 60_000);

        assertThat(isSubjectComplete()).isFalse();
        assertThat(scenario.getCount(Counter.FULL_DISKS)).isZero();
        checkRecoveryOverAFastLink();
    }

    @Test
    void slowTransferDoesNotDelayAPurge() {
        missPurchases(new TestProfile().setPurgeMillis(3_000).setCheckpointMillis(200), 60_000);
        Command.Buy erased = scenario.buySeat(scenario.getLeader(), BOOKING_COUNT);
        scenario.storeCheckpoint();
        startTransfer(16 * KIB);
        BookingReference reference = new BookingReference(erased.id(), Scenario.DEPARTURE);
        scenario.execute(scenario.getLeader(), new Command.EraseDetails(reference, Command.ANY_VERSION))
                .getValue();

        scenario.runMillis(18_000);

        assertThat(isSubjectComplete()).isFalse();
        for (SimulatedMachine source : scenario.listOthers(List.of(subject))) {
            assertThat(Corruption.findContent(source, "", erased.details())).isEmpty();
        }
        checkRecoveryOverAFastLink();
    }

    @Test
    void retirementOnAnIdleClusterDoesNotStopATransfer() {
        missPurchases(new TestProfile(), 60_000);
        DepartureDefinition definition =
                Workload.createLoadCommand(Scenario.DEPARTURE).definition();
        Instant retireTime = Instant.ofEpochMilli(scenario.context.oracle().getLogTime() + 5_000);
        scenario.execute(
                        scenario.getLeader(),
                        new Command.LoadDeparture(new DepartureDefinition(
                                definition.id(), definition.stops(), definition.coaches(), null, retireTime)))
                .getValue();
        startTransfer(8 * KIB);

        scenario.runMillis(45_000);
        assertThat(isSubjectComplete()).isFalse();
        checkRecoveryOverAFastLink();

        assertThat(subject.getStatus().recovery().changedBytes()).isGreaterThan(BOOKING_COUNT * 60_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logAfterAGapThatStaysOpenDoesNotFillTheDisk(boolean isLeading) {
        missPurchases(new TestProfile().setCheckpointLogKib(128).setMinFreeKib(512), 60_000);
        subject.getDisk().setCapacityBytes(3000 * KIB);
        scenario.network.setBulkBlocked(true);
        subject.start();
        scenario.waitUntil(subject::hasGap);
        if (isLeading) {
            scenario.runMillis(500);
            scenario.getLeader().administer(new AdminRequest(AdminRequest.Action.TRANSFER_LEADERSHIP, subject.getId()));
            scenario.waitUntil(() -> subject.equals(scenario.cluster.findLeader()));
        }

        replaceBookings(80, 60_000);

        assertThat(scenario.getCount(Counter.FULL_DISKS)).isZero();
        scenario.network.setBulkBlocked(false);
        checkRecoveryOverAFastLink();
    }

    @Test
    void replicaWithAGapAndAFullDiskKeepsItsVoteWhileTheMajorityNeedsIt() {
        missPurchases(new TestProfile().setCheckpointLogKib(128).setMinFreeKib(512), 60_000);
        scenario.network.setBulkBlocked(true);
        subject.start();
        scenario.waitUntil(subject::hasGap);
        scenario.listFollowers().stream()
                .filter(follower -> !follower.equals(subject))
                .forEach(SimulatedMachine::kill);
        replaceBookings(5, 60_000);

        subject.getDisk().setCapacityBytes(subject.getDisk().getUsedBytes() + 400 * KIB);
        scenario.runMillis(1000);

        assertThat(subject.getStatus().isVoting()).isTrue();
        scenario.buySeat(scenario.getLeader(), BOOKING_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaWithAGapAndAFullDiskVotesBesideAPeerWhoseDiskHangs(boolean hangsAfterTheVoteEnds) {
        missPurchases(new TestProfile().setCheckpointLogKib(128).setMinFreeKib(512), 60_000);
        SimulatedMachine leader = scenario.getLeader();
        SimulatedMachine hung = scenario.listOthers(List.of(subject, leader)).getFirst();
        scenario.network.setBulkBlocked(true);
        subject.start();
        scenario.waitUntil(subject::hasGap);
        replaceBookings(5, 60_000);

        if (!hangsAfterTheVoteEnds) {
            PersistentFaults.hangDisk(hung);
        }
        subject.getDisk().setCapacityBytes(subject.getDisk().getUsedBytes() + 400 * KIB);
        if (hangsAfterTheVoteEnds) {
            scenario.waitUntil(() -> !subject.getStatus().isVoting());
            PersistentFaults.hangDisk(hung);
        }
        scenario.runMillis(3000);

        assertThat(subject.getStatus().isVoting()).isTrue();
        scenario.buySeat(leader, BOOKING_COUNT);
    }

    @Test
    void statusHasBothRatesWhileTheStateChangesFasterThanTheLinkDelivers() {
        missPurchases(new TestProfile(), 60_000);
        startTransfer(32 * KIB);
        for (SimulatedMachine source : scenario.listOthers(List.of(subject))) {
            scenario.network.setPathBytesPerSecond(source.getId(), subject.getId(), 16 * KIB);
        }

        replaceBookings(120, 60_000);

        assertThat(subject.getStatus().health().warnings())
                .singleElement()
                .asString()
                .matches("The rejoin cannot end .* receives \\d{4,5} bytes/s, and the log grows by \\d{6} bytes/s.");
    }

    private void missPurchases(TestProfile profile, int detailsBytes) {
        scenario = new Scenario(3, profile.setRoute(RouteChoice.TRANSFER));
        subject = scenario.listFollowers().getFirst();
        subject.kill();
        replaceBookings(BOOKING_COUNT, detailsBytes);
    }

    private void startTransfer(long bytesPerSecond) {
        scenario.network.setBulkBytesPerSecond(bytesPerSecond);
        subject.start();
        scenario.waitUntil(() -> Scenario.hasReached(subject, "snapshot_leased"));
    }

    /** Cancels the oldest booking for each new one, so that the state does not grow. */
    private void replaceBookings(int count, int detailsBytes) {
        for (int index = 0; index < count; index++) {
            if (references.size() == BOOKING_COUNT) {
                scenario.execute(getSource(), new Command.Cancel(references.remove()));
            }
            byte[] details = new byte[detailsBytes];
            scenario.context.random().nextBytes(details);
            Command.Buy purchase = new Command.Buy(
                    scenario.createBookingId(), Scenario.createLines(purchaseCount++ % BOOKING_COUNT), details);
            references.add(scenario.execute(getSource(), purchase).getValue().reference());
            scenario.runMillis(300);
        }
    }

    private SimulatedMachine getSource() {
        return scenario.cluster
                .listMachines(machine -> machine.isRunning() && !machine.equals(subject))
                .getFirst();
    }

    private boolean isSubjectComplete() {
        return Scenario.hasReached(subject, "complete");
    }

    private void checkRecoveryOverAFastLink() {
        scenario.network.setBulkBytesPerSecond(Long.MAX_VALUE);
        assertThat(scenario.context.events().runUntil(this::isSubjectComplete, 600 * EventQueue.SECOND))
                .isTrue();
        scenario.checkProgress();
    }
}
