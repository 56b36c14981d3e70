package io.cinnabar.localcluster;

import io.cinnabar.client.ClientSettings;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.config.ReaderDirectories;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.RuntimeDirectory;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.io.File;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of replica processes on the loopback address. Thread-safe.
 *
 * <p>Replicas run through {@code bin/cinnabar} in the directory that the system property {@code cinnabar.home} names.
 * They end with {@link #close}, or with this JVM however it ends.
 */
public final class LocalCluster implements AutoCloseable {
    private final Path directory;
    private final boolean isDirectoryTemporary;
    private final List<ReplicaAddress> addresses;

    /** Those of the formatted cluster, and then the spare ones. */
    private final List<ReplicaAddress> voterAddresses;

    private final @Nullable PeerNetwork peerNetwork;
    private final @Nullable SiteNetwork sites;
    private final List<ReplicaProcess> replicas;
    private final List<ReplicaAddress> readerAddresses;
    private final List<ReplicaProcess> readers;
    private final Thread shutdownHook = new Thread(this::releaseResources, "local-cluster-shutdown");

    private LocalCluster(LocalClusterOptions options) {
        Path requestedDirectory = options.directory();
        isDirectoryTemporary = requestedDirectory == null;
        directory = requestedDirectory == null ? createTemporaryDirectory() : requestedDirectory.toAbsolutePath();
        int voterCount = options.replicaCount() + options.spareCount();
        int memberCount = voterCount + options.readerCount();
        int basePort = options.basePort() != 0
                ? options.basePort()
                : LoopbackPorts.findFreeRange(memberCount * ReplicaAddress.PORT_COUNT);
        List<ReplicaAddress> allAddresses = IntStream.range(0, memberCount)
                .mapToObj(index -> new ReplicaAddress("127.0.0.1", basePort + index * ReplicaAddress.PORT_COUNT))
                .toList();
        addresses = allAddresses.subList(0, options.replicaCount());
        voterAddresses = allAddresses.subList(0, voterCount);
        readerAddresses = allAddresses.subList(voterCount, memberCount);
        sites = options.sites();
        peerNetwork = options.hasPeerProxies() ? new PeerNetwork(voterAddresses, sites) : null;
        replicas = IntStream.rangeClosed(1, voterCount)
                .mapToObj(replicaId -> createReplica(replicaId, options.startArguments()))
                .toList();
        readers = IntStream.rangeClosed(1, options.readerCount())
                .mapToObj(number -> createReplica(ReaderIds.toMemberId(number), options.startArguments()))
                .toList();
    }

    /** Formats a new cluster and starts no replica. */
    public static LocalCluster format(LocalClusterOptions options) {
        LocalCluster cluster = new LocalCluster(options);
        Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
        try {
            cluster.runFormatCommand(options.isTlsEnabled());
            cluster.addReaders();
            if (options.diskBytes() != 0) {
                cluster.formatLimitedDisks(options.diskBytes());
            }
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
        return cluster;
    }

    /** Formats a new cluster and starts every replica, without waiting until they serve. */
    public static LocalCluster start(LocalClusterOptions options) {
        LocalCluster cluster = format(options);
        cluster.getReplicas().forEach(ReplicaProcess::start);
        cluster.readers.forEach(ReplicaProcess::start);
        return cluster;
    }

    public Path getDirectory() {
        return directory;
    }

    /** Returns the file with the addresses and credentials that a client needs. */
    public Path getClientPropertiesFile() {
        return directory.resolve("client.properties");
    }

    /** Returns the address of each replica; element 0 is replica 1. */
    public List<ReplicaAddress> getAddresses() {
        return addresses;
    }

    /** Returns the proxies between the replicas, if the options asked for them. */
    public Optional<PeerNetwork> getPeerNetwork() {
        return Optional.ofNullable(peerNetwork);
    }

    /** Returns the settings of a client in {@link SiteNetwork#HOME_SITE}, or {@code settings} if there are no sites. */
    public ClientSettings placeClient(ClientSettings settings) {
        return sites == null
                ? settings
                : settings.toBuilder()
                        .site(SiteNetwork.HOME_SITE)
                        .addresses(Stream.concat(
                                        getPeerNetwork().orElseThrow().listClientAddresses().stream(),
                                        readerAddresses.stream().map(ReplicaAddress::toString))
                                .toList())
                        .discoverMembers(false)
                        .build();
    }

    /** Returns the replicas of the formatted cluster; element 0 is replica 1. */
    public List<ReplicaProcess> getReplicas() {
        return replicas.subList(0, addresses.size());
    }

    /** Returns the ids that added voters get, if they are added in this order. */
    public List<Integer> listSpareIds() {
        return IntStream.rangeClosed(addresses.size() + 1, voterAddresses.size())
                .boxed()
                .toList();
    }

    public ReplicaAddress getAddress(int replicaId) {
        return voterAddresses.get(replicaId - 1);
    }

    /** Returns every reader; element 0 is reader-1. */
    public List<ReplicaProcess> getReaders() {
        return readers;
    }

    public ReplicaProcess getReplica(int replicaId) {
        return replicas.get(replicaId - 1);
    }

    /** Kills every replica, and deletes the directory if it is temporary. */
    @Override
    public void close() {
        releaseResources();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException e) {
            // The JVM is shutting down, and the hook has nothing left to do.
        }
    }

    private synchronized void releaseResources() {
        readers.forEach(ReplicaProcess::close);
        replicas.forEach(ReplicaProcess::close);
        getPeerNetwork().ifPresent(PeerNetwork::close);
        if (isDirectoryTemporary) {
            deleteCluster(directory);
        }
    }

    /** Deletes the directory of a stopped cluster, if it exists, and its replicas' sync records. */
    public static void deleteCluster(Path clusterDirectory) {
        for (File child : Objects.requireNonNullElse(clusterDirectory.toFile().listFiles(), new File[0])) {
            Path dataDirectory = child.toPath().resolve(ClusterFormatter.DATA_DIRECTORY);
            if (Files.isDirectory(dataDirectory)) {
                RuntimeDirectory.DEFAULT.deleteFiles(dataDirectory);
            }
        }
        Directories.delete(clusterDirectory);
    }

    private void addReaders() {
        try {
            for (ReplicaAddress address : readerAddresses) {
                ReaderDirectories.addReader(
                        directory, address, sites == null ? "" : SiteNetwork.HOME_SITE, ReaderList.EMPTY);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ReplicaProcess createReplica(int replicaId, List<String> startArguments) {
        Path replicaDirectory = directory.resolve(ReaderIds.formatName(replicaId));
        List<String> command =
                new ArrayList<>(List.of(getLauncher(), "start", replicaDirectory.toString(), "--exit-with-parent"));
        command.addAll(startArguments);
        getPeerNetwork()
                .filter(_ -> !ReaderIds.isReader(replicaId))
                .ifPresent(network -> command.addAll(List.of("--peer-proxy", network.formatProxies(replicaId))));
        return new ReplicaProcess(
                command, replicaDirectory.resolve("data"), directory.resolve(ReaderIds.formatName(replicaId) + ".log"));
    }

    // Using the launcher also makes it build a changed checkout once, before several replicas start at the same time.
    private void runFormatCommand(boolean isTlsEnabled) {
        String addressList = addresses.stream().map(ReplicaAddress::toString).collect(Collectors.joining(","));
        List<String> command = new ArrayList<>(List.of("format", directory.toString(), "--replicas", addressList));
        if (sites != null) {
            command.add("--sites=" + String.join(",", sites.getLayout().names()));
            command.add(
                    "--preferred-sites=" + String.join(",", sites.getLayout().preferredNames()));
        }
        if (isTlsEnabled) {
            command.add("--tls");
        }
        runCommand(command);
    }

    /** Runs {@code cinnabar} with {@code arguments}, and returns its output. Throws if it fails. */
    public String runCommand(List<String> arguments) {
        List<String> command =
                Stream.concat(Stream.of(getLauncher()), arguments.stream()).toList();
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new IllegalStateException("command=%s failed: %s".formatted(command, output.strip()));
            }
            return output;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    // The format command refuses existing directories, and files that are moved to another disk count as a copy.
    private void formatLimitedDisks(long diskBytes) {
        Properties client = new Properties();
        try (Reader reader = Files.newBufferedReader(getClientPropertiesFile())) {
            client.load(reader);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        ClusterConfiguration cluster =
                new ClusterConfiguration(UUID.fromString(client.getProperty("cluster-id")), addresses);
        for (int replicaId = 1; replicaId <= replicas.size(); replicaId++) {
            ReplicaProcess replica = getReplica(replicaId);
            replica.mountLimitedDisk(diskBytes);
            ReplicaStorage.format(
                    new DiskFileSystem(replica.getDataDirectory()), DirectoryIdentity.of(cluster, replicaId));
        }
    }

    private static String getLauncher() {
        String home = System.getProperty("cinnabar.home");
        if (home == null) {
            throw new IllegalStateException("the system property cinnabar.home is not set");
        }
        return Path.of(home, "bin", "cinnabar").toString();
    }

    private static Path createTemporaryDirectory() {
        try {
            return Files.createTempDirectory("cinnabar-");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
