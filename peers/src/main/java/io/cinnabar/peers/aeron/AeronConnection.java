package io.cinnabar.peers.aeron;

import io.aeron.Aeron;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.exceptions.AeronException;
import io.aeron.logbuffer.Header;
import io.cinnabar.peers.client.BatchConnection;
import io.cinnabar.peers.replica.PortLayout;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cluster session, which follows a new leader by itself. A session that has closed is replaced. */
final class AeronConnection implements BatchConnection, EgressListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(AeronConnection.class);
    private static final long KEEP_ALIVE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Aeron aeron;
    private final String ingressEndpoints;
    private final UnsafeBuffer sendBuffer = new UnsafeBuffer();
    private Consumer<byte[]> handler = _ -> {};
    private AeronCluster.@Nullable AsyncConnect connector;
    private @Nullable AeronCluster session;
    private long epoch;
    private long latestSendNanos;

    AeronConnection(String aeronDirectoryName, PortLayout ports) {
        aeron = Aeron.connect(new Aeron.Context().aeronDirectoryName(aeronDirectoryName));
        ingressEndpoints = AeronSettings.joinReplicas(
                ports, ",", id -> (id - 1) + "=" + AeronSettings.Port.INGRESS.getEndpoint(ports, id));
    }

    @Override
    public boolean trySend(byte[] batch) {
        sendBuffer.wrap(batch);
        boolean isSent = session != null && session.offer(sendBuffer, 0, batch.length) > 0;
        if (isSent) {
            latestSendNanos = System.nanoTime();
        }
        return isSent;
    }

    @Override
    public int pollResponses(Consumer<byte[]> responseHandler) {
        handler = responseHandler;
        try {
            if (session == null || session.isClosed()) {
                connect();
                return 0;
            }
            if (System.nanoTime() - latestSendNanos > KEEP_ALIVE_NANOS) {
                latestSendNanos = System.nanoTime();
                session.sendKeepAlive();
            }
            return session.pollEgress();
        } catch (AeronException e) {
            LOGGER.warn("replacing the cluster session: {}", e.getMessage());
            closeSession();
            return 0;
        }
    }

    @Override
    public long getEpoch() {
        return epoch;
    }

    @Override
    public void onMessage(long sessionId, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
        byte[] response = new byte[length];
        buffer.getBytes(offset, response);
        handler.accept(response);
    }

    @Override
    public void onNewLeader(long sessionId, long leadershipTermId, int leaderMemberId, String endpoints) {
        epoch++;
    }

    @Override
    public void close() {
        closeSession();
        aeron.close();
    }

    private void connect() {
        if (connector == null) {
            connector = AeronCluster.asyncConnect(new AeronCluster.Context()
                    .aeron(aeron)
                    .egressListener(this)
                    .egressChannel(AeronSettings.EPHEMERAL_CHANNEL + "|term-length=16m")
                    .ingressChannel(AeronSettings.INGRESS_CHANNEL)
                    .ingressEndpoints(ingressEndpoints));
        }
        session = connector.poll();
        if (session != null) {
            connector = null;
            epoch++;
        }
    }

    private void closeSession() {
        CloseHelper.quietCloseAll(session, connector);
        session = null;
        connector = null;
    }
}
