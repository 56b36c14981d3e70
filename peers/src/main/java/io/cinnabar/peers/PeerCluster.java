package io.cinnabar.peers;

import io.cinnabar.benchmark.system.SystemSettings;
import io.cinnabar.localcluster.Directories;
import io.cinnabar.localcluster.LocalClusterOptions;
import io.cinnabar.localcluster.LoopbackPorts;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.peers.replica.PortLayout;
import io.cinnabar.peers.replica.ReplicaArguments;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** The replica processes of a peer, on the loopback address. They end with {@link #close} or with this JVM. */
public final class PeerCluster implements AutoCloseable {
    /** What {@code bin/cinnabar} sets for a Cinnabar replica, whose state is allocated in the same way. */
    private static final String MALLOC_TUNABLES = "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864";

    private final PortLayout ports;
    private final Path directory;
    private final boolean isDirectoryTemporary;
    private final Path sharedMemoryDirectory;
    private final List<ReplicaProcess> replicas;
    private final Thread shutdownHook = new Thread(this::releaseResources, "peer-cluster-shutdown");

    /** Starts every replica. The start arguments of {@code settings} are JVM options that follow {@code javaOptions}. */
    public PeerCluster(SystemSettings settings, Class<?> mainClass, List<String> javaOptions) {
        LocalClusterOptions options = settings.cluster();
        if (settings.clientPropertiesFile() != null || options.isTlsEnabled()) {
            throw new IllegalArgumentException(
                    "system=%s supports neither --cluster nor --tls".formatted(settings.name()));
        }
        String name = "cinnabar-%s-%s".formatted(settings.name(), UUID.randomUUID());
        Path requestedDirectory = options.directory();
        isDirectoryTemporary = requestedDirectory == null;
        directory = requestedDirectory == null
                ? Path.of(System.getProperty("java.io.tmpdir"), name)
                : requestedDirectory.toAbsolutePath();
        sharedMemoryDirectory = Path.of("/dev/shm", name);
        ports = new PortLayout(
                LoopbackPorts.findFreeRange(options.replicaCount() * PortLayout.PORTS_PER_REPLICA),
                options.replicaCount());
        List<String> command = createJavaCommand(javaOptions);
        command.addAll(options.startArguments());
        command.add(mainClass.getName());
        replicas = ports.streamReplicaIds()
                .mapToObj(replicaId -> createReplica(replicaId, command))
                .toList();
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        if (options.diskBytes() != 0) {
            replicas.forEach(replica -> replica.mountLimitedDisk(options.diskBytes()));
        }
        replicas.forEach(replica -> replica.start(ReplicaArguments.FIRST_START_FLAG));
    }

    public PortLayout getPorts() {
        return ports;
    }

    /** Returns a path in memory that does not exist until someone creates it, and is deleted with the cluster. */
    public Path getSharedMemoryDirectory() {
        return sharedMemoryDirectory;
    }

    List<ReplicaProcess> getReplicas() {
        return replicas;
    }

    @Override
    public void close() {
        releaseResources();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    private synchronized void releaseResources() {
        replicas.forEach(ReplicaProcess::close);
        Directories.delete(sharedMemoryDirectory);
        if (isDirectoryTemporary) {
            Directories.delete(directory);
        }
    }

    /** Starts from the options of a Cinnabar replica, so that a peer gains from any tuning of the JVM for the inventory. */
    private static List<String> createJavaCommand(List<String> javaOptions) {
        Path binDirectory = Path.of(System.getProperty("cinnabar.home"), "bin");
        List<String> command = new ArrayList<>(List.of(
                "env",
                "GLIBC_TUNABLES=" + System.getenv().getOrDefault("GLIBC_TUNABLES", MALLOC_TUNABLES),
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + binDirectory.resolve("jvm.options"),
                "@" + binDirectory.resolve("replica.options"),
                "-XX:+UseTransparentHugePages",
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(javaOptions);
        return command;
    }

    private ReplicaProcess createReplica(int replicaId, List<String> javaCommand) {
        Path dataDirectory = directory.resolve("replica-" + replicaId).resolve("data");
        try {
            Files.createDirectories(dataDirectory.getParent());
            Files.createDirectory(dataDirectory);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create a new dataDirectory=" + dataDirectory, e);
        }
        List<String> command = new ArrayList<>(javaCommand);
        command.addAll(
                new ReplicaArguments(replicaId, ports, dataDirectory, sharedMemoryDirectory, false).toCommonWords());
        return new ReplicaProcess(command, dataDirectory, directory.resolve("replica-" + replicaId + ".log"));
    }
}
