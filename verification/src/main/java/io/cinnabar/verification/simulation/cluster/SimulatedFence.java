package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.cluster.ClaimKind;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.CurrentLineage;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.wire.ConnectionException;
import io.cinnabar.protocol.wire.Lineage;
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

    /** By replica id. As on a connection, the end of a hello's history is that of the last change or dial. */
    private final @Nullable PeerHello[] sentHellos = new PeerHello[SimulatedCluster.MAX_ENDPOINT_COUNT + 1];

    private CurrentLineage lineage = new CurrentLineage(Lineage.EMPTY, /* isPinned= */ false);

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

    void setLineage(CurrentLineage newLineage) {
        lineage = newLineage;
        table.setLineage(lineage);
    }

    boolean isOfOtherHistory(PeerHello hello) {
        return lineage.get().conflictsWith(hello.history().lineage());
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
        return getCurrentHello(hello.senderId()).versions().overlaps(hello.versions());
    }

    PeerHello createHello(int peerId) {
        PeerHello hello = table.createHello(peerId, 0);
        sentHellos[peerId] = hello;
        return hello;
    }

    private PeerHello getCurrentHello(int peerId) {
        PeerHello sent = sentHellos[peerId];
        return sent != null && table.isCurrent(sent) ? sent : createHello(peerId);
    }

    void sendWhenDurable(int peerId, Consumer<PeerHello> sender) {
        heldSends.add(() -> sender.accept(getCurrentHello(peerId)));
        releaseSends();
    }

    /** Returns whether the message that follows {@code hello} is delivered. */
    boolean tryAcceptHello(PeerHello hello) {
        // A real connection closes when either end finds a fork.
        if (!hello.equals(acceptedHellos[hello.senderId()]) || isOfOtherHistory(hello)) {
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
