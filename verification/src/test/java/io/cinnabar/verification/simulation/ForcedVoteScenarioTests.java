package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.backup.MergedLog;
import io.cinnabar.backup.StoppedDirectories;
import io.cinnabar.consensus.RaftSettings;
import io.cinnabar.engine.PayloadCodec;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.fault.Divergence;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After the loss of a majority of the disks, no replica discards a command that only its own disk holds. */
class ForcedVoteScenarioTests {
    @Test
    void intactLogDoesNotSkipToTheEndOfAGapThatNoDiskCanClose() {
        try (Scenario scenario = new Scenario(5, new TestProfile().setShortLogKib(1))) {
            List<SimulatedMachine> followers = scenario.listFollowers();
            SimulatedMachine skipped = followers.get(0);
            SimulatedMachine intact = followers.get(1);
            List<SimulatedMachine> lost = scenario.listOthers(List.of(skipped, intact));
            scenario.startLoad();
            skipped.kill();
            scenario.runMillis(1000);
            intact.kill();
            scenario.runMillis(2000);
            scenario.stopLoad();
            scenario.network.setBulkBlocked(true);
            skipped.start();
            scenario.waitUntil(() -> skipped.hasGap() && skipped.getStatus().isVoting());
            scenario.getMachines().forEach(SimulatedMachine::kill);
            scenario.network.setBulkBlocked(false);

            lost.forEach(machine -> machine.getDisk().erase());
            lost.getFirst().forceVoting();
            scenario.startAll();

            assertThat(scenario.getLeader()).isEqualTo(skipped);
            scenario.runMillis(10_000);
            assertThat(intact.hasGap()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {Corruption.METADATA_PATTERN, CheckpointStore.MANIFEST_NAME, ".*\\.lines", ".*\\.details"})
    void repairFromALaggingPeerKeepsTheOnlyCopyOfAPurchase(String damagedNamePattern) {
        try (Scenario scenario =
                new Scenario(3, new TestProfile().setCheckpointMillis(600_000).setRetentionKib(64))) {
            SimulatedMachine lost = scenario.getLeader();
            SimulatedMachine lagging = scenario.listFollowers().getFirst();
            SimulatedMachine damaged = scenario.listFollowers().getLast();
            scenario.discardLogPrefix();
            lagging.kill();
            Command.Buy purchase = scenario.buySeat(lost, 0);
            scenario.getMachines().forEach(SimulatedMachine::kill);
            lost.getDisk().erase();
            damaged.getDisk().listFiles().stream()
                    .filter(name -> name.matches(damagedNamePattern))
                    .forEach(name -> damaged.getDisk().flipBit(name, 200));

            scenario.startAll();
            scenario.runMillis(10_000);
            scenario.getMachines().forEach(SimulatedMachine::kill);
            damaged.forceVoting();
            scenario.startAll();

            scenario.checkPurchased(purchase);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, .index", "1, .lines", "1, .details", "3, .index", "3, .lines", "3, .details"})
    void forcedReplicaReplaysACompleteLogInsteadOfItsDamagedCheckpoint(int replicaCount, String damagedNameSuffix) {
        try (Scenario scenario = new Scenario(replicaCount, new TestProfile().setCheckpointMillis(600_000))) {
            SimulatedMachine forced = scenario.getLeader();
            List<SimulatedMachine> lost = scenario.listFollowers();
            Command.Buy storedPurchase = scenario.buySeat(forced, 0);
            scenario.storeCheckpoint();
            Command.Buy lastPurchase = scenario.buySeat(forced, 1);
            scenario.getMachines().forEach(SimulatedMachine::kill);
            lost.forEach(machine -> machine.getDisk().erase());
            forced.getDisk().listFiles().stream()
                    .filter(name -> name.endsWith(damagedNameSuffix))
                    .forEach(name -> forced.getDisk().flipBit(name, 200));
            forced.forceVoting();
            lost.subList(0, replicaCount / 2).forEach(SimulatedMachine::forceVoting);

            startAlone(scenario, forced);
            scenario.startAll();

            scenario.checkPurchased(storedPurchase);
            scenario.checkPurchased(lastPurchase);
            scenario.getMachines().forEach(SimulatedMachine::losePower);
            scenario.startAll();
            scenario.checkPurchased(storedPurchase);
        }
    }

    enum LogDamage {
        /** In the part of the last file that every start scans. */
        RECENT_ENTRY,
        /** In an older file, which only the replay reads. */
        OLD_ENTRY,
        LAST_HEADER,
        OLD_HEADER,
        MISSING_FILE;

        void inject(SimulatedMachine machine, Command.Buy purchase) {
            if (this == RECENT_ENTRY || this == OLD_ENTRY) {
                Corruption.flipBitIn(machine, "log", purchase.details());
                return;
            }
            String name = findLogFile(machine, purchase);
            for (int offset = 0; offset < FileSystem.BLOCK_BYTES; offset += FileSystem.SECTOR_BYTES) {
                machine.getDisk().flipBit(name, 8L * offset);
            }
            if (this == MISSING_FILE) {
                machine.getDisk().delete(name);
            }
        }

        boolean isInLastFile() {
            return this == RECENT_ENTRY || this == LAST_HEADER;
        }
    }

    @ParameterizedTest
    @EnumSource
    void damagedLogIsNotForcedAndItsMergeKeepsBothPurchases(LogDamage damage) {
        try (Scenario scenario = new Scenario(3, new TestProfile().setCheckpointMillis(600_000))) {
            SimulatedMachine lost = scenario.getLeader();
            SimulatedMachine lagging = scenario.listFollowers().getFirst();
            SimulatedMachine forced = scenario.listFollowers().getLast();
            scenario.storeCheckpoint();
            Command.Buy damagedPurchase = scenario.buySeat(lost, 0);
            appendEntries(scenario, !damage.isInLastFile());
            lagging.kill();
            scenario.buySeat(lost, 1);
            scenario.getMachines().forEach(SimulatedMachine::kill);
            lost.getDisk().erase();
            damage.inject(forced, damagedPurchase);
            startAlone(scenario, forced);

            assertThatThrownBy(forced::forceVoting).hasMessageContaining("cinnabar salvage");

            try (StoppedDirectories contents = new StoppedDirectories(List.of(forced.getDisk(), lagging.getDisk()))) {
                MergedLog log = new MergedLog(contents.getLogs(), List.of());
                for (long index = 1; index <= scenario.getLastIndex(); index++) {
                    assertThat(PayloadCodec.unpack(log.readEntry(index)))
                            .usingRecursiveComparison()
                            .isEqualTo(scenario.context.oracle().getEntry(index));
                }
            }
        }
    }

    private static void appendEntries(Scenario scenario, boolean fillsFile) {
        if (fillsFile) {
            scenario.startLoad();
            scenario.runMillis(3000);
            scenario.stopLoad();
        }
        scenario.runMillis(500);
    }

    /** Runs a start that gets no help from a peer, and must therefore discard nothing. */
    private static void startAlone(Scenario scenario, SimulatedMachine machine) {
        machine.start();
        scenario.runMillis(2000);
        machine.kill();
    }

    private static String findLogFile(SimulatedMachine machine, Command.Buy purchase) {
        return Corruption.findContent(machine, "log", purchase.details())
                .keySet()
                .iterator()
                .next();
    }

    @Test
    void divergedReplicaIsForcedOnlyWithoutItsCheckpoint() {
        try (Scenario scenario =
                new Scenario(3, new TestProfile().setCheckpointMillis(600_000).setRetentionKib(64))) {
            SimulatedMachine lost = scenario.getLeader();
            SimulatedMachine diverged = scenario.listFollowers().getFirst();
            scenario.discardLogPrefix();
            divergeUntilRepairStarts(scenario, diverged);
            scenario.getMachines().forEach(SimulatedMachine::kill);
            scenario.network.setBulkBlocked(false);
            lost.getDisk().erase();

            assertThatThrownBy(diverged::forceVoting).hasMessageContaining(CheckpointStore.MANIFEST_NAME);

            diverged.getDisk().delete(CheckpointStore.MANIFEST_NAME);
            diverged.forceVoting();
            scenario.startAll();
            scenario.checkProgress();
        }
    }

    @Test
    void blockImageOfAForcedDiskCompletesNoMajorityWhenItIsDeployedAgain() {
        try (Scenario scenario = new Scenario(3)) {
            SimulatedMachine forced = scenario.getLeader();
            SimulatedMachine lagging = scenario.listFollowers().getFirst();
            SimulatedMachine holder = scenario.listFollowers().getLast();
            waitUntilAllCommitsAreStored(scenario);
            scenario.getMachines().forEach(SimulatedMachine::kill);
            forced.getDisk().erase();
            holder.getDisk().erase();
            forced.forceVoting();
            MemoryFileSystem.Image image = forced.getDisk().copy();
            scenario.startAll();
            scenario.checkProgress();
            lagging.kill();
            Command.Buy purchase = scenario.buySeat(holder, 0);
            scenario.getMachines().forEach(SimulatedMachine::kill);

            forced.getDisk().restore(image, MemoryFileSystem.RestoreMode.ROLL_BACK_BLOCKS);
            forced.start();
            lagging.start();

            scenario.checkUnavailable(List.of(forced, lagging));
            holder.start();
            scenario.checkPurchased(purchase);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abandonedForcedDiskCompletesNoMajorityUntilItIsForcedAgain(boolean hasStarted) {
        try (Scenario scenario = new Scenario(3)) {
            SimulatedMachine forced = scenario.getLeader();
            SimulatedMachine lagging = scenario.listFollowers().getFirst();
            SimulatedMachine holder = scenario.listFollowers().getLast();
            waitUntilAllCommitsAreStored(scenario);
            scenario.getMachines().forEach(SimulatedMachine::kill);
            forced.getDisk().erase();
            holder.getDisk().erase();
            forced.forceVoting();
            if (hasStarted) {
                forced.start();
                holder.start();
                scenario.runMillis(2000);
                forced.kill();
                holder.kill();
            }
            MemoryFileSystem.Image abandoned = forced.getDisk().copy();
            forced.getDisk().erase();
            forced.forceVoting();
            scenario.startAll();
            scenario.checkProgress();
            // Only a witness exposes a force that never started, and it stores a counter at its own next interval.
            scenario.runMillis(2L * RaftSettings.DEFAULT.counterMillis());
            lagging.kill();
            Command.Buy purchase = scenario.buySeat(holder, 0);
            scenario.getMachines().forEach(SimulatedMachine::kill);

            forced.getDisk().restore(abandoned, MemoryFileSystem.RestoreMode.ROLL_BACK_BLOCKS);
            forced.start();
            lagging.start();
            scenario.checkUnavailable(List.of(forced, lagging));

            scenario.getMachines().forEach(SimulatedMachine::kill);
            lagging.getDisk().erase();
            forced.forceVoting();
            scenario.startAll();
            scenario.checkPurchased(purchase);
        }
    }

    @Test
    void repairedReplicaCanBeForced() {
        try (Scenario scenario = new Scenario(3, new TestProfile().setCheckpointMillis(600_000))) {
            SimulatedMachine repaired = scenario.listFollowers().getFirst();
            divergeUntilRepairStarts(scenario, repaired);
            scenario.network.setBulkBlocked(false);
            scenario.checkProgress();
            repaired.kill();

            assertThatCode(repaired::forceVoting).doesNotThrowAnyException();
        }
    }

    private static void divergeUntilRepairStarts(Scenario scenario, SimulatedMachine machine) {
        scenario.network.setBulkBlocked(true);
        Divergence.inject(scenario.cluster, machine);
        scenario.waitUntil(machine.getChecker()::mayBeDiverged);
        scenario.storeCheckpoint();
        scenario.waitUntil(() -> !machine.mayDiverge());
        scenario.runMillis(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {".details", CheckpointStore.MANIFEST_NAME, "log-"})
    void startWithoutAFileLosesNothingIfItIsPutBack(String namePart) {
        try (Scenario scenario =
                new Scenario(1, new TestProfile().setCheckpointMillis(600_000).setRetentionKib(64))) {
            SimulatedMachine machine = scenario.getLeader();
            scenario.discardLogPrefix();
            Command.Buy purchase = scenario.buySeat(machine, 0);
            machine.kill();
            // The oldest log file may be obsolete.
            Collection<String> candidates = namePart.equals("log-")
                    ? Corruption.findContent(machine, "log", purchase.details()).keySet()
                    : machine.getDisk().listFiles();
            String name = candidates.stream()
                    .filter(candidate -> candidate.contains(namePart))
                    .findFirst()
                    .orElseThrow();
            machine.getDisk().flipBit(name, 0); // Tells the checker of the fault.
            machine.getDisk().rename(name, "moved");

            machine.start();
            scenario.runMillis(2000);
            machine.kill();
            machine.getDisk().rename("moved", name);
            machine.getDisk().flipBit(name, 0);
            machine.forceVoting();
            machine.start();

            scenario.checkPurchased(purchase);
        }
    }

    /** Leaves the last committed entry time to reach every disk, so that any one disk holds the whole log. */
    private static void waitUntilAllCommitsAreStored(Scenario scenario) {
        long lastIndex;
        do {
            lastIndex = scenario.getLastIndex();
            scenario.runMillis(30);
        } while (scenario.getLastIndex() != lastIndex);
    }
}
