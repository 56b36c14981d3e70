package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.backup.StoppedDirectories;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.MembershipStatus.Phase;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.wire.Lineage;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.MemoryFileSystem.Image;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import io.cinnabar.storage.file.ReadOnlyFileSystem;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulatedReader;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A disk of an abandoned history returns. Two simulations with one seed are equal until the test treats them differently,
 * so they yield the two sides of a fork, each with its own oracle.
 */
class ForkScenarioTests {
    private static final int SEED_COUNT = Integer.getInteger("cinnabar.forkSeedCount", 12);

    private final TestProfile profile = new TestProfile().setRetentionKib(256).setCheckpointMillis(1000);

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void minorityOnAbandonedDisksChangesNoAnswer(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int replicaCount = random.nextBoolean() ? 3 : 5;
        Supplier<Scenario> factory = () -> new Scenario(replicaCount, profile, seed);
        List<Image> images = recordAbandonedDisks(factory, abandoned -> extendHistory(abandoned, random));
        try (Scenario scenario = factory.get()) {
            forkHistory(scenario, /* delayMillis= */ 10_000);
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            extendHistory(scenario, random);
            scenario.startLoad();

            int firstIndex = random.nextInt(replicaCount);
            for (int count = 1 + random.nextInt(replicaCount / 2); count > 0; count--) {
                int index = (firstIndex + count) % replicaCount;
                SimulatedMachine machine = scenario.getMachines().get(index);
                machine.kill();
                machine.restoreAbandonedDisk(
                        images.get(index), RestoreMode.values()[random.nextInt(RestoreMode.values().length)]);
            }
            for (int crashCount = random.nextInt(5); crashCount > 0; crashCount--) {
                scenario.startAll();
                scenario.runMillis(random.nextInt(1500));
                scenario.getMachines().stream()
                        .filter(_ -> random.nextBoolean())
                        .forEach(SimulatedMachine::losePower);
            }
            scenario.startAll();

            scenario.waitUntil(() -> scenario.getMachines().stream().noneMatch(SimulatedMachine::hasAbandonedDisk));
            scenario.stopLoad();
            scenario.checkPurchased(purchase);
        }
    }

    @Test
    void powerLossAtTheFirstReplyOfANewHistoryLosesNothingToALongerOne() {
        Supplier<Scenario> factory = () -> new Scenario(3, profile);
        List<Image> images = recordAbandonedDisks(factory, abandoned -> abandoned.runMillis(10_000));
        try (Scenario scenario = factory.get()) {
            scenario.getMachines().forEach(SimulatedMachine::kill);
            scenario.runMillis(11_000);
            scenario.startAll();
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            SimulatedMachine restored = scenario.getLeader();
            scenario.getMachines().forEach(SimulatedMachine::losePower);

            restored.restoreAbandonedDisk(images.get(restored.getId() - 1), RestoreMode.ROLL_BACK_BLOCKS);
            scenario.startAll();

            scenario.waitUntil(() -> !restored.hasAbandonedDisk());
            scenario.checkPurchased(purchase);
        }
    }

    @Test
    void forkWithoutAMajorityDiscardsNothingAndIsReported() {
        Supplier<Scenario> factory = () -> new Scenario(3, profile);
        List<Image> images = recordAbandonedDisks(factory, abandoned -> abandoned.runMillis(10_000));
        try (Scenario scenario = factory.get()) {
            forkHistory(scenario, /* delayMillis= */ 11_000);
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            scenario.runMillis(500);
            scenario.getMachines().forEach(SimulatedMachine::kill);
            SimulatedMachine intact = scenario.getMachines().getFirst();
            SimulatedMachine restored = scenario.getMachines().getLast();
            restored.restoreAbandonedDisk(images.getLast(), RestoreMode.ROLL_BACK_BLOCKS);
            intact.start();
            restored.start();

            scenario.checkUnavailable(List.of(intact, restored));

            assertThat(restored.hasAbandonedDisk()).isTrue();
            assertThat(intact.getStatus().health().warnings()).anyMatch(text -> text.contains("replicaIds=[3]"));
            scenario.startAll();
            scenario.waitUntil(() -> !restored.hasAbandonedDisk());
            scenario.checkPurchased(purchase);
        }
    }

    @Test
    void majorityOnAbandonedImagesElectsNoLeaderBesideAReplicaOfTheLaterHistory() {
        Supplier<Scenario> factory = () -> new Scenario(3, profile);
        List<Image> images = recordAbandonedDisks(factory, abandoned -> abandoned.runMillis(1000));
        try (Scenario scenario = factory.get()) {
            forkHistory(scenario, /* delayMillis= */ 5000);
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            SimulatedMachine intact = scenario.getLeader();
            List<SimulatedMachine> restored = scenario.listFollowers();
            for (SimulatedMachine machine : restored) {
                machine.kill();
                machine.restoreAbandonedDisk(images.get(machine.getId() - 1), RestoreMode.ROLL_BACK_BLOCKS);
            }

            scenario.startAll();

            scenario.checkUnavailable(scenario.getMachines());
            assertThat(intact.getStartCount()).isEqualTo(2);
            scenario.getMachines().forEach(SimulatedMachine::kill);
            restored.forEach(machine -> machine.getDisk().erase());
            restored.getFirst().forceVoting();
            scenario.startAll();
            scenario.checkPurchased(purchase);
        }
    }

    @Test
    void intactReplicaThatMissedMoreTermsThanALineageHoldsCompletesAMajority() {
        try (Scenario scenario = new Scenario(3, new TestProfile())) {
            SimulatedMachine absent = scenario.listFollowers().getFirst();
            scenario.runMillis(500);
            absent.kill();
            for (int count = 0; count < Lineage.MAX_TERM_COUNT + 10; count++) {
                SimulatedMachine leader = scenario.getLeader();
                SimulatedMachine successor =
                        scenario.listOthers(List.of(absent, leader)).getFirst();
                leader.administer(new AdminRequest(AdminRequest.Action.TRANSFER_LEADERSHIP, successor.getId()));
                scenario.waitUntil(() -> successor.equals(scenario.cluster.findLeader()));
                scenario.execute(successor, scenario.createPurchase(0));
            }

            scenario.getLeader().kill();
            absent.start();

            scenario.checkProgress();
        }
    }

    /** An empty replica is a prefix of both histories, so it could relay the membership of one to the other. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void votersThatTheAbandonedHistoryAddedRemoveNoVoter(boolean hasEmptyDisk) {
        checkAddedVoter(hasEmptyDisk, /* restartsEmptyDisk= */ false);
    }

    @Test
    @ExpectedToFail(
            value = "its disk is no longer empty, and has the abandoned membership",
            withExceptions = AssertionError.class)
    void emptyReplicaThatHasMetAnAbandonedVoterRejoinsAfterARestart() {
        checkAddedVoter(/* hasEmptyDisk= */ true, /* restartsEmptyDisk= */ true);
    }

    private void checkAddedVoter(boolean hasEmptyDisk, boolean restartsEmptyDisk) {
        Supplier<Scenario> factory = () -> new Scenario(3, profile);
        List<Image> images = recordAbandonedDisks(factory, abandoned -> {
            SimulatedMachine added = addMachine(abandoned);
            added.start();
            abandoned.runMillis(1000);
            abandoned.getLeader().administer(AdminRequest.createVoterChange(0, List.of(2, 3, added.getId())));
            abandoned.waitUntil(() -> added.getMembership().getChangeCount() == 1
                    && added.getMembership().getPhase() == Phase.STABLE);
            abandoned.runMillis(1000);
        });
        try (Scenario scenario = factory.get()) {
            forkHistory(scenario, /* delayMillis= */ 100);
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            scenario.runMillis(500);
            List<SimulatedMachine> voters = List.copyOf(scenario.getMachines());
            SimulatedMachine added = addMachine(scenario);
            added.restoreAbandonedDisk(images.getLast(), RestoreMode.ROLL_BACK_BLOCKS);
            if (hasEmptyDisk) {
                SimulatedMachine erased = voters.getLast();
                erased.kill();
                erased.restoreAbandonedDisk(new MemoryFileSystem(1).copy(), RestoreMode.REPLACE_DIRECTORY);
                scenario.network.isolate(List.of(erased, added));
                scenario.startAll();
                scenario.runMillis(3000);
                assertThat(erased.getMembership()).isEqualTo(added.getMembership());
                if (restartsEmptyDisk) {
                    erased.kill();
                }
                scenario.network.heal();
            }

            scenario.startAll();
            scenario.waitUntil(
                    () -> added.getStartCount() > 1 && added.getMembership().isInitial());

            scenario.cluster.retireMachine(added);
            scenario.checkPurchased(purchase);
            assertThat(voters)
                    .allMatch(
                            voter -> voter.isRunning() && voter.getMembership().isInitial());
        }
    }

    /** Version 7 has no term ids, so only the log times expose the fork. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 6000})
    void clusterOfVersion7RefusesAHistoryWithEarlierLogTimes(int durationMillis) {
        Supplier<Scenario> factory = () -> Scenario.createWithOldRelease(3, profile);
        List<Image> images = recordAbandonedDisks(factory, abandoned -> abandoned.runMillis(durationMillis));
        try (Scenario scenario = factory.get()) {
            forkHistory(scenario, /* delayMillis= */ 9000);
            Command.Buy purchase = scenario.buySeat(scenario.getLeader(), 0);
            scenario.runMillis(3000);
            SimulatedMachine restored = scenario.getMachines().getLast();
            restored.kill();

            restored.restoreAbandonedDisk(images.getLast(), RestoreMode.REPLACE_DIRECTORY);
            restored.start();

            scenario.waitUntil(() -> !restored.hasAbandonedDisk());
            scenario.checkPurchased(purchase);
        }
    }

    @ParameterizedTest
    @CsvSource({"500, 5000", "5000, 500"})
    void salvageRefusesBothSidesOfAFork(int abandonedMillis, int laterMillis) {
        Supplier<Scenario> factory = () -> new Scenario(3, profile);
        List<Image> images = recordAbandonedDisks(factory, abandoned -> abandoned.runMillis(abandonedMillis));
        try (Scenario scenario = factory.get()) {
            forkHistory(scenario, /* delayMillis= */ 100);
            scenario.runMillis(laterMillis);
            scenario.getMachines().forEach(SimulatedMachine::kill);
            List<MemoryFileSystem> disks = scenario.getMachines().stream()
                    .map(SimulatedMachine::getDisk)
                    .toList();
            List<ReadOnlyFileSystem> views =
                    disks.stream().map(ReadOnlyFileSystem::new).toList();
            new StoppedDirectories(views).close();

            disks.getLast().restore(images.getLast(), RestoreMode.REPLACE_DIRECTORY);

            assertThatThrownBy(() -> new StoppedDirectories(disks))
                    .hasMessageContainingAll("different histories", "replica-1", "replica-3");
        }
    }

    @Test
    void directoryWithFilesOfBothHistoriesIsNotForcedAndStartsEmpty() {
        Supplier<Scenario> factory = () -> new Scenario(3, profile);
        List<Image> images = recordAbandonedDisks(factory, abandoned -> abandoned.runMillis(500));
        try (Scenario scenario = factory.get()) {
            forkHistory(scenario, /* delayMillis= */ 100);
            scenario.runMillis(3000);
            SimulatedMachine restored = scenario.getMachines().getLast();
            restored.kill();

            restored.restoreAbandonedDisk(images.getLast(), RestoreMode.OVERWRITE_IN_PLACE);

            assertThatThrownBy(restored::forceVoting).hasMessageContaining("abandoned history");
            restored.start();
            assertThat(restored.getStatus().commitIndex()).isZero();
            scenario.checkProgress();
        }
    }

    @Test
    void readerThatIsAheadOfTheRolledBackVotersStops() {
        Supplier<Scenario> factory = () -> Scenario.createWithReaderSupport(3, profile);
        Image image;
        try (Scenario abandoned = factory.get()) {
            forkHistory(abandoned, /* delayMillis= */ 0);
            SimulatedReader reader = abandoned.cluster.addReader(profile.build());
            reader.start();
            abandoned.waitUntil(reader::isServing);
            abandoned.runMillis(500);
            reader.kill();
            image = reader.getDisk().copy();
        }
        try (Scenario scenario = factory.get()) {
            forkHistory(scenario, /* delayMillis= */ 100);
            SimulatedReader reader = scenario.cluster.addReader(profile.build());
            reader.getDisk().restore(image, RestoreMode.ROLL_BACK_BLOCKS);

            reader.start();

            scenario.waitUntil(reader::hasSeenForcedVote);
            reader.start();
            scenario.waitUntil(reader::isServing);
        }
    }

    /** Returns the disks, by replica id minus 1, of a history that has forked and then run {@code extension}. */
    private static List<Image> recordAbandonedDisks(Supplier<Scenario> factory, Consumer<Scenario> extension) {
        try (Scenario abandoned = factory.get()) {
            forkHistory(abandoned, /* delayMillis= */ 0);
            abandoned.buySeat(abandoned.getLeader(), 0);
            extension.accept(abandoned);
            abandoned.getMachines().forEach(SimulatedMachine::kill);
            return abandoned.getMachines().stream()
                    .map(machine -> machine.getDisk().copy())
                    .toList();
        }
    }

    /** Restarts all replicas. Each {@code delayMillis} yields another history, with the same terms. */
    private static void forkHistory(Scenario scenario, int delayMillis) {
        scenario.getMachines().forEach(SimulatedMachine::kill);
        scenario.runMillis(delayMillis);
        scenario.context.random().nextBytes(new byte[Long.BYTES * delayMillis]);
        scenario.startAll();
        scenario.checkProgress();
    }

    private static void extendHistory(Scenario scenario, SplittableRandom random) {
        scenario.startLoad();
        for (int electionCount = random.nextInt(3); electionCount > 0; electionCount--) {
            scenario.runMillis(random.nextInt(500));
            scenario.getLeader().kill();
            scenario.startAll();
        }
        scenario.runMillis(random.nextInt(2000));
        scenario.stopLoad();
        scenario.checkProgress();
    }

    private SimulatedMachine addMachine(Scenario scenario) {
        return scenario.cluster.addMachine(profile.build());
    }
}
