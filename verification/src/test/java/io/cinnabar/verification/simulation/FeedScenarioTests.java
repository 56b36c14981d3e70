package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.events.EventRead;
import io.cinnabar.protocol.events.EventReadResult;
import io.cinnabar.protocol.events.EventReadResult.Status;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.InventoryEvent;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.client.ProgressChecker;
import io.cinnabar.verification.simulation.client.SimulatedConsumer;
import io.cinnabar.verification.simulation.client.Workload;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.fault.Divergence;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The change feed loses no event while a minority of the disks is lost, and says so when it has none. */
class FeedScenarioTests {
    private static final String FILE_PATTERN = "events_.*";
    private static final int MIN_FREE_KIB = 128;

    @ForEachClusterSize
    void everyDiskIsReplacedInTurn(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount, new TestProfile().setRetentionKib(64))) {
            scenario.discardLogPrefix();
            for (SimulatedMachine machine : scenario.getMachines()) {
                replaceDisk(machine);
                scenario.checkProgress();
            }

            checkWholeFeed(scenario, scenario.getMachines());
        }
    }

    @Test
    void aReplicaThatSkippedEntriesServesTheirEventsOnceItsSourceIsLost() {
        try (Scenario scenario =
                new Scenario(3, new TestProfile().setShortLogKib(1).setRoute(RouteChoice.TRANSFER))) {
            List<SimulatedMachine> followers = scenario.listFollowers();
            SimulatedMachine source = scenario.getLeader();
            followers.getFirst().kill();
            scenario.startLoad();
            scenario.runMillis(2000);
            scenario.stopLoad();
            followers.getFirst().start();
            scenario.checkProgress();

            followers.getLast().kill();
            deleteEvents(followers.getLast());
            followers.getLast().start();
            source.kill();

            checkWholeFeed(scenario, followers);
        }
    }

    @Test
    void eventsSurviveTheLossOfTheOnlySourceOnceTwoTransfersAreStored() {
        try (Scenario scenario = createTransferScenario()) {
            SimulatedMachine source = scenario.getLeader();
            List<SimulatedMachine> followers = startTransfersOfAllFollowers(scenario);
            scenario.waitUntil(() ->
                    followers.stream().allMatch(follower -> Scenario.hasReached(follower, "checkpoint_committed")));

            replaceDisk(source);

            scenario.checkProgress();
            checkWholeFeed(scenario, scenario.getMachines());
        }
    }

    @Test
    void aTransferYieldsToAReplayIfItsSourceHasLostTheEvents() {
        try (Scenario scenario = createTransferScenario()) {
            SimulatedMachine source = scenario.getLeader();
            startTransfersOfAllFollowers(scenario);

            damageEvents(source);

            scenario.checkProgress();
            checkWholeFeed(scenario, scenario.getMachines());
        }
    }

    @Test
    void aTransferWarnsWhileOnlyAnUnreachableReplicaHasItsEvents() {
        try (Scenario scenario = createScenarioWithoutReplay()) {
            SimulatedMachine source = scenario.getLeader();
            SimulatedMachine receiver = startTransferWithoutReplay(scenario);
            assertThat(receiver.getStatus().health().warnings()).isEmpty();
            damageEvents(source);

            scenario.runMillis(10_000);

            assertThat(receiver.getStatus().health().warnings())
                    .anyMatch(warning -> warning.contains("waits for events of the change feed"));
            scenario.startAll();
            scenario.checkProgress();
            assertThat(receiver.getStatus().health().warnings()).isEmpty();
            deleteEventsOfOthers(scenario, receiver);
            checkWholeFeed(scenario, List.of(receiver));
        }
    }

    @Test
    void salesResumeWhileOnlyAnUnreachableReplicaHasTheEventsOfATransfer() {
        try (Scenario scenario = createScenarioWithoutReplay()) {
            SimulatedMachine source = scenario.getLeader();
            SimulatedMachine receiver = stopFollowersWithoutReplay(scenario);
            // A leader that restarts beside only the receiver has no skip point.
            source.kill();
            damageEvents(source);
            source.start();
            receiver.start();

            scenario.buySeat(source, 10);

            SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster);
            scenario.runMillis(10_000);
            assertThat(receiver.getStatus().health().lacksOnlyEvents()).isTrue();
            receiver.losePower();
            receiver.start();
            scenario.runMillis(20_000);
            assertThat(consumer.isExpired()).isFalse();
            scenario.startAll();
            scenario.checkProgress();
            deleteEventsOfOthers(scenario, receiver);
            checkWholeFeed(scenario, List.of(receiver));
        }
    }

    @Test
    void aTransferThatSalesNeedFirstEmitsTheEventsThatOnlyItsLogHas() {
        try (Scenario scenario = createScenarioWithoutReplay()) {
            SimulatedMachine source = scenario.getLeader();
            SimulatedMachine unexecuted = scenario.listFollowers().getFirst();
            scenario.storeCheckpoint();
            EventCursor cursor = read(scenario, source, EventRead.Kind.LATEST_CURSOR, EventCursor.ORIGIN, 0)
                    .block()
                    .getEnd();
            unexecuted.stall(ExecutorKind.BACKGROUND, 60_000 * EventQueue.MILLISECOND);
            scenario.buySeat(source, 8);
            scenario.runMillis(400);
            unexecuted.losePower();
            sellBeyondTheLogRetention(scenario);
            scenario.listOthers(List.of(unexecuted)).forEach(SimulatedMachine::kill);
            damageEvents(source);
            source.start();
            scenario.runMillis(2000);
            unexecuted.start();

            scenario.buySeat(source, 10);

            scenario.runMillis(3000);
            EventReadResult result = read(scenario, unexecuted, EventRead.Kind.EVENTS, cursor, 100);
            assertThat(InventoryEvent.decodeBlock(result.block()))
                    .anyMatch(event -> event.type().isAboutBooking());
        }
    }

    @Test
    void eventsThatWereUnreadableAtTheStartAreServedOnceTheErrorEnds() {
        try (Scenario scenario = new Scenario(3, new TestProfile())) {
            SimulatedMachine holder = scenario.getLeader();
            scenario.buySeat(holder, 0);
            scenario.storeCheckpoint();
            holder.kill();
            deleteEventsOfOthers(scenario, holder);
            holder.getDisk().setUnreadableFiles(name -> name.matches(FILE_PATTERN));
            holder.start();
            scenario.runMillis(500);

            holder.getDisk().setUnreadableFiles(_ -> false);
            scenario.runMillis(10_000);

            checkWholeFeed(scenario, scenario.getMachines());
        }
    }

    @Test
    void aTransferThatCannotReplayIsNotStoredWithoutTheEventsThatAFullDiskRefused() {
        try (Scenario scenario = createScenarioWithoutReplay()) {
            SimulatedMachine source = scenario.getLeader();
            SimulatedMachine receiver = startTransferWithoutReplay(scenario);
            long checkpointIndex = receiver.getStatus().checkpointIndex();
            // The transfer saves its progress first, so that only the page of events is refused.
            source.pause();
            scenario.runMillis(100);
            receiver.getDisk().setMaxFileCount(0);
            source.resume();
            scenario.runMillis(100);
            assertThat(receiver.getDisk().getRefusedOperationCount()).isPositive();
            source.kill();
            receiver.getDisk().setMaxFileCount(Integer.MAX_VALUE);

            scenario.runMillis(10_000);

            assertThat(receiver.getStatus().checkpointIndex()).isEqualTo(checkpointIndex);
            scenario.startAll();
            scenario.checkProgress();
            deleteEventsOfOthers(scenario, receiver);
            checkWholeFeed(scenario, List.of(receiver));
        }
    }

    @Test
    void aTransferFetchesItsEventsOntoADiskThatIsTooFullForSales() {
        try (Scenario scenario = createScenarioWithoutReplay()) {
            SimulatedMachine receiver = startTransferWithoutReplay(scenario);
            receiver.getDisk().setCapacityBytes(receiver.getDisk().getUsedBytes() + MIN_FREE_KIB * 1024 / 2);

            scenario.waitUntil(() -> Scenario.hasReached(receiver, "checkpoint_committed"));

            receiver.getDisk().setCapacityBytes(Long.MAX_VALUE);
            scenario.startAll();
            deleteEventsOfOthers(scenario, receiver);
            checkWholeFeed(scenario, List.of(receiver));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150, 200})
    void aCheckpointIsNotStoredBeforeTheEventsThatAFullDiskRefused(int delayMillis) {
        try (Scenario scenario = new Scenario(3, new TestProfile().setMaxCheckpointMillis(600_000))) {
            SimulatedMachine follower = scenario.listFollowers().getFirst();
            scenario.storeCheckpoint();
            follower.getDisk().setCapacityBytes(0);
            long refusedCount = follower.getDisk().getRefusedOperationCount();
            scenario.execute(scenario.getLeader(), Workload.createLoadCommand(Workload.createDepartureId("second")));
            long index = scenario.getLastIndex();
            scenario.runMillis(3000 + delayMillis);
            assertThat(follower.getDisk().getRefusedOperationCount()).isGreaterThan(refusedCount);

            follower.getDisk().setCapacityBytes(Long.MAX_VALUE);
            scenario.getLeader().administer(AdminRequest.CHECKPOINT);
            scenario.waitUntil(() -> follower.getStatus().checkpointIndex() >= index);
            scenario.getMachines().forEach(SimulatedMachine::losePower);
            scenario.listOthers(List.of(follower)).forEach(FeedScenarioTests::deleteEvents);
            scenario.startAll();

            checkWholeFeed(scenario, List.of(follower));
        }
    }

    @Test
    void aTransferDoesNotWaitForEventsThatAMajorityHas() {
        try (Scenario scenario = createTransferScenario()) {
            SimulatedMachine follower = scenario.listFollowers().getFirst();
            follower.kill();
            scenario.runMillis(2000);
            follower.start();

            scenario.waitUntil(() -> Scenario.hasReached(follower, "checkpoint_committed"));

            assertThat(Scenario.hasReached(follower, "events_awaited")).isFalse();
        }
    }

    @Test
    void aReplacedDiskIsNotCompleteWhileAnUnreachableReplicaMayHaveItsEvents() {
        TestProfile profile =
                new TestProfile().setShortLogKib(1).setRetentionKib(64).setRoute(RouteChoice.TRANSFER);
        try (Scenario scenario = new Scenario(3, profile)) {
            scenario.discardLogPrefix();
            scenario.stopLoad();
            SimulatedMachine holder = scenario.getLeader();
            SimulatedMachine replaced = scenario.listFollowers().getFirst();
            replaceDisk(replaced);
            scenario.waitUntil(() -> replaced.getStatus().isVoting());
            holder.kill();
            // The third replica then stands for one that has stored a transfer, and has yet to fetch the events.
            deleteEventsOfOthers(scenario, holder);
            scenario.waitUntil(replaced::isServing);
            scenario.runMillis(10_000);

            assertThat(replaced.getStatus().health().lacksOnlyEvents()).isTrue();
            holder.start();
            scenario.checkProgress();
            deleteEventsOfOthers(scenario, replaced);
            checkWholeFeed(scenario, List.of(replaced));
        }
    }

    @Test
    void aReplacedDiskDoesNotWaitForEventsThatPrecedeTheUpgrade() {
        try (Scenario scenario = Scenario.createWithOldRelease(
                3, new TestProfile().setRetentionKib(64).setRoute(RouteChoice.TRANSFER))) {
            for (SimulatedMachine machine : scenario.getMachines()) {
                machine.kill();
                machine.setRelease(SoftwareVersion.FORMAT_VERSIONS);
            }
            scenario.startAll();
            scenario.checkProgress();
            scenario.discardLogPrefix();
            scenario.stopLoad();
            scenario.getMachines().forEach(SimulatedMachine::losePower);
            scenario.startAll();
            scenario.checkProgress();
            SimulatedMachine source = scenario.getLeader();
            List<SimulatedMachine> followers = scenario.listFollowers();
            SimulatedMachine replaced = followers.getFirst();

            replaceDisk(replaced);
            scenario.waitUntil(() -> replaced.getStatus().isVoting());
            followers.getLast().kill();

            ProgressChecker.checkProgress(scenario.cluster, List.of(source, replaced));
        }
    }

    @Test
    void aCheckpointIsNotStoredBeforeItsEvents() {
        try (Scenario scenario = new Scenario(3)) {
            scenario.buySeat(scenario.getLeader(), 0);
            scenario.storeCheckpoint();
            scenario.getMachines().forEach(SimulatedMachine::losePower);
            scenario.startAll();

            checkWholeFeed(scenario, scenario.getMachines());
        }
    }

    @Test
    void aDamagedFileIsFetchedAgain() {
        try (Scenario scenario = new Scenario(3)) {
            SimulatedMachine damaged = scenario.listFollowers().getFirst();
            scenario.startLoad();
            scenario.runMillis(2000);
            scenario.stopLoad();
            scenario.storeCheckpoint();
            damaged.getDisk().flipBit(listEventFiles(damaged).getFirst(), 20);

            assertThat(read(scenario, damaged, EventRead.Kind.EVENTS, EventCursor.ORIGIN, 1)
                            .hasBlock())
                    .isTrue();
            scenario.runMillis(1000);
            scenario.checkProgress();
            deleteEventsOfOthers(scenario, damaged);

            checkWholeFeed(scenario, List.of(damaged));
        }
    }

    @Test
    void aReplicaWithADamagedUnsealedFileIsNotCompleteWhileAnUnreachableReplicaMayHaveItsEvents() {
        try (Scenario scenario = new Scenario(3)) {
            SimulatedMachine damaged = scenario.getLeader();
            SimulatedMachine holder = scenario.listFollowers().getFirst();
            SimulatedMachine third = scenario.listFollowers().getLast();
            scenario.buySeat(damaged, 0);
            scenario.storeCheckpoint();
            scenario.getMachines().forEach(SimulatedMachine::kill);
            // It stands for a replica that has stored a transfer, and has yet to fetch the events.
            deleteEvents(third);
            assertThat(listEventFiles(damaged).getLast()).endsWith("_open");
            damaged.getDisk().flipBit(listEventFiles(damaged).getLast(), 100);

            damaged.start();
            third.start();
            scenario.runMillis(10_000);

            assertThat(damaged.getStatus().health().lacksOnlyEvents()).isTrue();
            assertThat(read(scenario, third, EventRead.Kind.OLDEST_CURSOR, EventCursor.ORIGIN, 0)
                            .status())
                    .isEqualTo(Status.UNAVAILABLE);
            holder.start();
            scenario.checkProgress();
            deleteEventsOfOthers(scenario, damaged);
            checkWholeFeed(scenario, List.of(damaged));
        }
    }

    @Test
    void aDivergedReplicaReplacesItsEvents() {
        try (Scenario scenario = new Scenario(3)) {
            SimulatedMachine victim = scenario.listFollowers().getFirst();
            Divergence.inject(scenario.cluster, victim);
            scenario.waitUntil(() -> victim.getChecker().getStartedRepairCount() > 0);
            scenario.checkProgress();

            EventReadResult result = read(scenario, victim, EventRead.Kind.EVENTS, EventCursor.ORIGIN, 1000);

            assertThat(InventoryEvent.decodeBlock(result.block()))
                    .anyMatch(event -> event.type().isAboutBooking());
            scenario.context.oracle().getEvents().checkBlock(victim.getId(), result.block());
        }
    }

    @Test
    void retentionBoundsTheFilesAndAnOlderCursorHasExpired() {
        try (Scenario scenario = new Scenario(3, new TestProfile().setRetentionKib(4))) {
            SimulatedMachine leader = scenario.getLeader();
            long retentionBytes = leader.getProfile().getFeedSettings().retentionBytes();
            scenario.startLoad();
            scenario.runMillis(15_000);
            scenario.stopLoad();
            scenario.runMillis(1000);
            scenario.listFollowers().getFirst().kill();

            EventCursor oldest = read(scenario, leader, EventRead.Kind.OLDEST_CURSOR, EventCursor.ORIGIN, 0)
                    .block()
                    .getStart();

            assertThat(countEventBytes(leader)).isBetween(retentionBytes / 2, retentionBytes + 1024);
            assertThat(read(scenario, leader, EventRead.Kind.EVENTS, EventCursor.ORIGIN, 1)
                            .status())
                    .isEqualTo(Status.EXPIRED);
            assertThat(read(scenario, leader, EventRead.Kind.CURSOR_AT_TIME, EventCursor.ORIGIN, 1)
                            .status())
                    .isEqualTo(Status.EXPIRED);
            assertThat(read(scenario, leader, EventRead.Kind.EVENTS, oldest, 1).status())
                    .isEqualTo(Status.MORE);
        }
    }

    @Test
    void eventsThatOnlyAnUnreachableReplicaHasAreNotReportedAsExpired() {
        try (Scenario scenario = new Scenario(3)) {
            SimulatedMachine holder = scenario.listFollowers().getFirst();
            scenario.buySeat(holder, 0);
            scenario.storeCheckpoint();
            holder.kill();
            deleteEventsOfOthers(scenario, holder);
            SimulatedMachine leader = scenario.getLeader();

            assertThat(read(scenario, leader, EventRead.Kind.EVENTS, EventCursor.ORIGIN, 1)
                            .status())
                    .isEqualTo(Status.UNAVAILABLE);
            holder.start();

            checkWholeFeed(scenario, List.of(leader));
        }
    }

    private static Scenario createTransferScenario() {
        Scenario scenario = new Scenario(3, new TestProfile().setShortLogKib(1).setRoute(RouteChoice.TRANSFER));
        scenario.startLoad();
        return scenario;
    }

    private static void damageEvents(SimulatedMachine machine) {
        for (String name : listEventFiles(machine)) {
            machine.getDisk().flipBit(name, 20);
        }
    }

    private static Scenario createScenarioWithoutReplay() {
        return new Scenario(3, new TestProfile().setRetentionKib(64).setMinFreeKib(MIN_FREE_KIB));
    }

    /** Returns a follower that awaits the events of entries that are in no log. Its only running peer is the leader. */
    private static SimulatedMachine startTransferWithoutReplay(Scenario scenario) {
        SimulatedMachine receiver = stopFollowersWithoutReplay(scenario);
        receiver.start();
        scenario.waitUntil(() -> Scenario.hasReached(receiver, "events_awaited"));
        return receiver;
    }

    /** Kills both followers, and returns the one that lacks entries that are in no log. */
    private static SimulatedMachine stopFollowersWithoutReplay(Scenario scenario) {
        List<SimulatedMachine> followers = scenario.listFollowers();
        SimulatedMachine receiver = followers.getFirst();
        scenario.storeCheckpoint();
        receiver.kill();
        sellBeyondTheLogRetention(scenario);
        followers.getLast().kill();
        return receiver;
    }

    private static void sellBeyondTheLogRetention(Scenario scenario) {
        for (int seatIndex = 0; seatIndex < 4; seatIndex++) {
            byte[] details = new byte[60_000];
            scenario.context.random().nextBytes(details);
            scenario.execute(
                    scenario.getLeader(),
                    new Command.Buy(scenario.createBookingId(), Scenario.createLines(seatIndex), details));
            scenario.runMillis(2000);
        }
    }

    /** Only the leader has executed the entries that commit while the first follower has a gap and the second is down. */
    private static List<SimulatedMachine> startTransfersOfAllFollowers(Scenario scenario) {
        List<SimulatedMachine> followers = scenario.listFollowers();
        followers.getFirst().kill();
        scenario.runMillis(2000);
        scenario.network.setBulkBlocked(true);
        followers.getFirst().start();
        scenario.waitUntil(() -> followers.getFirst().getStatus().isVoting());
        followers.getLast().losePower();
        scenario.runMillis(2000);
        scenario.stopLoad();
        followers.getLast().start();
        scenario.waitUntil(() -> Scenario.hasReached(followers.getLast(), "plan"));
        scenario.network.setBulkBlocked(false);
        return followers;
    }

    private static void replaceDisk(SimulatedMachine machine) {
        machine.kill();
        machine.getDisk().erase();
        machine.start();
    }

    /** Needs a checkpoint, before which no replica executes anything again. */
    private static void deleteEventsOfOthers(Scenario scenario, SimulatedMachine excluded) {
        List<SimulatedMachine> others = scenario.listOthers(List.of(excluded));
        others.forEach(SimulatedMachine::kill);
        others.forEach(FeedScenarioTests::deleteEvents);
        others.forEach(SimulatedMachine::start);
    }

    static void deleteEvents(SimulatedMachine machine) {
        listEventFiles(machine).forEach(machine.getDisk()::delete);
    }

    static long countEventBytes(SimulatedMachine machine) {
        return listEventFiles(machine).stream()
                .mapToLong(name -> machine.getDisk().readFile(name).length)
                .sum();
    }

    private static List<String> listEventFiles(SimulatedMachine machine) {
        return machine.getDisk().listFiles().stream()
                .filter(name -> name.matches(FILE_PATTERN))
                .toList();
    }

    private static void checkWholeFeed(Scenario scenario, List<SimulatedMachine> machines) {
        SimulatedConsumer consumer = new SimulatedConsumer(scenario.cluster);
        consumer.checkBookings(machines);
        assertThat(consumer.isExpired()).isFalse();
        assertThat(scenario.getCount(Counter.EVENTS_READ)).isPositive();
    }

    private static EventReadResult read(
            Scenario scenario, SimulatedMachine machine, EventRead.Kind kind, EventCursor cursor, long argument) {
        List<EventReadResult> results = new ArrayList<>();
        scenario.waitUntil(machine::isServing);
        SimulatedConsumer.submitRead(machine, new EventRead(kind, cursor, argument), results::add);
        scenario.waitUntil(() -> !results.isEmpty());
        return results.getFirst();
    }
}
