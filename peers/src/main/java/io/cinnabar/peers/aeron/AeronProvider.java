package io.cinnabar.peers.aeron;

import io.aeron.driver.MediaDriver;
import io.cinnabar.benchmark.system.SystemProvider;
import io.cinnabar.benchmark.system.SystemSettings;
import io.cinnabar.benchmark.system.SystemUnderTests;
import io.cinnabar.peers.PeerCluster;
import io.cinnabar.peers.PeerSystem;
import io.cinnabar.peers.client.BatchConnection;
import io.cinnabar.peers.client.BatchingSettings;
import io.cinnabar.peers.replica.BatchFormat;
import java.util.List;

/** Starts a local Aeron cluster, and a media driver in this process for its clients. */
public final class AeronProvider implements SystemProvider {
    private static final BatchingSettings BATCHING = new BatchingSettings(1024, BatchingSettings.getLinger(250), 64);

    private static final List<String> JAVA_OPTIONS = List.of("-Dagrona.disable.bounds.checks=true");

    @Override
    public String getName() {
        return "aeron";
    }

    @Override
    public SystemUnderTests open(SystemSettings settings) {
        PeerCluster cluster = new PeerCluster(settings, AeronReplica.class, JAVA_OPTIONS);
        MediaDriver driver = MediaDriver.launch(AeronSettings.createDriverContext(
                cluster.getSharedMemoryDirectory().resolve("client")));
        return new PeerSystem(cluster, settings.isBatchingEnabled() ? BATCHING : BatchingSettings.DISABLED) {
            @Override
            protected BatchConnection openConnection() {
                return new AeronConnection(driver.aeronDirectoryName(), cluster.getPorts());
            }

            @Override
            protected void closeClient() {
                driver.close();
            }

            @Override
            public boolean needsCheckpointBeforeKill() {
                return true;
            }

            @Override
            public void prepareRestart(boolean isDiskEmpty) {
                if (isDiskEmpty) {
                    takeSnapshot(BatchFormat.Kind.CHECKPOINT);
                }
            }
        };
    }
}
