package io.cinnabar.api.connection;

import io.cinnabar.client.transport.Transport;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.replica.request.RequestHandler;
import io.cinnabar.transport.security.ServerSecurity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Accepts the connections of the binary client protocol, and passes their valid requests to a handler. */
public final class ClientListener implements AutoCloseable {
    /** What all connections share. */
    record Context(
            UUID clusterId,
            int replicaId,
            Supplier<MemberList> members,
            ServerSecurity security,
            RequestHandler handler,
            ClientListenerSettings settings,
            AtomicInteger connectionCount,
            AtomicInteger activeClientCount,
            AtomicLong bufferedBytes) {
        MemberList listMembers() {
            return members.get();
        }
    }

    private final Context context;
    private final EventLoopGroup eventLoops;
    private volatile @Nullable Channel serverChannel;

    private ClientListener(Context context) {
        this.context = context;
        this.eventLoops =
                Transport.createEventLoops("client-io", context.settings().threadCount());
    }

    /**
     * Listens on the client port of {@code listenAddress}.
     *
     * @param members the current members, which clients are told
     * @param stateMachines makes an instance for each I/O thread, which only validates
     */
    public static ClientListener start(
            UUID clusterId,
            int replicaId,
            ReplicaAddress listenAddress,
            Supplier<MemberList> members,
            ServerSecurity security,
            RequestHandler handler,
            Supplier<? extends StateMachine> stateMachines,
            ClientListenerSettings settings)
            throws IOException {

        ClientListener listener = new ClientListener(new Context(
                clusterId,
                replicaId,
                members,
                security,
                handler,
                settings,
                new AtomicInteger(),
                new AtomicInteger(),
                new AtomicLong()));
        try {
            listener.listen(listenAddress, stateMachines);
        } catch (IOException | RuntimeException failure) {
            listener.close();
            throw failure;
        }
        return listener;
    }

    public int getConnectionCount() {
        return context.connectionCount().get();
    }

    /** Closes every connection. Clients send whatever is unanswered to another replica. */
    @Override
    public void close() {
        Transport.stopListening(serverChannel);
        Transport.shutDown(eventLoops);
    }

    private void listen(ReplicaAddress address, Supplier<? extends StateMachine> stateMachines) throws IOException {
        Map<EventExecutor, ConnectionSupervisor> supervisors = new HashMap<>();
        for (EventExecutor eventLoop : eventLoops) {
            supervisors.put(
                    eventLoop,
                    new ConnectionSupervisor(
                            context, eventLoop, new RequestValidator(stateMachines.get(), context.handler())));
        }
        serverChannel = Transport.listen(address.resolveClientAddress(), eventLoops, new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                Objects.requireNonNull(supervisors.get(channel.eventLoop())).addConnection(channel);
            }
        });
        DescriptorGuard.guardListener(serverChannel);
    }
}
