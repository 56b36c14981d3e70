package io.cinnabar.peers.jraft;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcProcessor;
import com.alipay.sofa.jraft.rpc.RpcServer;
import io.cinnabar.peers.replica.BatchFormat;
import io.cinnabar.peers.replica.ConsensusStatus;
import io.cinnabar.peers.replica.PortLayout;
import io.cinnabar.peers.replica.ReplicaArguments;
import io.cinnabar.peers.replica.ReplicaLifecycle;
import io.cinnabar.peers.replica.ReplicatedInventory;
import io.cinnabar.peers.replica.StatePrefaulter;
import io.cinnabar.peers.replica.StatusEndpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The process of one SOFAJRaft replica. */
public final class JraftReplica {
    private static final int SNAPSHOT_INTERVAL_SECONDS = Integer.getInteger("jraft.snapshotIntervalSeconds", 3600);
    private static final int ELECTION_TIMEOUT_MILLIS = Integer.getInteger("jraft.electionTimeoutMillis", 1000);

    /** A snapshot is copied with one call at a time, so the size of a call decides its rate. */
    private static final int SNAPSHOT_CHUNK_BYTES = 4 << 20;

    private final ReplicatedInventory inventory = new ReplicatedInventory();
    private final InventoryApplier applier = new InventoryApplier(inventory, this::requestSnapshot);
    private volatile @Nullable Node node; // Null until the local snapshot is loaded.

    private JraftReplica() {}

    public static void main(String[] words) throws IOException {
        ReplicaLifecycle.superviseProcess(() -> {});
        // The leader grows a chunk's buffer by this size, 1 KiB by default, and copies the buffer at each step.
        System.setProperty("jraft.byte_buf.size", Integer.toString(SNAPSHOT_CHUNK_BYTES));
        BoltTransport.configureProcess();
        RocksDbSettings.registerOptions();
        new JraftReplica().run(ReplicaArguments.parse(words));
    }

    private void run(ReplicaArguments arguments) throws IOException {
        StatePrefaulter.startThreads(arguments.ports(), inventory);
        PeerId self = getPeerId(arguments.ports(), arguments.replicaId());
        RpcServer server = RaftRpcServerFactory.createRaftRpcServer(self.getEndpoint());
        server.registerProcessor(new BatchProcessor());
        Node started = new RaftGroupService("inventory", self, createNodeOptions(arguments), server).start();
        node = started;
        StatusEndpoint.serveStatus(arguments, inventory, () -> getStatus(started));
    }

    private NodeOptions createNodeOptions(ReplicaArguments arguments) {
        PortLayout ports = arguments.ports();
        Path directory = arguments.dataDirectory();
        NodeOptions options = new NodeOptions();
        options.setFsm(applier);
        options.setInitialConf(new Configuration(ports.streamReplicaIds()
                .mapToObj(replicaId -> getPeerId(ports, replicaId))
                .toList()));
        options.setLogUri(directory.resolve("log").toString());
        options.setRaftMetaUri(directory.resolve("metadata").toString());
        options.setSnapshotUri(directory.resolve("snapshot").toString());
        options.setElectionTimeoutMs(ELECTION_TIMEOUT_MILLIS);
        options.setSnapshotIntervalSecs(SNAPSHOT_INTERVAL_SECONDS);

        RaftOptions raft = options.getRaftOptions();
        raft.setSync(true);
        raft.setSyncMeta(true);
        raft.setOpenStatistics(false);
        raft.setMaxByteCountPerRpc(SNAPSHOT_CHUNK_BYTES);
        raft.setMaxBodySize(1 << 20);
        raft.setMaxAppendBufferSize(4 << 20);
        raft.setMaxReplicatorInflightMsgs(128);
        // A follower that catches up queues one event for each call, and stops replication when the queue is full.
        raft.setDisruptorBufferSize(1 << 17);
        return options;
    }

    private ConsensusStatus getStatus(Node started) {
        State state = started.getNodeState();
        boolean isLeader = state == State.STATE_LEADER;
        return new ConsensusStatus(
                isLeader,
                isLeader || (state == State.STATE_FOLLOWER && started.getLeaderId() != null),
                applier.getTerm(),
                started.getLastCommittedIndex(),
                applier.getCheckpointIndex());
    }

    /** Asks again after a refusal, which means that a periodic snapshot is being written. */
    private void requestSnapshot() {
        Node started = node;
        if (started != null) {
            started.snapshot(status -> {
                if (status.getRaftError() == RaftError.EBUSY) {
                    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(this::requestSnapshot);
                }
            });
        }
    }

    private static PeerId getPeerId(PortLayout ports, int replicaId) {
        return new PeerId(BoltTransport.getEndpoint(ports, replicaId), 0);
    }

    private final class BatchProcessor implements RpcProcessor<byte[]> {
        @Override
        public void handleRequest(RpcContext context, byte[] batch) {
            Node started = node;
            if (started == null) {
                context.sendResponse(BoltTransport.REFUSAL);
                return;
            }
            BatchFormat.setTime(batch, System.currentTimeMillis());
            started.apply(new Task(ByteBuffer.wrap(batch), new InventoryApplier.Completion(context)));
        }

        @Override
        public String interest() {
            return BoltTransport.MESSAGE_CLASS;
        }

        /** Nothing here blocks, so the I/O thread need not hand the batch to a pool. */
        @Override
        public Executor executor() {
            return Runnable::run;
        }
    }
}
