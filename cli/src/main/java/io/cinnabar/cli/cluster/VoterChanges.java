package io.cinnabar.cli.cluster;

import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.admin.MembershipStatus.Phase;
import io.cinnabar.server.config.ClusterFile;
import io.cinnabar.server.config.ClusterLock;
import io.cinnabar.server.config.VoterDirectories;
import io.cinnabar.server.config.VoterDirectories.NewVoter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Changes the voters of a running cluster, and its directory. Each method may be repeated after an interruption. */
final class VoterChanges {
    private final Path directory;
    private final ClusterAdministrator administrator;

    VoterChanges(Path directory, ClusterAdministrator administrator) {
        this.directory = directory;
        this.administrator = administrator;
    }

    /**
     * Begins a change that ends once the new replicas have started and are complete.
     *
     * @param siteNames one for each address, or none
     * @param replacedIds the voters that the same change removes
     */
    List<NewVoter> addVoters(List<ReplicaAddress> addresses, List<String> siteNames, ReplicaSet replacedIds)
            throws IOException {
        if (!siteNames.isEmpty() && siteNames.size() != addresses.size()) {
            throw new IllegalArgumentException(
                    "expected one site for each of %d addresses, but sites=%s".formatted(addresses.size(), siteNames));
        }
        List<NewVoter> voters = new ArrayList<>();
        ClusterLock.runLocked(directory, () -> {
            Membership membership = readMembership();
            VoterDirectories.forgetVoters(directory, membership.getRemovedIds());
            requireVoters(membership, replacedIds);
            ReplicaSet newIds = chooseIds(membership, addresses.size());
            for (int rank = 0; rank < addresses.size(); rank++) {
                voters.add(new NewVoter(
                        newIds.getId(rank),
                        addresses.get(rank),
                        siteNames.isEmpty() ? "" : siteNames.get(rank).strip()));
            }
            ReplicaSet targetVoters =
                    membership.getCurrentVoters().subtract(replacedIds).union(newIds);
            if (!isRepetition(membership, targetVoters, voters)) {
                requireNoChange(membership);
                membership.requestVoters(membership.getTerm(), targetVoters);
                VoterDirectories.validateVoters(directory, voters);
                requestVoters(membership, targetVoters);
            }
            VoterDirectories.createDirectories(directory, voters);
        });
        return voters;
    }

    /** A repeated command gets the ids of the change that it has begun. */
    private ReplicaSet chooseIds(Membership membership, int count) throws IOException {
        ReplicaSet learnerIds = membership.getTargetVoters().subtract(membership.getCurrentVoters());
        if (learnerIds.size() == count) {
            return learnerIds;
        }
        int lastId = Math.max(
                membership.getHighestId(),
                ClusterFile.read(directory).getReplicaIds().getHighestId());
        if (lastId + count > ReplicaSet.MAX_ID) {
            throw new IllegalArgumentException(
                    "the cluster has used %d of its %d replica ids; `cinnabar replace` moves a replica without a new one"
                            .formatted(lastId, ReplicaSet.MAX_ID));
        }
        return ReplicaSet.of(IntStream.rangeClosed(lastId + 1, lastId + count).toArray());
    }

    private boolean isRepetition(Membership membership, ReplicaSet targetVoters, List<NewVoter> voters)
            throws IOException {
        ClusterConfiguration cluster = ClusterFile.read(directory);
        return membership.getPhase() == Phase.LEARNING
                && membership.getTargetVoters().equals(targetVoters)
                && voters.stream()
                        .allMatch(voter -> cluster.addressesById()
                                .getOrDefault(voter.replicaId(), voter.address())
                                .equals(voter.address()));
    }

    /** Removes the voters, or waits for the change that does. Returns the remaining ones. */
    ReplicaSet removeVoters(ReplicaSet replicaIds) throws IOException {
        Membership membership = readMembership();
        ReplicaSet stayingIds = replicaIds.filter(membership.getTargetVoters()::contains);
        requireVoters(
                membership,
                replicaIds
                        .subtract(membership.getRemovedIds())
                        .filter(id -> !membership.getMembers().contains(id)));
        if (!stayingIds.isEmpty()) {
            requireNoChange(membership);
            ReplicaSet targetVoters = membership.getVoters().subtract(stayingIds);
            membership.requestVoters(membership.getTerm(), targetVoters);
            requestVoters(membership, targetVoters);
        }
        Membership settled = waitForEnd();
        if (!replicaIds.subtract(settled.getRemovedIds()).isEmpty()) {
            throw new IllegalStateException(
                    "the change was cancelled, and the cluster has voters=" + settled.getVoters());
        }
        return settled.getVoters();
    }

    /** Removes the replicas that a change would add, unless they vote already. Returns the voters. */
    ReplicaSet cancelChange() throws IOException {
        Membership membership = readMembership();
        if (membership.getPhase() != Phase.LEARNING) {
            throw new IllegalStateException(
                    membership.getPhase() == Phase.STABLE
                            ? "no change is in progress"
                            : "the change to voters=%s can no longer be cancelled"
                                    .formatted(membership.getTargetVoters()));
        }
        requestVoters(membership, membership.getCurrentVoters());
        return waitForEnd().getVoters();
    }

    private Membership waitForEnd() throws IOException {
        Membership settled = Membership.fromStatus(callBlocking(administrator::waitForStableMembership));
        ClusterLock.runLocked(directory, () -> VoterDirectories.forgetVoters(directory, settled.getRemovedIds()));
        return settled;
    }

    private static void requireVoters(Membership membership, ReplicaSet replicaIds) {
        if (!replicaIds.subtract(membership.getCurrentVoters()).isEmpty()) {
            throw new IllegalArgumentException("replicaIds=%s are not among voters=%s"
                    .formatted(replicaIds.subtract(membership.getCurrentVoters()), membership.getCurrentVoters()));
        }
    }

    private static void requireNoChange(Membership membership) {
        if (membership.getPhase() != Phase.STABLE) {
            throw new IllegalStateException(
                    "a change to voters=%s is in progress; wait for it with `cinnabar status --wait`, or run `cinnabar member cancel`"
                            .formatted(membership.getTargetVoters()));
        }
    }

    private Membership readMembership() throws IOException {
        return Membership.fromStatus(callBlocking(administrator::readMembership));
    }

    private void requestVoters(Membership membership, ReplicaSet targetVoters) throws IOException {
        callBlocking(() -> administrator.requestVoters(membership.getChangeCount(), targetVoters.toList()));
    }

    private interface BlockingCall<T> {
        T call() throws InterruptedException;
    }

    private static <T> T callBlocking(BlockingCall<T> call) throws IOException {
        try {
            return call.call();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while waiting for the cluster", e);
        }
    }
}
