package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.verification.simulation.client.Workload;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Checkpoints that only the test requests. */
final class CheckpointScenarioTests {
    private final Scenario scenario = new Scenario(3, new TestProfile().setCheckpointMillis(60_000));
    private final SimulatedMachine subject = scenario.listFollowers().getFirst();
    private final MemoryFileSystem disk = subject.getDisk();

    @AfterEach
    void closeScenario() {
        scenario.close();
    }

    @Test
    void checkpointThatFreesMoreLogThanItWritesUsesTheReserveOfTheLog() {
        while (disk.getUsedBytes() < 100_000) {
            scenario.execute(subject, Workload.createLoadCommand(Scenario.DEPARTURE));
        }
        // The reserve is two files.
        long freeBytes = 2L * StoreSettings.TINY.fileBytes() - 1;
        long startIndex = scenario.getLastIndex();
        for (int millis = 0; millis < 2000; millis++) {
            disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
            scenario.runMillis(1);
            if (millis == 1000) {
                scenario.getLeader().administer(AdminRequest.CHECKPOINT);
            }
        }
        assertThat(subject.getStatus().checkpointIndex()).isGreaterThan(startIndex);
    }

    @Test
    void damageThatLoadingFindsIsStillKnownAfterAPowerLoss() {
        Command.Buy purchase = scenario.buySeat(subject, 0);
        scenario.storeCheckpoint();
        subject.kill();
        disk.listFiles().stream().filter(name -> name.endsWith(".lines")).forEach(name -> disk.flipBit(name, 200));
        scenario.network.setBulkBlocked(true);
        subject.start();
        scenario.waitUntil(() -> subject.getStatus().repairCount() > 0);
        scenario.runMillis(500);

        subject.losePower();
        subject.start();
        for (int millis = 0; millis < 3000; millis++) {
            assertThat(subject.getStatus().isVoting()).isFalse();
            assertThat(subject.isServing()).isFalse();
            scenario.runMillis(1);
        }
        scenario.network.setBulkBlocked(false);
        scenario.checkPurchased(purchase);
    }
}
