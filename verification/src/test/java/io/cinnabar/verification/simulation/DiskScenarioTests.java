package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.MemoryFileSystem.Image;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.client.Attempt;
import io.cinnabar.verification.simulation.client.Workload;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulatedNetwork.LinkState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that fail, fill up, lose their data or belong to another replica. */
class DiskScenarioTests {
    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void failedLogSyncStopsTheReplicaAndNamesTheFile(int replicaCount, boolean isLeader) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            scenario.startLoad();
            SimulatedMachine machine =
                    isLeader ? scenario.getLeader() : scenario.listFollowers().getFirst();
            machine.getDisk().failNextSync("log");
            scenario.waitUntil(() -> !machine.isRunning());

            assertThat(machine.getStorageFailure()).hasMessageContainingAll("/log", "Input/output error");
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            machine.start();
            scenario.checkPurchased(purchase);
        }
    }

    @ForEachClusterSize
    void replicaWithATornLogTailVotesWithoutARepair(int replicaCount) {
        for (int seed = 0; seed < 12; seed++) {
            try (Scenario scenario = new Scenario(replicaCount, new TestProfile(), seed)) {
                scenario.startLoad(new Workload(scenario.context, 8, 2000));
                scenario.runMillis(500);
                SimulatedMachine leader = scenario.getLeader();
                List<SimulatedMachine> minority = scenario.listMinority();
                SimulatedMachine follower = minority.getFirst();
                follower.getDisk().failNextSync("log");
                scenario.waitUntil(() -> !follower.isRunning());
                minority.forEach(SimulatedMachine::losePower);
                leader.kill();
                follower.start();

                scenario.checkProgress(); // The majority needs the follower.
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"8192, false", "8192, true", "64, false"})
    void erasedDetailsLeaveEveryFileWithinThePurgeInterval(int retentionKib, boolean isRestarted) {
        int purgeMillis = 30_000;
        try (Scenario scenario =
                new Scenario(3, new TestProfile().setRetentionKib(retentionKib).setPurgeMillis(purgeMillis))) {
            // Enough other details that the garbage of one erasure causes no rewrite.
            scenario.startLoad(new Workload(scenario.context, 16, 2000));
            scenario.runMillis(2000);
            Command.Buy erased = scenario.buySeat(scenario.getLeader(), 0);
            Command.Buy kept = scenario.buySeat(scenario.getLeader(), 1);
            scenario.stopLoad();
            scenario.storeCheckpoint();
            for (SimulatedMachine machine : scenario.getMachines()) {
                assertThat(Corruption.findContent(machine, "checkpoint", erased.details()))
                        .isNotEmpty();
            }
            BookingReference reference = new BookingReference(erased.id(), Scenario.DEPARTURE);
            scenario.execute(scenario.getLeader(), new Command.EraseDetails(reference, Command.ANY_VERSION))
                    .getValue();

            for (int index = 0; index < 4; index++) {
                scenario.runMillis(purgeMillis / 3);
                if (isRestarted) {
                    scenario.getMachines().forEach(SimulatedMachine::losePower);
                    scenario.startAll();
                }
            }

            for (SimulatedMachine machine : scenario.getMachines()) {
                assertThat(Corruption.findContent(machine, "", erased.details()))
                        .isEmpty();
            }
            scenario.getMachines().forEach(SimulatedMachine::losePower);
            scenario.startAll();
            scenario.checkPurchased(kept);
        }
    }

    @ForEachClusterSize
    void corruptCommittedRecordIsRepairedFromPeers(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount, new TestProfile().setCheckpointMillis(60_000))) {
            SimulatedMachine leader = scenario.getLeader();
            SimulatedMachine follower = scenario.listFollowers().getFirst();
            Command.Buy purchase = scenario.buySeat(leader, 0);
            scenario.startLoad();
            scenario.runMillis(2000);
            follower.kill();
            Corruption.flipBitIn(follower, "log", purchase.details());
            follower.start();
            leader.kill();
            scenario.runMillis(3000);
            leader.start();

            scenario.checkPurchased(purchase);
            assertThat(follower.getStatus().repairCount()).isPositive();
        }
    }

    @Test
    void replicaWithDamagedDetailsVotesDuringItsRepair() {
        try (Scenario scenario = new Scenario(3, new TestProfile().setCheckpointMillis(60_000))) {
            SimulatedMachine follower = scenario.listFollowers().getFirst();
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            scenario.storeCheckpoint();
            follower.kill();
            Corruption.flipBitIn(follower, "checkpoint", purchase.details());
            follower.start();
            scenario.network.setBulkBlocked(true);
            scenario.runMillis(3000);
            Attempt.sendReads(
                    scenario.context, follower, List.of(new Query.GetBooking(purchase.id(), Scenario.DEPARTURE)));
            scenario.waitUntil(() -> follower.getStatus().repairCount() > 0);
            scenario.runMillis(3000);
            boolean isVoting = follower.getStatus().isVoting();
            scenario.network.setBulkBlocked(false);
            scenario.checkPurchased(purchase);

            assertThat(isVoting).as("the follower votes with its intact log").isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 2", "3, 3", "5, 3", "5, 5"})
    void majorityWithDifferentDamagedDetailsRepairsItself(int replicaCount, int damagedCount) {
        try (Scenario scenario = new Scenario(replicaCount, new TestProfile().setCheckpointMillis(60_000))) {
            List<Command.Buy> purchases = damageDifferentDetails(scenario, damagedCount);

            scenario.waitUntil(() -> scenario.getMachines().stream()
                    .allMatch(machine -> machine.getStatus().isFullMember()));

            purchases.forEach(scenario::checkPurchased);
            scenario.getMachines().forEach(SimulatedMachine::losePower);
            scenario.startAll();
            purchases.forEach(scenario::checkPurchased);
        }
    }

    @Test
    void readOfDamagedDetailsIsRefusedSoThatItsClientTurnsToAnotherReplica() {
        try (Scenario scenario = new Scenario(3, new TestProfile().setCheckpointMillis(60_000))) {
            scenario.network.setBulkBlocked(true);
            Command.Buy purchase = damageDifferentDetails(scenario, 3).getLast();
            SimulatedMachine damaged = scenario.getMachines().getLast();

            Attempt read = Attempt.sendReads(
                    scenario.context, damaged, List.of(new Query.GetBooking(purchase.id(), Scenario.DEPARTURE)));
            scenario.waitUntil(read::isAnswered);

            assertThat(damaged.isServing()).isTrue();
            assertThat(read.hasResults()).isFalse();
        }
    }

    @Test
    void bareMajorityWithDamagedDetailsSellsAndIsNotComplete() {
        try (Scenario scenario = new Scenario(3, new TestProfile().setCheckpointMillis(60_000))) {
            scenario.network.setBulkBlocked(true);
            Command.Buy lostOnBoth = scenario.buySeat(scenario.getLeader(), 10);
            scenario.storeCheckpoint();
            scenario.getMachines()
                    .subList(0, 2)
                    .forEach(machine -> Corruption.flipBitIn(machine, "checkpoint", lostOnBoth.details()));
            List<Command.Buy> purchases = damageDifferentDetails(scenario, 2);
            purchases.add(lostOnBoth);
            SimulatedMachine damaged = scenario.getMachines().getFirst();
            scenario.getMachines().getLast().kill();

            scenario.network.setBulkBlocked(false);

            for (int seatIndex = 2; seatIndex < 10; seatIndex++) {
                scenario.runMillis(10_000);
                purchases.add(scenario.buySeat(damaged, seatIndex));
                assertThat(damaged.getStatus().health().isComplete()).isFalse();
            }

            scenario.startAll();
            purchases.forEach(scenario::checkPurchased);
        }
    }

    @Test
    void stalledTransferOfAPeerDoesNotBlockTheRepairOfDetails() {
        try (Scenario scenario =
                new Scenario(3, new TestProfile().setCheckpointMillis(600_000).setRetentionKib(64))) {
            SimulatedMachine erased = scenario.getMachines().getFirst();
            SimulatedMachine damaged = scenario.getMachines().getLast();
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            scenario.discardLogPrefix();
            erased.kill();
            erased.getDisk().erase();
            Corruption.flipBitIn(damaged, "checkpoint", purchase.details());
            // The damaged replica is the only source of the erased one.
            scenario.network.setLinkState(1, 2, LinkState.DROPPING);
            scenario.network.setLinkState(2, 1, LinkState.DROPPING);
            erased.start();

            // The first transfer has stalled, and the second still holds its lease.
            scenario.runMillis(38_000);

            List<Boolean> areComplete = scenario.getMachines().stream()
                    .map(machine -> machine.getStatus().health().isComplete())
                    .toList();
            scenario.network.heal();
            assertThat(areComplete).endsWith(true, true);
            scenario.checkProgress();
            scenario.checkPurchased(purchase);
        }
    }

    /** With {@code damagedCount} 1 the outage leaves no leader, and with 2 no intact peer. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void backoffOfADetailsRepairEndsWithTheOutageOfThePeers(int damagedCount) {
        try (Scenario scenario = new Scenario(3, new TestProfile().setCheckpointMillis(600_000))) {
            scenario.network.setBulkBlocked(true);
            List<Command.Buy> purchases = damageDifferentDetails(scenario, damagedCount);
            scenario.getMachines().subList(damagedCount, 3).forEach(SimulatedMachine::kill);
            scenario.network.setBulkBlocked(false);
            scenario.runMillis(500_000);

            scenario.startAll();
            scenario.runMillis(60_000);

            assertThat(scenario.getMachines())
                    .allMatch(machine -> machine.getStatus().isFullMember());
            purchases.forEach(scenario::checkPurchased);
        }
    }

    @Test
    void replicaThatRestartsWithDamagedDetailsVotesDuringItsRepair() {
        try (Scenario scenario = new Scenario(3, new TestProfile().setCheckpointMillis(60_000))) {
            scenario.network.setBulkBlocked(true);
            List<Command.Buy> purchases = damageDifferentDetails(scenario, 1);
            SimulatedMachine damaged = scenario.getMachines().getFirst();
            damaged.kill();
            damaged.start();
            scenario.runMillis(3000);
            boolean isVoting = damaged.getStatus().isVoting();
            scenario.network.setBulkBlocked(false);
            purchases.forEach(scenario::checkPurchased);

            assertThat(isVoting).as("the replica votes with its intact log").isTrue();
        }
    }

    /** Damages the details of one purchase on each of the first {@code damagedCount} replicas, which then read them. */
    private static List<Command.Buy> damageDifferentDetails(Scenario scenario, int damagedCount) {
        List<Command.Buy> purchases = new ArrayList<>();
        for (int index = 0; index < damagedCount; index++) {
            purchases.add(scenario.buySeat(scenario.getLeader(), index));
        }
        scenario.storeCheckpoint();
        for (int index = 0; index < damagedCount; index++) {
            SimulatedMachine machine = scenario.getMachines().get(index);
            Command.Buy purchase = purchases.get(index);
            Corruption.flipBitIn(machine, "checkpoint", purchase.details());
            Attempt.sendReads(
                    scenario.context, machine, List.of(new Query.GetBooking(purchase.id(), Scenario.DEPARTURE)));
        }
        scenario.runMillis(300);
        return purchases;
    }

    @Test
    void killBeforeTheFirstLogFileOfAnErasedDiskCountsNoRepair() {
        try (Scenario scenario = new Scenario(3)) {
            SimulatedMachine erased = scenario.listFollowers().getFirst();
            erased.kill();
            erased.getDisk().erase();
            erased.start();
            erased.stall(ExecutorKind.LOG, 1_000_000_000L);
            erased.stall(ExecutorKind.BACKGROUND, 1_000_000_000L);
            scenario.waitUntil(() -> erased.getDisk().exists("identity"));
            erased.kill();
            assertThat(erased.getDisk().listFiles()).noneMatch(name -> name.startsWith("log-"));

            erased.start();
            scenario.checkProgress();

            assertThat(erased.getStatus().repairCount()).isZero();
        }
    }

    @Test
    void replicaReportsVotingOnlyOnceItsClearedStaleFlagIsDurable() {
        try (Scenario scenario = new Scenario(3)) {
            SimulatedMachine leader = scenario.getLeader();
            SimulatedMachine erased = scenario.listFollowers().getFirst();
            erased.kill();
            erased.getDisk().erase();
            erased.start();
            scenario.waitUntil(() -> erased.getStatus().health().isStale());
            scenario.waitUntil(() -> erased.getStatus().appliedIndex() > 0);
            erased.stall(ExecutorKind.METADATA, EventQueue.SECOND);

            scenario.waitUntil(() -> erased.getStatus().isFullMember());
            erased.losePower();
            leader.kill();
            erased.start();

            scenario.buySeat(erased, 0);
            leader.start();
        }
    }

    /** The free space decides whether the log, the metadata, a checkpoint or a download is the first to fail. */
    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void replicaWithAFullDiskKeepsItsCheckpointAndCatchesUpLater(int replicaCount, boolean isDownloading) {
        long failureCount = 0;
        for (long freeBytes : List.of(0, 1000, 5000, 10_000, 20_000, 40_000, 50_000, 70_000)) {
            try (Scenario scenario = new Scenario(replicaCount, new TestProfile().setRoute(RouteChoice.TRANSFER))) {
                SimulatedMachine follower = scenario.listFollowers().getFirst();
                scenario.startLoad();
                scenario.runMillis(1500);
                long checkpointIndex = follower.getStatus().checkpointIndex();
                if (isDownloading) {
                    follower.kill();
                    scenario.runMillis(2000);
                }
                MemoryFileSystem disk = follower.getDisk();
                disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
                for (int restartCount = 0; restartCount < 2; restartCount++) {
                    follower.start();
                    for (int millis = 0; millis < 1500; millis += 50) {
                        scenario.runMillis(50);
                        if (restartCount == 1) {
                            // The replica keeps within the space that it has measured, so another program takes that.
                            disk.setCapacityBytes(disk.getUsedBytes());
                        }
                    }
                    follower.kill();
                }
                Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
                disk.setCapacityBytes(Long.MAX_VALUE);
                follower.start();

                assertThat(follower.getStatus().checkpointIndex())
                        .isGreaterThanOrEqualTo(checkpointIndex)
                        .isPositive();
                assertThat(disk.listFiles()).noneMatch(name -> name.endsWith("index.tmp"));
                scenario.checkPurchased(purchase);
                failureCount += scenario.getCount(Counter.FULL_DISKS);
            }
        }
        assertThat(failureCount).isPositive();
    }

    /** {@code mode} is null for an erased disk. */
    @ParameterizedTest
    @CsvSource({
        "3,",
        "5,",
        "3, REPLACE_DIRECTORY",
        "5, REPLACE_DIRECTORY",
        "3, OVERWRITE_IN_PLACE",
        "5, OVERWRITE_IN_PLACE"
    })
    void replicaThatLostAPurchaseFormsNoMajorityWithThoseThatMissedIt(int replicaCount, RestoreMode mode) {
        for (boolean areOthersStopped : List.of(false, true)) {
            try (Scenario scenario = new Scenario(replicaCount)) {
                SimulatedMachine leader = scenario.getLeader();
                SimulatedMachine restored = scenario.listFollowers().getLast();
                List<SimulatedMachine> behind = scenario.listMinority();
                scenario.network.isolate(behind);
                scenario.runMillis(500);
                Image copy = restored.getDisk().copy();
                scenario.runMillis(500);
                Command.Buy purchase = scenario.buySeat(leader, 0);
                List<SimulatedMachine> side =
                        Stream.concat(behind.stream(), Stream.of(restored)).toList();
                loseData(restored, copy, mode);
                scenario.network.heal();
                scenario.network.isolate(side);
                if (areOthersStopped) {
                    scenario.getMachines().forEach(SimulatedMachine::kill);
                }
                side.forEach(SimulatedMachine::start);

                scenario.checkUnavailable(side);
                scenario.network.heal();
                scenario.startAll();
                scenario.checkPurchased(purchase);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "3,",
        "5,",
        "3, REPLACE_DIRECTORY",
        "5, REPLACE_DIRECTORY",
        "3, OVERWRITE_IN_PLACE",
        "5, OVERWRITE_IN_PLACE",
        "3, ROLL_BACK_BLOCKS",
        "5, ROLL_BACK_BLOCKS"
    })
    void minorityOfDisksLosesDataAtOnceUnderLoad(int replicaCount, RestoreMode mode) {
        for (boolean includesLeader : List.of(false, true)) {
            try (Scenario scenario = new Scenario(replicaCount)) {
                scenario.startLoad();
                scenario.runMillis(1500);
                List<SimulatedMachine> victims = new ArrayList<>(scenario.listMinority());
                if (includesLeader) {
                    victims.set(0, scenario.getLeader());
                }
                List<Image> copies =
                        victims.stream().map(victim -> victim.getDisk().copy()).toList();
                scenario.runMillis(1500);
                Command.Buy purchase = scenario.buySeat(victims.getFirst(), 0);
                for (int index = 0; index < victims.size(); index++) {
                    loseData(victims.get(index), copies.get(index), mode);
                }
                scenario.startAll();

                scenario.checkPurchased(purchase);
                assertThat(victims).allMatch(victim -> victim.getStartCount() == 2);
            }
        }
    }

    @ForEachClusterSize
    void replicaRefusesTheDirectoryOfAnotherClusterOrReplica(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount);
                Scenario other = new Scenario(replicaCount, new TestProfile(), 2)) {
            SimulatedMachine machine = scenario.getMachines().getFirst();
            machine.kill();
            for (SimulatedMachine owner : List.of(
                    other.getMachines().getFirst(), scenario.getMachines().getLast())) {
                machine.getDisk().restore(owner.getDisk().copy(), RestoreMode.REPLACE_DIRECTORY);
                checkStartFails(machine, "directory=replica-1 belongs to another replica: expected clusterId=");
            }
        }
    }

    @ForEachClusterSize
    void replicaRefusesADirectoryThatIsInUse(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount)) {
            SimulatedMachine machine = scenario.getMachines().getFirst();
            machine.kill();
            try (FileSystem.DirectoryLock _ = machine.getDisk().lock("lock")) {
                checkStartFails(machine, "directory=replica-1 is locked");
            }
        }
    }

    private static void checkStartFails(SimulatedMachine machine, String expectedMessage) {
        long operationCount = machine.getDisk().getOperationCount();
        assertThatThrownBy(machine::start).cause().hasMessageContaining(expectedMessage);
        assertThat(machine.getDisk().getOperationCount()).isEqualTo(operationCount);
    }

    private static void loseData(SimulatedMachine machine, Image copy, RestoreMode mode) {
        machine.kill();
        if (mode == null) {
            machine.getDisk().erase();
        } else {
            machine.getDisk().restore(copy, mode);
        }
    }
}
