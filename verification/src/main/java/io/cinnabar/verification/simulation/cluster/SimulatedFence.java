package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.cluster.ClaimKind;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.wire.ConnectionException;
import io.cinnabar.protocol.wire.PeerHello;
import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.metadata.DataDirectory;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import io.cinnabar.transport.MemberTable;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The real {@link MemberTable} of one process. Every message carries a hello, since the network may reorder them. */
final class SimulatedFence {
    private final MemberTable table;
    private final ArrayDeque<Runnable> heldSends = new ArrayDeque<>();

    /** By replica id. Merging an unchanged table for each message would dominate a run's time. */
    private final @Nullable PeerHello[] acceptedHellos;

    SimulatedFence(
            DirectoryIdentity identity,
            DataDirectory directory,
            Executor background,
            long processId,
            LongSupplier wallClock) {
        ClusterConfiguration cluster = new ClusterConfiguration(
                        identity.clusterId(),
                        IntStream.rangeClosed(1, identity.replicaCount())
                                .mapToObj(SimulatedFence::createAddress)
                                .toList())
                .withAddress(identity.replicaId(), createAddress(identity.replicaId()));
        table = new MemberTable(
                cluster,
                identity.replicaId(),
                identity.replicaId() > identity.replicaCount() ? 1 : 0,
                directory.getMembers(),
                directory::writeMembers,
                background,
                processId,
                wallClock,
                directory.getClusterVersion());
        acceptedHellos = new PeerHello[SimulatedCluster.MAX_ENDPOINT_COUNT + 1];
    }

    private static ReplicaAddress createAddress(int replicaId) {
        return new ReplicaAddress("replica-" + replicaId, 1);
    }

    void start(Runnable supersessionListener) {
        table.setListeners(this::releaseSends, supersessionListener);
    }

    void claimReplicaId(ClaimKind kind) {
        table.claimReplicaId(kind);
    }

    void storeClaims() {
        table.storeIfNotDurable();
    }

    void removeReplicas(ReplicaSet replicaIds) {
        table.removeReplicas(replicaIds);
    }

    boolean isReplaced() {
        return table.isReplaced();
    }

    boolean hasTombstone(int replicaId) {
        return table.isRemoved(replicaId);
    }

    /** Without one, each side would refuse and answer the other's hello for ever, since no connection closes here. */
    boolean hasCommonVersion(PeerHello hello) {
        return createHello(hello.senderId()).versions().overlaps(hello.versions());
    }

    PeerHello createHello(int peerId) {
        return table.createHello(peerId, 0);
    }

    void sendWhenDurable(int peerId, Consumer<PeerHello> sender) {
        heldSends.add(() -> sender.accept(createHello(peerId)));
        releaseSends();
    }

    /** Returns whether the message that follows {@code hello} is delivered. */
    boolean tryAcceptHello(PeerHello hello) {
        if (!hello.equals(acceptedHellos[hello.senderId()])) {
            try {
                table.acceptHello(hello);
            } catch (ConnectionException | DiskFullException refused) {
                return false;
            }
            acceptedHellos[hello.senderId()] = hello;
        }
        return !table.isFenced(hello);
    }

    private void releaseSends() {
        while (table.isDurable() && !table.isReplaced() && !heldSends.isEmpty()) {
            heldSends.remove().run();
        }
    }
}
