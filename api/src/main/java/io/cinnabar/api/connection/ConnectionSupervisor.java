package io.cinnabar.api.connection;

import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.protocol.wire.ReplicaLoad;
import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Watches the client connections of one event loop with two timers, however many there are: one enforces timeouts,
 * revocations and the memory limit and announces new addresses and leaders, and the other answers pings. Confined to that event loop.
 */
final class ConnectionSupervisor {
    private static final long SWEEP_INTERVAL_MILLIS = 100;
    private static final long SERVING_POLL_INTERVAL_MILLIS = 2;
    private static final int CHECKS_PER_MEMORY_LIMIT = 4;
    private static final long MAX_PONG_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Connections beyond the limit stay long enough to be told why, but only this many. */
    private static final int MAX_EXCESS_CONNECTION_COUNT = 1024;

    /** Each unanswered admin request holds futures, and then a status of its own. */
    static final int MAX_ADMIN_REQUEST_COUNT = 1024;

    private final ClientListener.Context context;
    private final EventExecutor eventLoop;
    private final RequestValidator validator;
    private final ActiveClientMeter activeClients;
    private final ResultQueue resultQueue;
    private final Set<ClientConnection> connections = new LinkedHashSet<>();
    private final Set<ClientConnection> awaitingPong = new LinkedHashSet<>();
    private ReplicaLoad load = ReplicaLoad.IDLE_FOLLOWER;
    private long reportedBufferedBytes;
    private long addedBytesSinceCheck;
    private int adminRequestCount;
    private boolean isSweepScheduled;
    private boolean isPollScheduled;

    ConnectionSupervisor(ClientListener.Context context, EventExecutor eventLoop, RequestValidator validator) {
        this.context = context;
        this.eventLoop = eventLoop;
        this.validator = validator;
        this.resultQueue = new ResultQueue(eventLoop);
        this.activeClients = new ActiveClientMeter(context.activeClientCount(), System.nanoTime());
    }

    /** Thread-safe. */
    ResultQueue getResultQueue() {
        return resultQueue;
    }

    ActiveClientMeter getActiveClientMeter() {
        return activeClients;
    }

    /** Returns the load at the last sweep. */
    ReplicaLoad getLoad() {
        return load;
    }

    boolean hasCapacityForAdminRequest() {
        return adminRequestCount < MAX_ADMIN_REQUEST_COUNT;
    }

    void addAdminRequests(int count) {
        adminRequestCount += count;
    }

    void addConnection(Channel channel) {
        int excessCount =
                context.connectionCount().incrementAndGet() - context.settings().maxConnectionCount();
        channel.closeFuture().addListener(closed -> context.connectionCount().decrementAndGet());
        if (excessCount > MAX_EXCESS_CONNECTION_COUNT) {
            channel.close();
            return;
        }
        ClientConnection connection = new ClientConnection(channel, context, this, validator, excessCount > 0);
        if (context.security().isTlsEnabled()) {
            channel.pipeline().addLast(new PlaintextDetector());
        }
        context.security().secureClientChannel(channel);
        channel.pipeline().addLast(connection);
        connections.add(connection);
        connection.whenClosed(() -> {
            connections.remove(connection);
            awaitingPong.remove(connection);
        });
        scheduleSweep();
    }

    /** Delays the answer until the replica serves, so that clients return at once without polling. */
    void answerPing(ClientConnection connection) {
        if (context.handler().canAnnounceLogTime()) {
            connection.sendPong();
            return;
        }
        awaitingPong.add(connection);
        if (!isPollScheduled) {
            isPollScheduled = true;
            pollServing(System.nanoTime());
        }
    }

    /** Checks the memory limit by volume too, because requests or results can fill the heap between two sweeps. */
    void recordBufferedBytes(long byteCount) {
        addedBytesSinceCheck += byteCount;
        ClientListenerSettings settings = context.settings();
        if (addedBytesSinceCheck * settings.threadCount() * CHECKS_PER_MEMORY_LIMIT > settings.maxBufferedBytes()) {
            enforceMemoryLimit();
        }
    }

    private void pollServing(long startNanos) {
        if (context.handler().canAnnounceLogTime() || System.nanoTime() - startNanos >= MAX_PONG_DELAY_NANOS) {
            awaitingPong.forEach(ClientConnection::sendPong);
            awaitingPong.clear();
            isPollScheduled = false;
        } else {
            eventLoop.schedule(() -> pollServing(startNanos), SERVING_POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void scheduleSweep() {
        if (!isSweepScheduled) {
            isSweepScheduled = true;
            eventLoop.schedule(this::sweepConnections, SWEEP_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void sweepConnections() {
        isSweepScheduled = false;
        if (!connections.isEmpty() || load.activeClientCount() > 0) {
            scheduleSweep();
        }
        long nowNanos = System.nanoTime();
        activeClients.publishCount(nowNanos);
        load = new ReplicaLoad(
                context.handler().isLeader(),
                context.activeClientCount().get(),
                context.handler().isLogRateHigh());
        MemberList members = context.listMembers();
        ReaderList readers = context.handler().getReaders();
        for (ClientConnection connection : connections) {
            connection.checkHealth(nowNanos);
            connection.announceMembers(members);
            connection.announceReaders(readers);
            connection.announceLeadership();
        }
        enforceMemoryLimit();
    }

    private void enforceMemoryLimit() {
        addedBytesSinceCheck = 0;
        long bufferedBytes = 0;
        for (ClientConnection connection : connections) {
            bufferedBytes += connection.getBufferedBytes();
        }
        long totalBytes = context.bufferedBytes().addAndGet(bufferedBytes - reportedBufferedBytes);
        reportedBufferedBytes = bufferedBytes;
        if (totalBytes > context.settings().maxBufferedBytes()) {
            closeLargestConnections(bufferedBytes);
        }
    }

    /** Brings this event loop down to its share of the limit. */
    private void closeLargestConnections(long bufferedBytes) {
        long maxBytes = context.settings().maxBufferedBytes();
        long excessBytes = bufferedBytes - maxBytes / context.settings().threadCount();
        List<ClientConnection> bySize = new ArrayList<>(connections);
        bySize.sort(Comparator.comparingLong(ClientConnection::getBufferedBytes));
        while (excessBytes > 0 && !bySize.isEmpty()) {
            ClientConnection largest = bySize.removeLast();
            excessBytes -= largest.getBufferedBytes();
            largest.abort(new IOException("client connections exceed maxBufferedBytes=" + maxBytes));
        }
    }
}
