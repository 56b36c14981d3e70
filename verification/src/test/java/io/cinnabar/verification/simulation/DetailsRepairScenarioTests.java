package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.verification.simulation.client.Attempt;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Damaged details are replaced record by record, while their replica votes and serves. */
class DetailsRepairScenarioTests {
    private final Scenario scenario =
            new Scenario(3, new TestProfile().setRoute(RouteChoice.TRANSFER).setCheckpointMillis(600_000));
    private final DetailedSales sales = new DetailedSales(scenario, 200);
    private final SimulatedMachine damaged = scenario.listFollowers().getFirst();
    private final SimulatedMachine other = scenario.listFollowers().getLast();

    @AfterEach
    void closeScenario() {
        scenario.close();
    }

    @Test
    void repairNeitherWaitsForAPeerInACrashLoopNorInterruptsServing() {
        storeSales(20);
        DetailedSales.Sale sale = sales.listSales().getFirst();
        crashInTransfer();
        // In an adopted log file, the same bit also damages the log.
        boolean isInLogFile = Corruption.findContent(damaged, "checkpoint", sale.details()).keySet().stream()
                .anyMatch(damaged.getDisk()::isShared);
        damageDetails(damaged, sale);
        crashInTransfer();
        scenario.runMillis(200);

        assertThat(damaged.getStatus().repairCount()).isPositive();
        assertThat(damaged.getStatus().isFullMember()).isTrue();
        assertThat(damaged.getStatus().recovery().route()).isEqualTo("none");
        sales.checkDetails(damaged);
        scenario.runMillis(2000); // The log's scrub has made a pass.
        assertThat(damaged.getStatus().repairCount()).isEqualTo(isInLogFile ? 2 : 1);
    }

    @Test
    void transferTakesEachRecordFromTheSourceWhereItIsIntact() {
        storeSales(400);
        other.kill();
        other.getDisk().erase();
        List<SimulatedMachine> sources = scenario.listOthers(List.of(other));
        for (int index = 0; index < 400; index++) {
            Corruption.flipBitIn(
                    sources.get(index % 2),
                    "checkpoint",
                    sales.listSales().get(index).details());
        }
        other.start();
        scenario.runMillis(3000);

        assertThat(other.getStatus().isFullMember()).isTrue();
        scenario.runMillis(10_000); // The scrubbers find the records that no request has read.
        scenario.waitUntil(this::areAllComplete);
        scenario.getMachines().forEach(sales::checkDetails);
    }

    @Test
    void allReplicasRestartWithDamagedDetailsAndSell() {
        storeSales(20);
        scenario.network.setBulkBlocked(true);
        scenario.getMachines()
                .forEach(machine -> damageDetails(machine, sales.listSales().get(machine.getId())));
        scenario.getMachines().forEach(SimulatedMachine::losePower);
        scenario.startAll();
        sales.buySeats(1);

        assertThat(scenario.getMachines())
                .noneMatch(machine -> machine.getStatus().health().isComplete());
        scenario.network.setBulkBlocked(false);
        scenario.waitUntil(this::areAllComplete);
        scenario.getMachines().forEach(sales::checkDetails);
        assertThat(damaged.getDisk().listFiles()).noneMatch(name -> name.endsWith(".damaged"));
    }

    @Test
    void replicaThatStartsWithoutItsFilesOfDetailsFormsAMajority() {
        storeSales(100);
        other.kill();
        damaged.kill();
        damaged.getDisk().listFiles().stream()
                .filter(CheckpointStore::isDetailsFile)
                .forEach(name -> {
                    damaged.getDisk().flipBit(name, 0); // Tells the checker of the data fault.
                    damaged.getDisk().delete(name);
                });
        scenario.network.setBulkBlocked(true);
        damaged.start();
        sales.buySeats(1);

        assertThat(damaged.getStatus().health().isComplete()).isFalse();
        scenario.network.setBulkBlocked(false);
        scenario.waitUntil(() -> damaged.getStatus().isFullMember());
        damaged.losePower();
        damaged.start();
        sales.checkDetails(damaged);
        assertThat(damaged.getStatus().repairCount()).isZero();
    }

    @Test
    void detailsThatThePeersHaveDroppedAreRepairedByALaterCheckpoint() {
        DetailedSales largeSales = new DetailedSales(scenario, 6000);
        largeSales.buySeats(20);
        scenario.storeCheckpoint();
        DetailedSales.Sale sale = largeSales.listSales().getFirst();
        long checkpointIndex = damaged.getStatus().checkpointIndex();
        largeSales.cancelSales(index -> index < 19);
        // Only the peers store this checkpoint, and collect after it.
        damaged.getDisk().failNextSync("checkpoint");
        scenario.getLeader().administer(AdminRequest.CHECKPOINT);
        scenario.runMillis(3000);
        assertThat(Corruption.findContent(other, "checkpoint", sale.details())).isEmpty();
        assertThat(damaged.getStatus().checkpointIndex()).isEqualTo(checkpointIndex);
        Corruption.flipBitIn(damaged, "checkpoint", sale.details());
        scenario.waitUntil(() -> damaged.getStatus().repairCount() > 0 && areAllComplete());

        assertThat(damaged.getStatus().checkpointIndex()).isGreaterThan(checkpointIndex);
        largeSales.checkDetails(damaged);
    }

    @Test
    void recordThatIsDamagedEverywhereStopsMatteringOnceItIsCancelled() {
        storeSales(20);
        scenario.network.setBulkBlocked(true);
        scenario.getMachines()
                .forEach(machine -> damageDetails(machine, sales.listSales().getFirst()));
        scenario.network.setBulkBlocked(false);
        scenario.runMillis(30_000);
        assertThat(scenario.getMachines())
                .allMatch(machine ->
                        machine.isServing() && !machine.getStatus().health().isComplete());

        sales.cancelSales(index -> index == 0);
        scenario.storeCheckpoint();
        scenario.waitUntil(this::areAllComplete);
        scenario.getMachines().forEach(sales::checkDetails);
    }

    private void storeSales(int saleCount) {
        sales.buySeats(saleCount);
        scenario.storeCheckpoint();
    }

    private void damageDetails(SimulatedMachine machine, DetailedSales.Sale sale) {
        Corruption.flipBitIn(machine, "checkpoint", sale.details());
        Attempt read = sales.sendRead(machine, sale);
        scenario.waitUntil(read::isAnswered);
        assertThat(read.hasResults()).isFalse();
    }

    private void crashInTransfer() {
        other.kill();
        other.getDisk().erase();
        other.start();
        scenario.waitUntil(() -> Scenario.hasReached(other, "snapshot_leased"));
        other.kill();
    }

    private boolean areAllComplete() {
        return scenario.getMachines().stream()
                .allMatch(machine -> machine.getStatus().isFullMember());
    }
}
