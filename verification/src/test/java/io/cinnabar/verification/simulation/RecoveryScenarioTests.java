package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.EngineSettings;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.verification.simulation.check.TrackedCommand;
import io.cinnabar.verification.simulation.client.Workload;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Slow and interrupted recoveries. */
@Execution(ExecutionMode.CONCURRENT)
class RecoveryScenarioTests {
    private static final List<String> REPLAY_PHASES = List.of(
            "recovery_started",
            "peer_connected",
            "plan",
            "engine_started",
            "first_byte",
            "images_loaded",
            "log_pulled",
            "execution_done",
            "sync_done");
    private static final List<String> TRANSFER_PHASES = Stream.concat(
                    REPLAY_PHASES.stream(), Stream.of("snapshot_leased", "details_received", "checkpoint_committed"))
            .toList();

    enum Victim {
        RECOVERING_REPLICA,
        BUSIEST_SOURCE,
        LEADER
    }

    static Stream<Arguments> listCrashCases() {
        return Stream.of(3, 5)
                .flatMap(replicaCount -> Stream.of(RouteChoice.REPLAY, RouteChoice.TRANSFER)
                        .flatMap(route ->
                                Stream.of(Victim.values()).map(victim -> Arguments.of(replicaCount, route, victim))));
    }

    @Test
    void sourceServesNoUncommittedEntryWhileItsLogResetWaitsForTheMetadata() {
        try (Scenario scenario = new Scenario(5, new TestProfile().setRoute(RouteChoice.TRANSFER))) {
            SimulatedMachine deposed = scenario.getLeader();
            SimulatedMachine behind = scenario.listFollowers().getFirst();
            SimulatedMachine successor = scenario.listFollowers().getLast();
            behind.kill();
            scenario.network.isolate(List.of(deposed));
            scenario.send(deposed, scenario.track(scenario.createPurchase(0)));
            Command.Buy committed = scenario.buySeat(successor, 0);
            scenario.startLoad();
            scenario.runMillis(3000);
            scenario.stopLoad();
            long endIndex = scenario.getLastIndex();

            deposed.stall(ExecutorKind.METADATA, 10 * EventQueue.SECOND);
            scenario.network.heal();
            scenario.waitUntil(() -> deposed.getStatus().checkpointIndex() >= endIndex);
            scenario.network.isolate(List.of(deposed, behind));
            behind.setProfile(new TestProfile().setRoute(RouteChoice.REPLAY).build());
            behind.start();
            scenario.runMillis(3000);

            scenario.network.heal();
            scenario.checkPurchased(committed);
        }
    }

    @ParameterizedTest
    @MethodSource("listCrashCases")
    void recoverySurvivesACrashInEveryPhase(int replicaCount, RouteChoice route, Victim victim) {
        for (String phase : route == RouteChoice.REPLAY ? REPLAY_PHASES : TRANSFER_PHASES) {
            try (Scenario scenario = new Scenario(replicaCount, new TestProfile().setRoute(route), phase.hashCode())) {
                SimulatedMachine recovering = stopFollowerUnderLoad(scenario, 1500);
                SimulatedMachine leader = scenario.getLeader();
                Command.Buy purchase = scenario.buySeat(leader, 0);
                recovering.start();
                scenario.waitUntil(() -> Scenario.hasReached(recovering, phase));
                List<Long> byteCounts = recovering.getStatus().recovery().bytesByReplica();
                SimulatedMachine crashed = switch (victim) {
                    case RECOVERING_REPLICA -> recovering;
                    case LEADER -> leader;
                    case BUSIEST_SOURCE ->
                        Collections.max(
                                scenario.listOthers(List.of(recovering)),
                                Comparator.comparing(source -> byteCounts.get(source.getId() - 1)));
                };
                crashed.losePower();
                recovering.start();

                scenario.checkPurchased(purchase);
                if (victim != Victim.RECOVERING_REPLICA) {
                    assertThat(recovering.getStatus().recovery().route())
                            .isEqualTo(route == RouteChoice.REPLAY ? "replay" : "transfer");
                }
                crashed.start();
                scenario.checkPurchased(purchase);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void transferSurvivesAPowerLossInEveryFileOperation(int replicaCount, boolean isErased) {
        try (Scenario scenario = new Scenario(replicaCount, new TestProfile().setRoute(RouteChoice.TRANSFER))) {
            SimulatedMachine follower = stopFollowerUnderLoad(scenario, 1000);
            scenario.stopLoad();
            MemoryFileSystem.Image oldDisk = follower.getDisk().copy();
            int operationCount = 0;
            for (boolean isInterrupted = true; isInterrupted; operationCount++) {
                follower.kill();
                if (isErased) {
                    follower.getDisk().erase();
                } else {
                    follower.getDisk().restore(oldDisk, MemoryFileSystem.RestoreMode.ROLL_BACK_BLOCKS);
                }
                follower.getDisk().crashAfter(operationCount);
                follower.start();
                scenario.waitUntil(() -> !follower.isRunning()
                        || (Scenario.hasReached(follower, "sync_done")
                                && Scenario.hasReached(follower, "checkpoint_committed")));
                isInterrupted = !follower.isRunning();
                follower.losePower();
                follower.start();
                scenario.checkProgress();
            }
            assertThat(operationCount).isGreaterThan(20);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void slowTransferIsNotRepeatedAlthoughCheckpointsDiscardTheLog(int replicaCount, boolean hasLoad) {
        TestProfile profile = new TestProfile()
                .setRoute(RouteChoice.REPLAY)
                .setRetentionKib(256)
                .setCheckpointMillis(500);
        try (Scenario scenario = new Scenario(replicaCount, profile)) {
            SimulatedMachine follower = scenario.listFollowers().getFirst();
            follower.kill();
            scenario.startLoad(new Workload(scenario.context, 400, 400));
            scenario.runMillis(15_000);
            if (!hasLoad) {
                scenario.stopLoad();
                scenario.storeCheckpoint();
            }
            scenario.network.setBulkBytesPerSecond(150_000);
            long startIndex = scenario.getLastIndex();
            follower.start();
            scenario.waitUntil(() -> Scenario.hasReached(follower, "checkpoint_committed"));
            assertThat(listEntries(scenario, startIndex, EntryType.CHECKPOINT)).hasSizeGreaterThanOrEqualTo(3);
            scenario.checkProgress();

            assertThat(listEntries(scenario, startIndex, EntryType.SNAPSHOT)
                            .map(entry -> HexFormat.of().formatHex(entry.payload()))
                            .distinct())
                    .hasSize(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, REPLAY", "3, TRANSFER", "5, REPLAY", "5, TRANSFER"})
    void salesResumeWhenTheMajorityNeedsAReplicaThatIsFarBehind(int replicaCount, RouteChoice route) {
        for (String phase : List.of("recovery_started", "first_byte")) {
            try (Scenario scenario = new Scenario(replicaCount, new TestProfile().setRoute(route))) {
                SimulatedMachine recovering = stopFollowerUnderLoad(scenario, 10_000);
                List<SimulatedMachine> failing =
                        new ArrayList<>(scenario.listOthers(List.of(recovering, scenario.getLeader()))
                                .subList(1, replicaCount / 2));
                failing.add(scenario.getLeader());
                Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
                scenario.network.setBulkBytesPerSecond(200_000);
                recovering.start();
                scenario.waitUntil(() -> Scenario.hasReached(recovering, phase));
                failing.forEach(SimulatedMachine::kill);

                scenario.checkPurchased(purchase);
            }
        }
    }

    @ForEachClusterSize
    void shortOutageAfterACheckpointMovesOnlyTheMissedLogAndLeavesNoGap(int replicaCount) {
        try (Scenario scenario = new Scenario(
                replicaCount, new TestProfile().setShortLogKib(1024).setCheckpointMillis(60_000))) {
            scenario.startLoad();
            scenario.runMillis(5000);
            scenario.storeCheckpoint();
            SimulatedMachine follower = scenario.listFollowers().getFirst();
            long killIndex = follower.getStatus().commitIndex();
            follower.kill();
            scenario.runMillis(2000);
            follower.start();
            scenario.waitUntil(() -> follower.getStatus().isFullMember());

            assertThat(Scenario.hasReached(follower, "log_skipped")).isFalse();
            assertThat(follower.getStatus().recovery().getBytesReceived())
                    .isBetween(1L, countLogBytes(scenario, killIndex) * 13 / 10);
            scenario.checkProgress();
        }
    }

    @ForEachClusterSize
    void skipAfterAnOutageVotesFirstAndStillMovesOnlyTheMissedLog(int replicaCount) {
        TestProfile profile =
                new TestProfile().setRoute(RouteChoice.REPLAY).setShortLogKib(1).setCheckpointMillis(60_000);
        try (Scenario scenario = new Scenario(replicaCount, profile)) {
            scenario.startLoad();
            scenario.runMillis(5000);
            SimulatedMachine follower = scenario.listFollowers().getFirst();
            long killIndex = follower.getStatus().commitIndex();
            follower.kill();
            scenario.runMillis(2000);
            scenario.network.setBulkBlocked(true);
            long restartIndex = scenario.getLastIndex();
            follower.start();
            scenario.waitUntil(() ->
                    follower.getStatus().isVoting() && follower.getStatus().commitIndex() > restartIndex);
            scenario.network.setBulkBlocked(false);
            scenario.waitUntil(() -> follower.getStatus().isFullMember());

            assertThat(Scenario.hasReached(follower, "log_skipped")).isTrue();
            assertThat(follower.getStatus().recovery().getBytesReceived())
                    .isBetween(1L, countLogBytes(scenario, killIndex) * 13 / 10);
            scenario.checkProgress();
        }
    }

    @ForEachClusterSize
    void emptyDiskTakesNewEntriesFromTheLeaderAndVotesOnlyWhenComplete(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount, new TestProfile().setRoute(RouteChoice.TRANSFER))) {
            SimulatedMachine follower = stopFollowerUnderLoad(scenario, 6000);
            follower.getDisk().erase();
            scenario.network.setBulkBytesPerSecond(20_000);
            long restartIndex = scenario.getLastIndex();
            follower.start();
            scenario.waitUntil(() -> Scenario.hasReached(follower, "engine_started"));
            long startIndex = scenario.getLastIndex();
            scenario.waitUntil(() -> follower.getStatus().isVoting());

            RecoveryStatus recovery = follower.getStatus().recovery();
            // The timeline reports the checkpoint one core task after it is durable.
            assertThat(follower.getStatus().checkpointIndex()).isGreaterThanOrEqualTo(restartIndex);
            assertThat(recovery.getBytesReceived() - recovery.changedBytes())
                    .isLessThan(countLogBytes(scenario, startIndex) / 2);
            scenario.checkProgress();
        }
    }

    @Test
    void replicaThatStaysBehindStillStoresCheckpoints() {
        try (Scenario scenario = new Scenario(3, new TestProfile().setRoute(RouteChoice.REPLAY))) {
            SimulatedMachine follower = stopFollowerUnderLoad(scenario, 6000);
            scenario.stopLoad();
            long lastIndex = scenario.getLastIndex();
            follower.setProfile(new TestProfile()
                    .setRoute(RouteChoice.REPLAY)
                    .setRetentionKib(32)
                    .setMaxBacklogEntries(10)
                    .setShortLogKib(1 << 20)
                    .build());
            scenario.network.setBulkBytesPerSecond(20_000);
            follower.start();
            long checkpointIndex = follower.getStatus().checkpointIndex();

            scenario.waitUntil(() -> follower.getStatus().checkpointIndex() > checkpointIndex);

            assertThat(follower.getStatus().appliedIndex()).isLessThan(lastIndex - 10);
            scenario.checkProgress();
        }
    }

    @ForEachClusterSize
    void newCommandExecutesWhilePartitionsAreStillBeingTransferred(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount, new TestProfile().setRoute(RouteChoice.TRANSFER))) {
            scenario.startLoad(new Workload(scenario.context, 300, 400));
            SimulatedMachine recovering = stopFollowerUnderLoad(scenario, 6000);
            scenario.stopLoad();
            scenario.network.setBulkBytesPerSecond(100_000);
            recovering.start();
            scenario.waitUntil(() -> Scenario.hasReached(recovering, "engine_started"));

            ReplicaStatus status = getStatusAtNewCommand(scenario, recovering);
            assertThat(status.recovery().pendingSegmentCount()).isGreaterThan(50);
            scenario.waitUntil(() -> Scenario.hasReached(recovering, "images_loaded"));
            // Most partitions are nearly empty, so their count alone does not show that the command overtook the bytes.
            assertThat(status.recovery().changedBytes())
                    .isLessThan(recovering.getStatus().recovery().changedBytes() / 4);
            scenario.checkProgress();
        }
    }

    @ForEachClusterSize
    void newCommandExecutesWhileTheBacklogIsStillBeingReplayed(int replicaCount) {
        try (Scenario scenario = new Scenario(replicaCount, new TestProfile().setRoute(RouteChoice.REPLAY))) {
            SimulatedMachine recovering = scenario.listFollowers().getFirst();
            recovering.kill();
            scenario.startLoad(new Workload(scenario.context, 1, 100));
            scenario.runMillis(4000);
            scenario.stopLoad();
            long backlogIndex = scenario.getLastIndex();
            recovering.setProfile(new TestProfile()
                    .setRoute(RouteChoice.REPLAY)
                    .setScheduler(EngineSettings.DEFAULT.scheduler(), 4)
                    .setWorkerMillis(5)
                    .build());
            recovering.start();

            assertThat(getStatusAtNewCommand(scenario, recovering).appliedIndex())
                    .isLessThan(backlogIndex);
            scenario.checkProgress();
        }
    }

    /** Commits a purchase, and returns the status of {@code machine} at the moment that it executes it. */
    private static ReplicaStatus getStatusAtNewCommand(Scenario scenario, SimulatedMachine machine) {
        TrackedCommand purchase = scenario.track(scenario.createPurchase(0));
        List<ReplicaStatus> statuses = new ArrayList<>();
        machine.setExecutionListener(envelope -> {
            if (Arrays.equals(envelope, purchase.getEnvelope())) {
                statuses.add(machine.getStatus());
            }
        });
        scenario.send(scenario.getLeader(), purchase);
        scenario.waitUntil(() -> !statuses.isEmpty());
        return statuses.getFirst();
    }

    private static SimulatedMachine stopFollowerUnderLoad(Scenario scenario, long outageMillis) {
        scenario.startLoad();
        scenario.runMillis(1500);
        SimulatedMachine follower = scenario.listFollowers().getFirst();
        follower.kill();
        scenario.runMillis(outageMillis);
        return follower;
    }

    private static long countLogBytes(Scenario scenario, long afterIndex) {
        return listEntries(scenario, afterIndex, EntryType.COMMANDS)
                .mapToLong(LogEntry::getEncodedLength)
                .sum();
    }

    private static Stream<LogEntry> listEntries(Scenario scenario, long afterIndex, EntryType type) {
        return LongStream.rangeClosed(afterIndex + 1, scenario.getLastIndex())
                .mapToObj(scenario.context.oracle()::getEntry)
                .filter(entry -> entry.type() == type);
    }
}
