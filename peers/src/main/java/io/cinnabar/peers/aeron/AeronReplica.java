package io.cinnabar.peers.aeron;

import io.aeron.archive.Archive;
import io.aeron.cluster.ClusterControl;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.ElectionState;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.MediaDriver;
import io.cinnabar.localcluster.Directories;
import io.cinnabar.peers.replica.ConsensusStatus;
import io.cinnabar.peers.replica.ReplicaArguments;
import io.cinnabar.peers.replica.ReplicaLifecycle;
import io.cinnabar.peers.replica.ReplicatedInventory;
import io.cinnabar.peers.replica.StatePrefaulter;
import io.cinnabar.peers.replica.StatusEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import org.agrona.IoUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The process of one Aeron Cluster replica: media driver, archive, consensus module and service. */
public final class AeronReplica {
    private static final Logger LOGGER = LoggerFactory.getLogger(AeronReplica.class);

    private AeronReplica() {}

    public static void main(String[] words) throws IOException {
        ReplicaArguments arguments = ReplicaArguments.parse(words);
        AeronSettings settings = new AeronSettings(arguments);
        // The benchmark cannot delete these files if it is killed.
        ReplicaLifecycle.superviseProcess(
                () -> IoUtil.delete(arguments.sharedMemoryDirectory().toFile(), true));
        ReplicatedInventory inventory = new ReplicatedInventory();
        StatePrefaulter.startThreads(arguments.ports(), inventory);
        // The mark files of a killed process would count as in use for 10 s.
        Directories.delete(settings.getVolatileDirectory());
        MediaDriver.launch(AeronSettings.createDriverContext(Path.of(settings.getAeronDirectoryName()))
                .errorHandler(AeronReplica::logError));
        if (!arguments.isFirstStart() && !settings.getClusterDirectory().exists()) {
            BackupRestore.restoreFromCluster(settings);
        }
        Archive.launch(settings.createArchiveContext());

        ConsensusModule.Context consensus = settings.createConsensusContext()
                .errorHandler(AeronReplica::logError)
                .terminationHook(AeronReplica::handleTermination);
        ConsensusModule.launch(consensus);
        InventoryService service = new InventoryService(
                inventory, () -> ClusterControl.ToggleState.SNAPSHOT.toggle(consensus.controlToggleCounter()));
        ClusteredServiceContainer.launch(new ClusteredServiceContainer.Context()
                .aeronDirectoryName(settings.getAeronDirectoryName())
                .archiveContext(settings.createArchiveClientContext())
                .clusterDir(settings.getClusterDirectory())
                .markFileDir(settings.getMarkFileDirectory("cluster"))
                .snapshotChannel("aeron:ipc?alias=snapshot|term-length=64m|mtu=32768")
                .clusteredService(service)
                .idleStrategySupplier(AeronSettings::createIdleStrategy)
                .errorHandler(AeronReplica::logError)
                .terminationHook(AeronReplica::handleTermination));
        StatusEndpoint.serveStatus(arguments, inventory, () -> getStatus(consensus, service));
    }

    private static ConsensusStatus getStatus(ConsensusModule.Context consensus, InventoryService service) {
        boolean isMember = ElectionState.get(consensus.electionStateCounter()) == ElectionState.CLOSED;
        long checkpointIndex = service.getCheckpointIndex();
        // A snapshot is usable only when the consensus module has added its own part.
        boolean isCheckpointComplete =
                ConsensusModule.State.get(consensus.moduleStateCounter()) == ConsensusModule.State.ACTIVE;
        return new ConsensusStatus(
                isMember && Cluster.Role.get(consensus.clusterNodeRoleCounter()) == Cluster.Role.LEADER,
                isMember,
                consensus.leadershipTermIdCounter().get(),
                consensus.commitPositionCounter().get(),
                isCheckpointComplete ? checkpointIndex : 0);
    }

    static void logError(Throwable error) {
        LOGGER.warn("Aeron reports an error", error);
    }

    private static void handleTermination() {
        ReplicaLifecycle.haltProcess(new IllegalStateException("an Aeron agent has terminated"));
    }
}
