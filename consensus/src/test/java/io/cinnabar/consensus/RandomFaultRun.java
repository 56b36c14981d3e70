package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.admin.MembershipStatus.Phase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** One seeded run of a loaded {@link TestCluster} under random faults, followed by a check of progress. */
final class RandomFaultRun {
    private static final int FAULT_COUNT = 25;
    private static final int MAX_ID_BEFORE_CHANGE = 13;

    enum Profile {
        /** Any number of crashes, pauses and partitions, and a minority of empty, damaged or copied disks. */
        VISIBLE_DISK_FAULTS,
        /** Block-level rollbacks, which together with the stopped replicas never exceed a minority. */
        BLOCK_ROLLBACKS
    }

    private final Profile profile;
    private final boolean isSkipEnabled;
    private final boolean hasChanges;
    private final TestCluster cluster;
    private final SplittableRandom random;
    private final int minoritySize;
    private final List<List<TestDisk>> images = new ArrayList<>();
    /** The replicas that have lost data and are not confirmed yet. */
    private final List<TestReplica> unrepaired = new ArrayList<>();

    private final List<TestReplica> removed = new ArrayList<>();

    RandomFaultRun(Profile profile, boolean isSkipEnabled, long seed) {
        this(profile, isSkipEnabled, /* hasChanges= */ false, seed);
    }

    /** With {@code hasChanges}, the membership changes amid the faults, and any side may have only three voters. */
    RandomFaultRun(Profile profile, boolean isSkipEnabled, boolean hasChanges, long seed) {
        this.hasChanges = hasChanges;
        this.isSkipEnabled = isSkipEnabled;
        this.profile = profile;
        random = new SplittableRandom(seed);
        int replicaCount = List.of(hasChanges ? 3 : 1, 3, 3, 3, 5, 5, 5, 7).get(random.nextInt(8));
        minoritySize = hasChanges ? 1 : replicaCount / 2;
        cluster = new TestCluster(replicaCount, seed, RaftSettings.DEFAULT.withMemoryScale(200 << random.nextInt(8)));
        cluster.delayMillis = 1 + random.nextInt(10);
        cluster.jitterMillis = random.nextInt(20);
        cluster.duplicationRate = 0.05;
        if (profile == Profile.VISIBLE_DISK_FAULTS) {
            cluster.lossRate = 0.2 * random.nextDouble();
            cluster.longDelayRate = 0.05 * random.nextDouble();
        }
        cluster.replicas.forEach(this::configureReplica);
    }

    private void configureReplica(TestReplica replica) {
        replica.syncMillis = 1 + random.nextInt(20);
        replica.isSkipEnabled = isSkipEnabled;
        images.add(new ArrayList<>(List.of(replica.disk.createImage())));
    }

    /** Replaces any number of the voters, or cancels the change in progress. */
    private void requestChange() {
        TestReplica leader = cluster.getLeader();
        if (leader == null) {
            return;
        }
        Membership membership = leader.raft.getMembership();
        if (membership.getPhase() == Phase.LEARNING && random.nextInt(12) == 0) {
            leader.raft.requestVoters(membership.getCurrentVoters());
        } else if (membership.getPhase() == Phase.STABLE && cluster.replicas.size() < MAX_ID_BEFORE_CHANGE) {
            List<Integer> targetIds = new ArrayList<>(membership.getVoters().toList());
            Collections.shuffle(targetIds, random);
            int voterCount = List.of(3, 3, 5, 5, 7).get(random.nextInt(5));
            targetIds
                    .subList(Math.min(targetIds.size() - 1, random.nextInt(voterCount + 1)), targetIds.size())
                    .clear();
            while (targetIds.size() < voterCount) {
                TestReplica added = cluster.addReplica();
                configureReplica(added);
                targetIds.add(added.id);
            }
            leader.raft.requestVoters(ReplicaSet.copyOf(targetIds));
        }
    }

    TestCluster run() {
        for (int faultIndex = 0; faultIndex < FAULT_COUNT; faultIndex++) {
            if (isSkipEnabled) {
                cluster.gapCloseRate = random.nextBoolean() ? 0 : 0.005;
            }
            runLoad(1 + random.nextInt(random.nextBoolean() ? 60 : 1_200));
            unrepaired.removeIf(TestReplica::isConfirmed);
            TestReplica leader = cluster.getLeader();
            TestReplica target = leader != null && random.nextInt(3) == 0 ? leader : pickReplica();
            if (hasChanges && random.nextBoolean()) {
                requestChange();
            } else if (profile == Profile.VISIBLE_DISK_FAULTS) {
                injectVisibleFault(target);
            } else {
                injectRollbackOrCrash(target);
            }
        }
        if (hasChanges) {
            finishChange();
        } else if (isSkipEnabled && unrepaired.isEmpty()) {
            checkProgressOfAMajority();
        }
        checkProgress();
        return cluster;
    }

    private void runLoad(int durationMillis) {
        for (int elapsed = 0; elapsed < durationMillis; elapsed++) {
            TestReplica replica = pickReplica();
            if (replica.isRunning()) {
                switch (random.nextInt(40)) {
                    case 0, 1, 2, 3, 4, 5 -> cluster.propose(replica);
                    case 6, 7 -> replica.requestRead();
                    case 8 -> images.get(replica.id - 1).add(replica.disk.createImage());
                    case 9 -> writeCheckpoint(replica);
                    case 10 -> transferLeadershipToGap(replica);
                    default -> {}
                }
            }
            cluster.step();
            if (isSkipEnabled) {
                unrepaired.removeIf(TestReplica::isConfirmed);
                cluster.history.checkPrefixHolders(cluster.getOthers(unrepaired));
            }
        }
    }

    /** An election alone rarely chooses a replica with a gap. */
    private void transferLeadershipToGap(TestReplica replica) {
        TestReplica leader = cluster.getLeader();
        if (replica.raft.hasGap() && leader != null && random.nextInt(4) == 0) {
            leader.raft.transferLeadership(replica.id);
        }
    }

    /** A checkpoint may be ahead of the synced log and of the durable term. */
    private void writeCheckpoint(TestReplica replica) {
        if (replica.appliedIndex > replica.disk.checkpoint.index()
                && random.nextInt(10) == 0
                && !replica.raft.hasGap()) {
            replica.disk.checkpoint = TestDisk.toPoint(cluster.history.getEntry(replica.appliedIndex));
        }
    }

    private void injectVisibleFault(TestReplica target) {
        switch (random.nextInt(14)) {
            case 0 -> cluster.kill(target);
            case 1 -> target.losePower();
            case 2 -> cluster.restart(target);
            case 3 -> cluster.isolate(List.of(target, pickReplica()));
            case 4 -> cluster.block(target, pickReplica());
            case 5 -> target.isPaused = target.raft != null;
            case 6 -> cluster.replicas.forEach(cluster::restart);
            case 7 -> {
                if (target.isRunning()) {
                    target.raft.transferLeadership(pickReplica().id);
                }
            }
            case 8, 9, 10 -> {
                if (unrepaired.contains(target) || unrepaired.size() < minoritySize) {
                    replaceDisk(target, createFaultyDisk(target));
                }
            }
            default -> repairAll();
        }
    }

    private TestDisk createFaultyDisk(TestReplica target) {
        return switch (random.nextInt(3)) {
            case 0 -> new TestDisk();
            case 1 -> pickImage(target).createCopy();
            default -> {
                TestDisk disk = target.disk.createImage();
                disk.damageLog();
                yield disk;
            }
        };
    }

    private void injectRollbackOrCrash(TestReplica target) {
        long otherFaultCount = cluster.getOthers(List.of(target)).stream()
                .filter(replica -> replica.raft == null || unrepaired.contains(replica) || !replica.isConfirmed())
                .count();
        if (otherFaultCount >= minoritySize || random.nextInt(4) == 0) {
            repairAll();
        } else if (random.nextInt(3) == 0) {
            cluster.kill(target);
        } else {
            replaceDisk(target, pickImage(target).createImage());
        }
    }

    private void replaceDisk(TestReplica target, TestDisk disk) {
        unrepaired.remove(target);
        unrepaired.add(target);
        cluster.restart(target, disk);
    }

    private void repairAll() {
        cluster.heal();
        for (TestReplica replica : cluster.getOthers(removed)) {
            replica.isPaused = false;
            if (replica.raft == null) {
                cluster.restart(replica);
            }
        }
    }

    /** Until here removed replicas have kept running, as if no tombstone had reached them. */
    private void finishChange() {
        repairAll();
        endNetworkFaults();
        cluster.run(3_000);
        cluster.runUntil(() -> cluster.getLeader() != null
                && cluster.getLeader().raft.getMembership().getPhase() == Phase.STABLE);
        cluster.run(1_000);
        cluster.runUntil(() -> cluster.getLeader() != null
                && cluster.getLeader().raft.getMembership().getPhase() == Phase.STABLE);
        ReplicaSet voters = cluster.getLeader().raft.getMembership().getVoters();
        cluster.replicas.stream()
                .filter(replica -> !voters.contains(replica.id))
                .forEach(removed::add);
        removed.forEach(cluster::kill);
    }

    /** After a power loss, any majority must commit and close its gaps by itself. */
    private void checkProgressOfAMajority() {
        cluster.replicas.forEach(cluster::kill);
        endNetworkFaults();
        cluster.run(3_000);
        List<TestReplica> survivors = new ArrayList<>(cluster.replicas);
        Collections.shuffle(survivors, random);
        survivors.subList(0, minoritySize + 1).forEach(cluster::restart);
        cluster.waitUntilStable();
        cluster.run(1_000); // The entries of earlier terms may fill the new leader's window.
        cluster.commit(cluster.waitUntilStable());
    }

    private void endNetworkFaults() {
        cluster.heal();
        cluster.gapCloseRate = 0.05;
        cluster.lossRate = 0;
        cluster.longDelayRate = 0;
    }

    private void checkProgress() {
        repairAll();
        endNetworkFaults();
        cluster.run(3_000);
        long index = cluster.commit(cluster.waitUntilStable());
        cluster.runUntil(() -> cluster.getOthers(removed).stream().allMatch(replica -> replica.appliedIndex >= index));
        for (TestReplica replica : cluster.getOthers(removed)) {
            long readId = replica.requestRead();
            cluster.runUntil(() -> replica.getPendingReadCount() == 0);
            assertThat(replica.readResults.get(readId)).isGreaterThanOrEqualTo(index);
        }
    }

    private TestReplica pickReplica() {
        return cluster.replicas.get(random.nextInt(cluster.replicas.size()));
    }

    /** Prefers the latest image, whose counter the peers are least likely to have seen exceeded. */
    private TestDisk pickImage(TestReplica replica) {
        List<TestDisk> candidates = images.get(replica.id - 1);
        return random.nextBoolean() ? candidates.getLast() : candidates.get(random.nextInt(candidates.size()));
    }
}
