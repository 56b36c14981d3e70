package io.cinnabar.peers.aeron;

import io.aeron.archive.Archive;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ConsensusModule;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import io.cinnabar.peers.replica.PortLayout;
import io.cinnabar.peers.replica.ReplicaArguments;
import java.io.File;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NoOpLock;

/** The configuration of one replica's Aeron components. Member ids are replica ids minus 1. */
record AeronSettings(ReplicaArguments arguments) {
    /** A channel on a port that the operating system chooses. */
    static final String EPHEMERAL_CHANNEL = "aeron:udp?endpoint=" + PortLayout.HOST + ":0";

    /** A message may have an eighth of the term's length. */
    static final String INGRESS_CHANNEL = "aeron:udp?term-length=8m";

    private static final String LOCAL_CONTROL_CHANNEL = "aeron:ipc?term-length=64k";
    private static final int SOCKET_BUFFER_BYTES = 4 << 20;
    private static final long HEARTBEAT_TIMEOUT_MILLIS = Long.getLong("aeron.heartbeatTimeoutMillis", 2000);

    /**
     * Whether idle agents yield instead of parking, with one thread for both directions of the network. It gave the
     * lowest p99, so turn it on for latency and throughput. It is off because five replicas then occupy 20 cores. See
     * journal/peers.md.
     */
    private static final boolean IS_YIELDING = Boolean.getBoolean("aeron.yieldWhenIdle");

    /** Data is synced, as by {@code fdatasync}, before it counts as recorded. */
    private static final int FILE_SYNC_LEVEL = 1;

    /** In the order of Aeron's member list. */
    enum Port {
        INGRESS,
        CONSENSUS,
        LOG,
        CATCH_UP,
        ARCHIVE;

        String getEndpoint(PortLayout ports, int replicaId) {
            return PortLayout.HOST + ":" + ports.getLibraryPort(replicaId, ordinal());
        }
    }

    static IdleStrategy createIdleStrategy() {
        return IS_YIELDING ? new BackoffIdleStrategy(100, 100_000, 1000, 200_000) : createParkingIdleStrategy();
    }

    private static IdleStrategy createParkingIdleStrategy() {
        return new BackoffIdleStrategy(100, 2, 1000, 200_000);
    }

    static MediaDriver.Context createDriverContext(Path aeronDirectory) {
        return new MediaDriver.Context()
                .aeronDirectoryName(aeronDirectory.toString())
                .dirDeleteOnStart(true)
                .threadingMode(IS_YIELDING ? ThreadingMode.SHARED_NETWORK : ThreadingMode.DEDICATED)
                .sharedNetworkIdleStrategy(createIdleStrategy())
                .senderIdleStrategy(createIdleStrategy())
                .receiverIdleStrategy(createIdleStrategy())
                .mtuLength(8 * 1024)
                .ipcMtuLength(8 * 1024)
                .socketSndbufLength(SOCKET_BUFFER_BYTES)
                .socketRcvbufLength(SOCKET_BUFFER_BYTES)
                .initialWindowLength(SOCKET_BUFFER_BYTES / 2);
    }

    static String joinReplicas(PortLayout ports, String separator, IntFunction<String> formatter) {
        return ports.streamReplicaIds().mapToObj(formatter).collect(Collectors.joining(separator));
    }

    /** Returns the directory of what does not outlive the process: Aeron's buffers and its mark files. */
    Path getVolatileDirectory() {
        return arguments.sharedMemoryDirectory().resolve("replica-" + arguments.replicaId());
    }

    String getAeronDirectoryName() {
        return getVolatileDirectory().resolve("driver").toString();
    }

    File getArchiveDirectory() {
        return arguments.dataDirectory().resolve("archive").toFile();
    }

    File getClusterDirectory() {
        return arguments.dataDirectory().resolve("cluster").toFile();
    }

    File getMarkFileDirectory(String component) {
        return getVolatileDirectory().resolve(component).toFile();
    }

    String getEndpoint(Port port) {
        return port.getEndpoint(arguments.ports(), arguments.replicaId());
    }

    Archive.Context createArchiveContext() {
        return new Archive.Context()
                .aeronDirectoryName(getAeronDirectoryName())
                .archiveDir(getArchiveDirectory())
                .markFileDir(getMarkFileDirectory("archive"))
                .controlChannel("aeron:udp?endpoint=" + getEndpoint(Port.ARCHIVE))
                .localControlChannel(LOCAL_CONTROL_CHANNEL)
                .replicationChannel(EPHEMERAL_CHANNEL)
                .recordingEventsEnabled(false)
                .threadingMode(ArchiveThreadingMode.DEDICATED)
                .recorderIdleStrategySupplier(AeronSettings::createIdleStrategy)
                .replayerIdleStrategySupplier(AeronSettings::createParkingIdleStrategy)
                .fileIoMaxLength(4 << 20)
                .fileSyncLevel(FILE_SYNC_LEVEL)
                .catalogFileSyncLevel(FILE_SYNC_LEVEL)
                .errorHandler(AeronReplica::logError);
    }

    AeronArchive.Context createArchiveClientContext() {
        return new AeronArchive.Context()
                .lock(NoOpLock.INSTANCE)
                .aeronDirectoryName(getAeronDirectoryName())
                .controlRequestChannel(LOCAL_CONTROL_CHANNEL)
                .controlResponseChannel(LOCAL_CONTROL_CHANNEL);
    }

    ConsensusModule.Context createConsensusContext() {
        long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(HEARTBEAT_TIMEOUT_MILLIS);
        return new ConsensusModule.Context()
                .aeronDirectoryName(getAeronDirectoryName())
                .archiveContext(createArchiveClientContext())
                .clusterDir(getClusterDirectory())
                .markFileDir(getMarkFileDirectory("cluster"))
                .clusterMemberId(arguments.replicaId() - 1)
                .clusterMembers(joinReplicas(arguments.ports(), "|", this::formatMember))
                .ingressChannel(INGRESS_CHANNEL)
                .logChannel("aeron:udp?term-length=64m")
                .replicationChannel(EPHEMERAL_CHANNEL)
                .fileSyncLevel(FILE_SYNC_LEVEL)
                .maxConcurrentSessions(64)
                .sessionTimeoutNs(TimeUnit.SECONDS.toNanos(30))
                .leaderHeartbeatTimeoutNs(timeoutNanos)
                .leaderHeartbeatIntervalNs(timeoutNanos / 10)
                .electionTimeoutNs(timeoutNanos / 2)
                .electionStatusIntervalNs(timeoutNanos / 50)
                .startupCanvassTimeoutNs(10 * timeoutNanos)
                .idleStrategySupplier(AeronSettings::createIdleStrategy);
    }

    private String formatMember(int replicaId) {
        StringBuilder member = new StringBuilder().append(replicaId - 1);
        for (Port port : Port.values()) {
            member.append(',').append(port.getEndpoint(arguments.ports(), replicaId));
        }
        return member.toString();
    }
}
