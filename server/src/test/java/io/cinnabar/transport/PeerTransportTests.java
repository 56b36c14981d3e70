package io.cinnabar.transport;

import static io.cinnabar.protocol.SoftwareVersion.FORMAT_VERSIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ClusterVersion;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.VersionRange;
import io.cinnabar.protocol.wire.ConnectionError;
import io.cinnabar.protocol.wire.ConnectionError.Code;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.Member;
import io.cinnabar.protocol.wire.PeerHello;
import io.cinnabar.protocol.wire.ProcessClaim;
import io.cinnabar.server.network.RawConnection;
import io.cinnabar.server.network.RecordingListener;
import io.cinnabar.server.network.RecordingListener.Delivery;
import io.cinnabar.server.network.TestCluster;
import io.cinnabar.server.network.TestResolverProvider;
import io.cinnabar.storage.file.DiskFullException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class PeerTransportTests {
    private static final int MEBIBYTE = 1024 * 1024;

    private record Replica(NettyPeerTransport transport, RecordingListener listener) {}

    @TempDir
    Path directory;

    private TestCluster cluster;

    @AfterEach
    void stopCluster() throws Exception {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversOnSeparateThreadsInBothDirections(boolean useTls) throws Exception {
        List<Replica> replicas = startReplicas(useTls);
        Random random = new Random(1);
        for (int senderId = 1; senderId <= 3; senderId++) {
            int receiverId = senderId % 3 + 1;
            for (int length : new int[] {0, 1, 70_000, PeerTransport.MAX_MESSAGE_BYTES}) {
                byte[] message = new byte[length];
                random.nextBytes(message);
                replicas.get(senderId - 1).transport().sendControl(receiverId, message);
                replicas.get(senderId - 1).transport().sendBulk(receiverId, random.nextInt(), message);
                RecordingListener listener = replicas.get(receiverId - 1).listener();
                assertDelivery(listener.controlMessages.take(), senderId, message, "core");
                assertDelivery(listener.bulkMessages.take(), senderId, message, "peer-bulk");
                replicas.get(senderId - 1).transport().sendPayloadParts(receiverId, message);
                assertDelivery(listener.controlMessages.take(), senderId, message, "peer-payload");
            }
        }
        assertThat(replicas)
                .allMatch(replica -> replica.listener().disconnections.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsAStopAndReconnectsAfterARestart(boolean useTls) throws Exception {
        List<Replica> replicas = startReplicas(useTls);
        Replica restarted = replicas.get(2);
        for (byte round = 0; round < 5; round++) {
            restarted.transport().close();
            await().until(() -> !replicas.getFirst().listener().connectedPeers.contains(3));
            restarted = startReplica(3, PeerSettings.DEFAULT);
            waitUntilConnected(restarted);
            waitUntilConnected(replicas.getFirst());
            restarted.transport().sendBulk(1, round, new byte[] {round});
            replicas.getFirst().transport().sendControl(3, new byte[] {round});
            assertThat(replicas.getFirst().listener().bulkMessages.take().message())
                    .containsExactly(round);
            assertThat(restarted.listener().controlMessages.take().message()).containsExactly(round);
        }
    }

    @Test
    void closesTheOldestOfTooManyHandshakesAndStillAcceptsAPeer() throws Exception {
        cluster = new TestCluster(directory, 3, false);
        Replica first = startReplica(1, createSettings(MEBIBYTE, Duration.ofHours(1)));
        List<RawConnection> connections = new ArrayList<>();
        while (connections.size() <= HandshakeLimiter.MAX_HANDSHAKE_COUNT) {
            connections.add(cluster.closeLater(
                    new RawConnection(cluster.configuration.getAddress(1).resolvePeerAddress())));
        }

        connections.getFirst().assertClosed();
        openLane(Lane.CONTROL_INDEX, 7);
        await().until(() -> first.listener().connectedPeers.contains(2));
    }

    @Test
    void closesASilentConnectionButKeepsAnIdleOne() throws Exception {
        cluster = new TestCluster(directory, 3, false);
        PeerSettings settings = createSettings(MEBIBYTE, Duration.ofMillis(1500));
        Replica first = startReplica(1, settings);
        startReplica(3, settings);
        await().until(() -> first.listener().connectedPeers.contains(3));
        openLane(Lane.CONTROL_INDEX, 7);
        assertThat(first.listener().disconnections.take()).isEqualTo(2);
        assertThat(first.listener().connectedPeers).containsExactly(3);
    }

    @Test
    void reportsADisconnectWhenOnlyTheExitConnectionCloses() throws Exception {
        cluster = new TestCluster(directory, 3, false);
        Replica first = startReplica(1, createSettings(MEBIBYTE, Duration.ofMinutes(10)));
        openLane(Lane.CONTROL_INDEX, 7);
        await().until(() -> first.listener().connectedPeers.contains(2));

        openLane(Lane.EXIT_INDEX, 7).close();

        assertThat(first.listener().disconnections.take()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @EnabledOnOs(OS.LINUX)
    void exitConnectionsDisturbNoLaneAndEndWithTheTransport(boolean useTls) throws Exception {
        List<Replica> replicas = startReplicas(useTls);

        await().until(() -> countDescriptorHolders() == 6);
        replicas.getFirst().transport().sendControl(2, new byte[] {1});

        assertThat(replicas.get(1).listener().controlMessages.take().message()).containsExactly(1);
        assertThat(replicas)
                .allMatch(replica -> replica.listener().disconnections.isEmpty());
        replicas.getFirst().transport().close();
        await().until(() -> countDescriptorHolders() == 2);
    }

    private static long countDescriptorHolders() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals("descriptor-holder"))
                .count();
    }

    @Test
    void controlMessagePassesPayloadsThatThePeerDoesNotRead() throws Exception {
        cluster = new TestCluster(directory, 3, false);
        Replica first = startReplica(1, createSettings(32 * MEBIBYTE, Duration.ofMinutes(10)));
        RawConnection control = openLane(Lane.CONTROL_INDEX, 7);
        openLane(Lane.PAYLOAD_INDEX, 7);
        await().until(() -> first.listener().connectedPeers.contains(2));

        for (int count = 0; count < 24; count++) {
            first.transport().sendPayloadParts(2, new byte[MEBIBYTE]);
        }
        first.transport().sendControl(2, new byte[] {42});

        RawConnection.Response response;
        do {
            response = control.readFrame();
        } while (response.type() != FrameType.PEER_MESSAGE);
        assertThat(response.payload()).containsExactly(42);
    }

    @Test
    void dropsTheConnectionsOfAPeersEarlierProcess() throws Exception {
        cluster = new TestCluster(directory, 3, false);
        Replica first = startReplica(1, createSettings(MEBIBYTE, Duration.ofMinutes(10)));
        RawConnection oldControl = openLane(Lane.CONTROL_INDEX, 7);
        await().until(() -> first.listener().connectedPeers.contains(2));
        openLane(1, 8);
        oldControl.assertClosed();
        assertThat(first.listener().disconnections.take()).isEqualTo(2);
    }

    @Test
    void dropsMessagesForAPeerThatDoesNotRead() throws Exception {
        cluster = new TestCluster(directory, 3, false);
        Replica first = startReplica(1, createSettings(4 * MEBIBYTE, Duration.ofMinutes(10)));
        RawConnection paused = openLane(Lane.CONTROL_INDEX, 7);
        await().until(() -> first.listener().connectedPeers.contains(2));
        for (int index = 0; index < 200; index++) {
            byte[] message = new byte[MEBIBYTE];
            Bytes.putInt(message, 0, index);
            first.transport().sendControl(2, message);
        }
        // Each frame read makes room, so one of these markers is accepted and ends the backlog.
        List<Integer> received = new ArrayList<>();
        for (byte[] message = paused.readFrame().payload();
                message.length > 1;
                message = paused.readFrame().payload()) {
            received.add(Bytes.getInt(message, 0));
            first.transport().sendControl(2, new byte[1]);
        }
        assertThat(received).isSorted().startsWith(0).hasSizeLessThan(50);
    }

    @Test
    void refusesAnotherClusterAndWrongReplicaIds() throws Exception {
        cluster = new TestCluster(directory, 3, false);
        Replica first = startReplica(1, PeerSettings.DEFAULT);
        UUID clusterId = cluster.configuration.clusterId();
        Map<PeerHello, Code> expectedCodes = Map.of(
                new PeerHello(UUID.randomUUID(), 2, 1, 0, 7, cluster.listMembers(), FORMAT_VERSIONS),
                        Code.WRONG_CLUSTER,
                new PeerHello(clusterId, 2, 1, 0, 7, List.of(), FORMAT_VERSIONS), Code.MALFORMED,
                new PeerHello(clusterId, 2, 3, 0, 7, cluster.listMembers(), FORMAT_VERSIONS), Code.MALFORMED,
                new PeerHello(clusterId, 1, 1, 0, 7, cluster.listMembers(), FORMAT_VERSIONS), Code.MALFORMED,
                new PeerHello(clusterId, 4, 1, 0, 7, cluster.listMembers(), FORMAT_VERSIONS), Code.MALFORMED,
                new PeerHello(clusterId, 2, 1, 200, 7, cluster.listMembers(), FORMAT_VERSIONS), Code.MALFORMED);
        for (Map.Entry<PeerHello, Code> expected : expectedCodes.entrySet()) {
            assertThat(sendHello(expected.getKey()).readError().code()).isEqualTo(expected.getValue());
        }
        assertThat(first.listener().connectedPeers).isEmpty();
    }

    @Test
    void announcesASuccessorAheadOfAnyMessageAndOnlySendsOnceItIsStored() throws Exception {
        cluster = new TestCluster(directory, 3, false);
        BlockingQueue<Runnable> storeTasks = new LinkedBlockingQueue<>();
        RecordingListener listener = new RecordingListener();
        NettyPeerTransport transport = cluster.startTransport(
                1,
                createSettings(MEBIBYTE, Duration.ofMinutes(10)),
                listener,
                new MemberTable(cluster.configuration, 1, 0, new byte[0], _ -> {}, storeTasks::add));
        RawConnection second = openLane(Lane.CONTROL_INDEX, 7);
        await().until(() -> listener.connectedPeers.contains(2));
        List<Member> members = new ArrayList<>(cluster.listMembers());
        members.set(2, new Member(9, members.get(2).address()));

        sendHello(new PeerHello(cluster.configuration.clusterId(), 3, 1, 0, 8, members, FORMAT_VERSIONS));
        Runnable storeTask = storeTasks.take();
        transport.sendControl(2, new byte[] {42});

        assertThat(PeerHello.decode(second.readFrame().payload()).members()).isEqualTo(members);
        // A second change is written after the message was submitted, so it shows that the message still waits.
        members.set(2, new Member(10, members.get(2).address()));
        sendHello(new PeerHello(cluster.configuration.clusterId(), 3, 1, 0, 9, members, FORMAT_VERSIONS));
        assertThat(second.readFrame().type()).isEqualTo(FrameType.PEER_HELLO);
        storeTask.run();
        assertThat(second.readFrame().payload()).containsExactly(42);
    }

    @Test
    void storesAHigherVersionAndAnnouncesItAheadOfTheNextMessage() throws Exception {
        cluster = new TestCluster(directory, 3, false);
        int oldVersion = FORMAT_VERSIONS.max();
        VersionRange finalized = new VersionRange(oldVersion + 1, oldVersion + 1);
        BlockingQueue<Integer> storedVersions = new LinkedBlockingQueue<>();
        Replica replica = startWithVersion(
                new ClusterVersion(new VersionRange(oldVersion, finalized.max()), storedVersions::add));
        RawConnection second = openLane(Lane.CONTROL_INDEX, 7);
        await().until(() -> replica.listener().connectedPeers.contains(2));
        assertThat(storedVersions).isEmpty();

        sendHello(new PeerHello(cluster.configuration.clusterId(), 3, 1, 0, 8, cluster.listMembers(), finalized))
                .readFrame();
        replica.transport().sendControl(2, new byte[] {42});

        assertThat(storedVersions).containsExactly(finalized.max());
        assertThat(PeerHello.decode(second.readFrame().payload()).versions()).isEqualTo(finalized);
    }

    @Test
    void repeatsAFailedWriteOfAHigherVersionOnTheStoreExecutor() throws Exception {
        cluster = new TestCluster(directory, 3, false);
        int oldVersion = FORMAT_VERSIONS.max();
        VersionRange finalized = new VersionRange(oldVersion + 1, oldVersion + 1);
        AtomicBoolean isDiskFull = new AtomicBoolean(true);
        ClusterVersion version = new ClusterVersion(new VersionRange(oldVersion, finalized.max()), _ -> {
            if (isDiskFull.get()) {
                throw new DiskFullException("injected");
            }
        });
        List<Runnable> storeTasks = new ArrayList<>();
        MemberTable members = new MemberTable(
                cluster.configuration, 1, 0, new byte[0], _ -> {}, storeTasks::add, 1, () -> 0, version);
        PeerHello hello =
                new PeerHello(cluster.configuration.clusterId(), 3, 1, 0, 8, cluster.listMembers(), finalized);

        assertThatThrownBy(() -> members.acceptHello(hello)).isInstanceOf(DiskFullException.class);
        isDiskFull.set(false);
        List.copyOf(storeTasks).forEach(Runnable::run);

        assertThat(version.getCurrent()).isEqualTo(finalized.max());
    }

    @Test
    void closesAConnectionWhosePeerMovesToAVersionThatTheReleaseLacks() throws Exception {
        cluster = new TestCluster(directory, 3, false);
        Replica replica = startWithVersion(ClusterVersion.createUnstored());
        RawConnection second = openLane(Lane.CONTROL_INDEX, 7);
        await().until(() -> replica.listener().connectedPeers.contains(2));
        VersionRange finalized = new VersionRange(FORMAT_VERSIONS.max() + 1, FORMAT_VERSIONS.max() + 1);

        second.sendFrame(
                FrameType.PEER_HELLO,
                0,
                new PeerHello(cluster.configuration.clusterId(), 2, 1, 0, 7, cluster.listMembers(), finalized)
                        .encode());
        second.sendFrame(FrameType.PEER_MESSAGE, 0, new byte[] {42});

        await().until(() -> !replica.listener().connectedPeers.contains(2));
        assertThat(replica.listener().controlMessages).isEmpty();
    }

    @Test
    void closesAndRefusesAProcessWhoseCopyAnotherPeerHasMet() throws Exception {
        cluster = new TestCluster(directory, 3, false);
        Replica replica = startReplica(1, createSettings(MEBIBYTE, Duration.ofMinutes(10)));
        ProcessClaim claim = ProcessClaim.NONE.resume(7);
        List<Member> members = new ArrayList<>(cluster.listMembers());
        members.set(1, members.get(1).withClaim(claim));
        PeerHello originalHello =
                new PeerHello(cluster.configuration.clusterId(), 2, 1, 0, 7, members, FORMAT_VERSIONS);
        sendHello(originalHello);
        await().until(() -> replica.listener().connectedPeers.contains(2));

        members.set(1, members.get(1).withClaim(claim.takeOver(8, 0)));
        sendHello(new PeerHello(cluster.configuration.clusterId(), 3, 1, 0, 9, members, FORMAT_VERSIONS));

        await().until(() -> !replica.listener().connectedPeers.contains(2));
        RawConnection refused = sendHello(originalHello);
        assertThat(PeerHello.decode(refused.readFrame().payload()).members()).isEqualTo(members);
        assertThat(ConnectionError.decode(refused.readFrame().payload()).code()).isEqualTo(Code.REPLACED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removedReplicaThatSendsNoMessageReceivesItsTombstone(boolean useTls) throws Exception {
        cluster = new TestCluster(directory, 3, useTls);
        Replica remaining = startReplica(1, PeerSettings.DEFAULT);
        RecordingListener listener = new RecordingListener();
        BlockingQueue<Runnable> storeTasks = new LinkedBlockingQueue<>();
        MemberTable members = new MemberTable(cluster.configuration, 3, 0, new byte[0], _ -> {}, storeTasks::add);
        cluster.startTransport(3, PeerSettings.DEFAULT, listener, members);
        await().until(() -> listener.connectedPeers.contains(1)
                && remaining.listener().connectedPeers.contains(3));

        remaining.transport().removeReplicas(ReplicaSet.copyOf(List.of(3)));

        assertThatThrownBy(storeTasks.take()::run).isInstanceOf(RemovedReplicaException.class);
    }

    @Test
    void refusesAProcessWithoutAClaimOnlyWhileTheClaimsHolderIsConnected() throws Exception {
        cluster = new TestCluster(directory, 3, false);
        Replica replica = startReplica(1, createSettings(MEBIBYTE, Duration.ofMinutes(10)));
        List<Member> members = new ArrayList<>(cluster.listMembers());
        members.set(1, members.get(1).withClaim(ProcessClaim.NONE.resume(7)));
        RawConnection original =
                sendHello(new PeerHello(cluster.configuration.clusterId(), 2, 1, 0, 7, members, FORMAT_VERSIONS));
        await().until(() -> replica.listener().connectedPeers.contains(2));
        PeerHello duplicateHello =
                new PeerHello(cluster.configuration.clusterId(), 2, 1, 0, 8, members, FORMAT_VERSIONS);

        assertThat(sendHello(duplicateHello).readError().message()).contains("run only one");

        original.close();
        await().until(() -> !replica.listener().connectedPeers.contains(2));
        sendHello(duplicateHello);
        await().until(() -> replica.listener().connectedPeers.contains(2));
    }

    @Test
    void dialsTheOverriddenAddress() throws Exception {
        cluster = new TestCluster(directory, 3, false);
        ServerSocket proxy = cluster.closeLater(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
        startReplica(1, PeerSettings.DEFAULT.withDialAddresses(Map.of(2, (InetSocketAddress)
                proxy.getLocalSocketAddress())));
        try (Socket accepted = proxy.accept()) {
            int length = Bytes.getInt(accepted.getInputStream().readNBytes(Frame.HEADER_BYTES), 0);
            assertThat(PeerHello.decode(accepted.getInputStream().readNBytes(length))
                            .receiverId())
                    .isEqualTo(2);
        }
    }

    private static PeerSettings createSettings(int maxQueuedBytes, Duration silenceTimeout) {
        return new PeerSettings(1, maxQueuedBytes, silenceTimeout, Map.of());
    }

    @Test
    void triesEveryAddressOfAPeersName() throws IOException {
        cluster = new TestCluster(directory, 3, false);
        ClusterConfiguration named = new ClusterConfiguration(
                cluster.configuration.clusterId(),
                cluster.configuration.addresses().stream()
                        .map(address -> new ReplicaAddress(TestResolverProvider.HOST, address.port()))
                        .toList());
        List<Replica> replicas = new ArrayList<>();
        for (int replicaId = 1; replicaId <= 3; replicaId++) {
            RecordingListener listener = new RecordingListener();
            MemberTable members = new MemberTable(named, replicaId, 0, new byte[0], _ -> {}, Runnable::run);
            replicas.add(
                    new Replica(cluster.startTransport(replicaId, PeerSettings.DEFAULT, listener, members), listener));
        }
        replicas.forEach(PeerTransportTests::waitUntilConnected);
    }

    private List<Replica> startReplicas(boolean useTls) throws IOException {
        cluster = new TestCluster(directory, 3, useTls);
        List<Replica> replicas = new ArrayList<>();
        for (int replicaId = 1; replicaId <= 3; replicaId++) {
            replicas.add(startReplica(replicaId, PeerSettings.DEFAULT));
        }
        replicas.forEach(PeerTransportTests::waitUntilConnected);
        return replicas;
    }

    private Replica startWithVersion(ClusterVersion version) throws IOException {
        RecordingListener listener = new RecordingListener();
        MemberTable members =
                new MemberTable(cluster.configuration, 1, 0, new byte[0], _ -> {}, Runnable::run, 1, () -> 0, version);
        return new Replica(
                cluster.startTransport(1, createSettings(MEBIBYTE, Duration.ofMinutes(10)), listener, members),
                listener);
    }

    private Replica startReplica(int replicaId, PeerSettings settings) throws IOException {
        RecordingListener listener = new RecordingListener();
        return new Replica(cluster.startTransport(replicaId, settings, listener), listener);
    }

    /** Connects to replica 1 as replica 2. */
    private RawConnection openLane(int laneIndex, long processId) throws IOException {
        RawConnection connection = sendHello(new PeerHello(
                cluster.configuration.clusterId(), 2, 1, laneIndex, processId, cluster.listMembers(), FORMAT_VERSIONS));
        assertThat(connection.readFrame().type()).isEqualTo(FrameType.PEER_HELLO);
        return connection;
    }

    private RawConnection sendHello(PeerHello hello) throws IOException {
        RawConnection connection = cluster.closeLater(
                new RawConnection(cluster.configuration.getAddress(1).resolvePeerAddress()));
        connection.sendFrame(FrameType.PEER_HELLO, 0, hello.encode());
        return connection;
    }

    private static void waitUntilConnected(Replica replica) {
        await().until(() -> replica.listener().connectedPeers.size() == 2);
    }

    private static void assertDelivery(Delivery delivery, int senderId, byte[] message, String threadPrefix) {
        assertThat(delivery.peerId()).isEqualTo(senderId);
        assertThat(delivery.message()).isEqualTo(message);
        assertThat(delivery.threadName()).startsWith(threadPrefix);
    }
}
