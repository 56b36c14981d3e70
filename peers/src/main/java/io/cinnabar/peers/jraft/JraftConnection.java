package io.cinnabar.peers.jraft;

import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.RpcClient;
import io.cinnabar.peers.client.BatchConnection;
import io.cinnabar.peers.replica.PortLayout;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Sends batches to one replica, and moves on to the next after a refusal or a failure. */
final class JraftConnection implements BatchConnection {
    private static final long CALL_TIMEOUT_MILLIS = 5000;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final RpcClient client;
    private final PortLayout ports;
    private final Thread owner = Thread.currentThread();
    private final Queue<Reply> replies = new ConcurrentLinkedQueue<>(); // Bounded by the batches in flight.
    private long epoch;
    private long retryNanos = System.nanoTime();

    private record Reply(long epoch, byte[] response) {}

    JraftConnection(RpcClient client, PortLayout ports) {
        this.client = client;
        this.ports = ports;
    }

    @Override
    public boolean trySend(byte[] batch) {
        if (System.nanoTime() - retryNanos < 0) {
            return false;
        }
        long sendEpoch = epoch;
        int replicaId = (int) (epoch % ports.replicaCount()) + 1;
        try {
            client.invokeAsync(
                    BoltTransport.getEndpoint(ports, replicaId),
                    batch,
                    (result, _) -> {
                        replies.add(
                                new Reply(sendEpoch, result instanceof byte[] bytes ? bytes : BoltTransport.REFUSAL));
                        LockSupport.unpark(owner);
                    },
                    CALL_TIMEOUT_MILLIS);
            return true;
        } catch (RemotingException e) {
            switchReplica();
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while sending to replicaId=" + replicaId, e);
        }
    }

    @Override
    public int pollResponses(Consumer<byte[]> handler) {
        int count = 0;
        for (Reply reply = replies.poll(); reply != null; reply = replies.poll()) {
            if (reply.response().length > BoltTransport.REFUSAL.length) {
                handler.accept(reply.response());
            } else if (reply.epoch() == epoch) {
                switchReplica();
            }
            count++;
        }
        return count;
    }

    @Override
    public long getEpoch() {
        return epoch;
    }

    @Override
    public void close() {
        client.shutdown();
    }

    private void switchReplica() {
        epoch++;
        retryNanos = System.nanoTime() + RETRY_DELAY_NANOS;
    }
}
