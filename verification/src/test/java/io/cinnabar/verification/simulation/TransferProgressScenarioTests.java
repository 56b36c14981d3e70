package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.verification.simulation.client.Attempt;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.ExecutorKind;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transfer holds no details on its sources, needs no space for dead ones, and keeps what it has received. */
class TransferProgressScenarioTests {
    private static final int KIB = 1024;
    private static final int SALE_COUNT = 100;

    private Scenario scenario;
    private SimulatedMachine subject;
    private DetailedSales sales;

    @AfterEach
    void closeScenario() {
        scenario.close();
    }

    @Test
    void sourcesCollectTheSnapshotsDetailsAndTheTransferEndsWithoutThem() {
        missSales();
        long snapshotBytes = sales.getLiveBytes();
        startSlowTransfer();
        DetailedSales.Sale cancelled = sales.listSales().getLast();
        sales.cancelSales(index -> index % 4 > 0);

        waitUntilSourcesDrop(cancelled);
        assertThat(isSubjectComplete()).isFalse();
        scenario.waitUntil(this::isSubjectComplete);

        assertThat(Scenario.hasReached(subject, "details_omitted")).isTrue();
        assertThat(subject.getChecker().getFailedTransferCount()).isZero();
        assertThat(getFetchedBytes()).isLessThan(2 * snapshotBytes / 3);
        checkDetailsAfterPowerLoss();
    }

    /** A repair suspends the log, and keeps the entries after its snapshot in a buffer of 512 KiB here. */
    @Test
    void repairReachesAStateWithoutOmittedDetailsBeyondItsPullBuffer() {
        scenario =
                new Scenario(3, new TestProfile().setRoute(RouteChoice.TRANSFER).setCheckpointMillis(500));
        subject = scenario.listFollowers().getFirst();
        sales = new DetailedSales(scenario, 12_000);
        scenario.storeCheckpoint();
        subject.kill();
        sales.buySeats(SALE_COUNT);
        DetailedSales.Sale cancelled = sales.listSales().getLast();
        subject.getDisk().flipBit(CheckpointStore.MANIFEST_NAME, 200);
        scenario.network.setBulkBytesPerSecond(24 * KIB);
        subject.start();
        scenario.waitUntil(() -> Scenario.hasReached(subject, "images_verified"));
        sales.buySeats(SALE_COUNT);
        sales.cancelSales(index -> index % 4 > 0);
        waitUntilSourcesDrop(cancelled);

        scenario.network.setBulkBytesPerSecond(Long.MAX_VALUE);
        scenario.waitUntil(this::isSubjectComplete);

        assertThat(subject.getChecker().getFailedTransferCount()).isZero();
        assertThat(Scenario.hasReached(subject, "details_omitted")).isTrue();
        checkDetailsAfterPowerLoss();
    }

    @Test
    void readOfDetailsThatTheSourcesDropRunsAgain() {
        missSales();
        startSlowTransfer();
        DetailedSales.Sale cancelled = sales.listSales().getLast();
        scenario.network.setBulkBlocked(true);
        Attempt read = sales.sendRead(subject, cancelled);
        scenario.waitUntil(() -> Scenario.hasReached(subject, "read_demanded_details"));
        sales.cancelSales(index -> index > 10);
        waitUntilSourcesDrop(cancelled);
        restoreBulkLinks();
        scenario.waitUntil(read::isAnswered);

        assertThat(read.hasResults()).isTrue();
        assertThat(read.decodeResult(0, cancelled.createQuery()).isAccepted()).isFalse();
        assertThat(subject.getChecker().getFailedTransferCount()).isZero();
        checkDetailsAfterPowerLoss();
    }

    @Test
    void transferContinuesWhileEachSourceRestarts() {
        missSales();
        startSlowTransfer();
        for (SimulatedMachine source : scenario.listOthers(List.of(subject))) {
            source.kill();
            scenario.runMillis(2000);
            source.start();
            scenario.runMillis(2000);
        }
        assertThat(isSubjectComplete()).isFalse();
        scenario.waitUntil(this::isSubjectComplete);

        assertThat(subject.getChecker().getFailedTransferCount()).isZero();
        checkDetailsAfterPowerLoss();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void savedDetailsSurviveAPowerLossOfAllAndAnElection(boolean isRepairing) {
        missSales();
        if (isRepairing) {
            subject.getDisk().flipBit(CheckpointStore.MANIFEST_NAME, 200);
        }
        scenario.network.setBulkBytesPerSecond(24 * KIB);
        subject.start();
        scenario.waitUntil(() -> getFetchedBytes() > sales.getLiveBytes() * 9 / 10);
        assertThat(isSubjectComplete()).isFalse();
        scenario.getMachines().forEach(SimulatedMachine::losePower);
        scenario.startAll();
        scenario.waitUntil(this::isSubjectComplete);

        assertThat(getFetchedBytes()).isBetween(1L, sales.getLiveBytes() / 2);
        checkDetailsAfterPowerLoss();
    }

    /** With {@code operationCount} 0 the process does not crash. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20, 40, 80, 160, 320})
    void deadDetailsAreCollectedAndTheLiveOnesAreNotFetched(int operationCount) {
        createScenario(8000);
        sales.buySeats(2 * SALE_COUNT);
        scenario.storeCheckpoint();
        subject.losePower();
        sales.cancelSales(index -> index % 2 > 0);
        sales.buySeats(SALE_COUNT);
        long checkpointBytes = countFileBytes("checkpoint.*");
        // The new details alone take half as much as the checkpoint.
        subject.getDisk().setCapacityBytes(checkpointBytes * 14 / 10);
        subject.start();
        scenario.waitUntil(() -> Scenario.hasReached(subject, "images_verified"));
        if (operationCount > 0) {
            subject.getDisk().crashAfter(operationCount);
            scenario.waitUntil(() -> !subject.isRunning());
            subject.losePower();
            subject.start();
        }
        scenario.waitUntil(this::isSubjectComplete);

        assertThat(subject.getChecker().getFailedTransferCount()).isZero();
        assertThat(getFetchedBytes()).isLessThan(sales.getLiveBytes() * 3 / 4);
        checkDetailsAfterPowerLoss();
    }

    @Test
    void receiverCollectsWhileItsCommitWaitsForEntriesOnAShortDisk() {
        // The details race with the entries, so any change of timing decides anew which seeds reach that state.
        for (long seed = 8; !tryReceiveDetailsBeforeEntries(seed); seed++) {
            assertThat(seed).as("the commit has begun with every seed").isLessThan(40);
            scenario.close();
        }

        subject.getDisk().setCapacityBytes(subject.getDisk().getUsedBytes() + 140 * KIB);
        scenario.waitUntil(this::isSubjectComplete);

        assertThat(subject.getChecker().getFailedTransferCount()).isZero();
        checkDetailsAfterPowerLoss();
    }

    /** Returns whether the subject has all details, and its commit has not begun. */
    private boolean tryReceiveDetailsBeforeEntries(long seed) {
        createScenario(12_000, createProfile().setRetentionKib(600).setCacheKib(64), seed);
        receiveMostDetails(/* capacityBytes= */ Long.MAX_VALUE);
        DetailedSales.Sale omitted = sales.listSales().getLast();
        sales.cancelSales(index -> index < 60);
        scenario.runMillis(200);
        subject.stall(ExecutorKind.LOG, 8 * EventQueue.SECOND);
        sales.buySeats(24);
        sales.cancelSales(index -> index < 40);
        waitUntilSourcesDrop(omitted);
        restoreBulkLinks();
        scenario.waitUntil(() -> Scenario.hasReached(subject, "details_received"));
        return !Scenario.hasReached(subject, "details_omitted");
    }

    /** The saved progress and the log fill the disk, so that neither a manifest nor the next skip can be stored. */
    @ParameterizedTest
    @ValueSource(ints = {1_720_000, 1_780_000})
    void savedProgressIsDeletedWhileASkipWaitsForItsSpace(int capacityBytes) {
        // The leader's tail must reach the other follower, whose bulk links are blocked too.
        createScenario(12_000, createProfile().setCacheKib(128), /* seed= */ 1);
        receiveMostDetails(capacityBytes);
        sales.cancelSales(index -> index % 4 > 0);
        sales.buySeats(75);
        sales.cancelSales(index -> index % 4 > 0);
        scenario.runMillis(3000);

        restoreBulkLinks();

        checkDetailsAfterPowerLoss();
    }

    /** The disk is not full, and the leader's tail reaches the log for minutes. */
    @Test
    void logAfterTheGapMakesRoomForATransferOnAnIdleCluster() {
        createScenario(12_000, createProfile().setCacheKib(768), /* seed= */ 1);
        sellDuringOutage();
        scenario.network.setBulkBlocked(true);
        subject.start();
        scenario.waitUntil(subject::hasGap);
        sales.buySeats(150);
        sales.cancelSales(index -> index >= SALE_COUNT);
        subject.getDisk().setCapacityBytes(subject.getDisk().getUsedBytes() + sales.getLiveBytes() / 2);

        restoreBulkLinks();

        checkDetailsAfterPowerLoss();
    }

    @Test
    void repeatedTransfersDoNotGrowTheChains() {
        scenario =
                new Scenario(3, new TestProfile().setRoute(RouteChoice.TRANSFER).setCheckpointMillis(600_000));
        subject = scenario.listFollowers().getFirst();
        scenario.startLoad();
        for (int round = 0; round < 16; round++) {
            subject.kill();
            scenario.runMillis(1000);
            subject.start();
            scenario.waitUntil(this::isSubjectComplete);
        }

        try (CheckpointStore store =
                        CheckpointStore.open(subject.getDisk().copySyncedData(), StoreSettings.TINY, _ -> {});
                Checkpoint checkpoint = store.acquire()) {
            assertThat(checkpoint.getImageBytes()).isPositive();
            assertThat(IntStream.range(0, Checkpoint.PARTITION_COUNT).mapToObj(checkpoint::getImage))
                    .allSatisfy(image -> assertThat(image.getChainBytes()).isLessThanOrEqualTo(3L * image.length()));
        }
        subject.losePower();
        subject.start();
        scenario.checkProgress();
    }

    @Test
    void statusEstimatesTheRemainingTime() {
        missSales();
        startSlowTransfer();
        scenario.runMillis(6000);

        RecoveryStatus.Remainder remainder = subject.getStatus().recovery().remainder();
        assertThat(remainder.missingBytes()).isPositive();

        scenario.runMillis(500 * remainder.seconds());
        assertThat(subject.getStatus().recovery().remainder().missingBytes())
                .isBetween(remainder.missingBytes() / 4, remainder.missingBytes() * 3 / 4);
        scenario.runMillis(1000 * remainder.seconds());
        assertThat(subject.getStatus().health().isComplete()).isTrue();
        assertThat(subject.getStatus().recovery().remainder()).isNull();
    }

    private static TestProfile createProfile() {
        return new TestProfile()
                .setRoute(RouteChoice.TRANSFER)
                .setCheckpointMillis(500)
                .setCheckpointLogKib(64)
                .setRetentionKib(256)
                .setMinFreeKib(64);
    }

    private void createScenario(int detailsBytes) {
        createScenario(detailsBytes, createProfile(), /* seed= */ 1);
    }

    private void createScenario(int detailsBytes, TestProfile profile, long seed) {
        scenario = new Scenario(3, profile, seed);
        subject = scenario.listFollowers().getFirst();
        sales = new DetailedSales(scenario, detailsBytes);
    }

    private void missSales() {
        createScenario(12_000);
        sellDuringOutage();
    }

    private void sellDuringOutage() {
        scenario.storeCheckpoint();
        subject.kill();
        sales.buySeats(SALE_COUNT);
    }

    /** Blocks the bulk links once a transfer has 70% of the details. */
    private void receiveMostDetails(long capacityBytes) {
        sellDuringOutage();
        subject.getDisk().setCapacityBytes(capacityBytes);
        scenario.network.setBulkBytesPerSecond(48 * KIB);
        subject.start();
        scenario.waitUntil(subject::isServing);
        scenario.waitUntil(() -> getFetchedBytes() > sales.getLiveBytes() * 7 / 10);
        scenario.network.setBulkBlocked(true);
    }

    private void restoreBulkLinks() {
        scenario.network.setBulkBytesPerSecond(Long.MAX_VALUE);
        scenario.network.setBulkBlocked(false);
        scenario.listOthers(List.of(subject))
                .forEach(source -> scenario.network.resetConnection(source.getId(), subject.getId()));
    }

    private void startSlowTransfer() {
        scenario.network.setBulkBytesPerSecond(24 * KIB);
        subject.start();
        scenario.waitUntil(subject::isServing);
    }

    private void waitUntilSourcesDrop(DetailedSales.Sale sale) {
        for (SimulatedMachine source : scenario.listOthers(List.of(subject))) {
            for (int millis = 0;
                    !Corruption.findContent(source, "checkpoint", sale.details())
                            .isEmpty();
                    millis += 100) {
                assertThat(millis).isLessThan(20_000);
                scenario.runMillis(100);
            }
        }
    }

    private long countFileBytes(String namePattern) {
        return subject.getDisk().copy().files().entrySet().stream()
                .filter(file -> file.getKey().matches(namePattern))
                .mapToLong(file -> file.getValue().content().length)
                .sum();
    }

    private boolean isSubjectComplete() {
        return Scenario.hasReached(subject, "complete");
    }

    private long getFetchedBytes() {
        return subject.getStatus().recovery().changedBytes();
    }

    private void checkDetailsAfterPowerLoss() {
        scenario.waitUntil(this::isSubjectComplete);
        scenario.network.setBulkBytesPerSecond(Long.MAX_VALUE);
        sales.checkDetails(subject);
        subject.losePower();
        subject.start();
        sales.checkDetails(subject);
    }
}
