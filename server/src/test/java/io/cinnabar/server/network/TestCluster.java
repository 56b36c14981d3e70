package io.cinnabar.server.network;

import io.cinnabar.api.connection.ClientListener;
import io.cinnabar.api.connection.ClientListenerSettings;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.PeerListener;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.wire.Member;
import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.transport.MemberTable;
import io.cinnabar.transport.NettyPeerTransport;
import io.cinnabar.transport.PeerSettings;
import io.cinnabar.transport.security.ServerSecurity;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** A formatted cluster on loopback whose listeners and transports a test starts as it needs them. */
public final class TestCluster implements AutoCloseable {
    /** Below the ephemeral range and that of local clusters, so that nothing takes a port after its check. */
    private static final AtomicInteger NEXT_PORT =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(8100, 9400));

    final Path directory;
    public final ClusterConfiguration configuration;
    final CredentialIssuer issuer;
    private final Map<Integer, ClientListener> listeners = new HashMap<>();
    private final List<AutoCloseable> resources = new ArrayList<>();

    public TestCluster(Path directory, int replicaCount, boolean useTls) throws IOException {
        List<ReplicaAddress> addresses = new ArrayList<>();
        while (addresses.size() < replicaCount) {
            int port = NEXT_PORT.getAndAdd(ReplicaAddress.PORT_COUNT);
            if (isFree(port) && isFree(port + 1)) {
                addresses.add(new ReplicaAddress("127.0.0.1", port));
            }
        }
        this.directory = directory;
        this.configuration = new ClusterConfiguration(UUID.randomUUID(), addresses);
        this.issuer = new CredentialIssuer(directory, configuration);
        CredentialIssuer.format(directory, configuration, useTls);
    }

    public <T extends AutoCloseable> T closeLater(T resource) {
        resources.add(resource);
        return resource;
    }

    ServerSecurity loadSecurity(int replicaId) throws IOException {
        Path securityDirectory = CredentialIssuer.resolveSecurityDirectory(directory, replicaId);
        return closeLater(ServerSecurity.load(securityDirectory, configuration, replicaId, 0));
    }

    public List<FakeHandler> startListeners() throws IOException {
        List<FakeHandler> handlers = new ArrayList<>();
        for (int replicaId = 1; replicaId <= configuration.formattedCount(); replicaId++) {
            handlers.add(startListener(replicaId, ClientListenerSettings.DEFAULT));
        }
        return handlers;
    }

    public FakeHandler startListener(int replicaId, ClientListenerSettings settings) throws IOException {
        FakeHandler handler = new FakeHandler(replicaId);
        ServerSecurity security = loadSecurity(replicaId);
        listeners.put(
                replicaId,
                closeLater(ClientListener.start(
                        configuration.clusterId(),
                        replicaId,
                        configuration.getAddress(replicaId),
                        () -> MemberList.createInitial(configuration.addresses()),
                        security,
                        handler,
                        Echo.Validator::new,
                        settings)));
        return handler;
    }

    public NettyPeerTransport startTransport(int replicaId, PeerSettings settings, PeerListener listener)
            throws IOException {
        MemberTable members = new MemberTable(configuration, replicaId, 0, new byte[0], _ -> {}, Runnable::run);
        return startTransport(replicaId, settings, listener, members);
    }

    public NettyPeerTransport startTransport(
            int replicaId, PeerSettings settings, PeerListener listener, MemberTable members) throws IOException {
        NettyPeerTransport transport =
                closeLater(new NettyPeerTransport(configuration, replicaId, loadSecurity(replicaId), settings));
        transport.start(listener, members, configuration.getAddress(replicaId));
        return transport;
    }

    /** Returns the members of the formatted cluster, as a hello lists them. */
    public List<Member> listMembers() {
        return configuration.addresses().stream()
                .map(address -> new Member(0, address.toString()))
                .toList();
    }

    public ClientListener getListener(int replicaId) {
        return listeners.get(replicaId);
    }

    public ClientSettings.Builder loadClientSettings() throws IOException {
        return ClientSettings.load(directory.resolve(CredentialIssuer.CLIENT_PROPERTIES)).toBuilder();
    }

    public CinnabarClient connect(ClientSettings.Builder settings) {
        return closeLater(CinnabarClient.connect(settings.build()));
    }

    CinnabarClient connect(Path propertiesFile) throws IOException {
        return connect(ClientSettings.load(propertiesFile).toBuilder());
    }

    public RawConnection openRawConnection() throws IOException {
        return closeLater(new RawConnection(configuration.getAddress(1).resolveClientAddress()));
    }

    @Override
    public void close() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    private static boolean isFree(int port) throws IOException {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (BindException inUse) {
            return false;
        }
    }
}
