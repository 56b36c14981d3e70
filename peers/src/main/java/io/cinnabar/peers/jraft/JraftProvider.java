package io.cinnabar.peers.jraft;

import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.util.RpcFactoryHelper;
import io.cinnabar.benchmark.system.SystemProvider;
import io.cinnabar.benchmark.system.SystemSettings;
import io.cinnabar.benchmark.system.SystemUnderTests;
import io.cinnabar.peers.PeerCluster;
import io.cinnabar.peers.PeerSystem;
import io.cinnabar.peers.client.BatchConnection;
import io.cinnabar.peers.client.BatchingSettings;
import io.cinnabar.peers.replica.BatchFormat;
import java.util.List;

/** Starts a local SOFAJRaft cluster. */
public final class JraftProvider implements SystemProvider {
    private static final BatchingSettings BATCHING = new BatchingSettings(1024, BatchingSettings.getLinger(1000), 16);

    /** A follower keeps every entry on the heap until it has applied it, so the heap must hold a whole backlog.
     * Large regions keep the chunks of a snapshot from being humongous objects. */
    private static final List<String> JAVA_OPTIONS = List.of("-Xms2g", "-Xmx8g", "-Xmn1g", "-XX:G1HeapRegionSize=32m");

    @Override
    public String getName() {
        return "jraft";
    }

    @Override
    public SystemUnderTests open(SystemSettings settings) {
        BoltTransport.configureProcess();
        PeerCluster cluster = new PeerCluster(settings, JraftReplica.class, JAVA_OPTIONS);
        return new PeerSystem(cluster, settings.isBatchingEnabled() ? BATCHING : BatchingSettings.DISABLED) {
            @Override
            protected BatchConnection openConnection() {
                RpcClient client = RpcFactoryHelper.rpcFactory().createRpcClient();
                client.init(new RpcOptions());
                return new JraftConnection(client, cluster.getPorts());
            }

            @Override
            protected void closeClient() {}

            /** The leader drops its log only up to its previous snapshot, and sends no snapshot while it has the log. */
            @Override
            public void prepareRestart(boolean isDiskEmpty) {
                takeSnapshot(BatchFormat.Kind.LEADER_CHECKPOINT);
                takeSnapshot(BatchFormat.Kind.LEADER_CHECKPOINT);
            }
        };
    }
}
