package io.cinnabar.server.config;

import io.cinnabar.client.SettingsFiles;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.Site;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.transport.security.FormerTokensMarker;
import io.cinnabar.transport.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Creates the directories of readers, and keeps their record in the cluster directory, by which tokens reach them. */
public final class ReaderDirectories {
    public static final String FILE_NAME = "readers.properties";

    private static final String LAST_NUMBER_KEY = "last-number";

    private ReaderDirectories() {}

    /** Returns the address of each reader that was added from this directory and not removed, by its member id. */
    public static SortedMap<Integer, ReplicaAddress> listReaders(Path clusterDirectory) throws IOException {
        SortedMap<Integer, ReplicaAddress> addressesById = new TreeMap<>();
        Properties properties = readRecord(clusterDirectory);
        try {
            for (String key : properties.stringPropertyNames()) {
                if (!key.equals(LAST_NUMBER_KEY)) {
                    addressesById.put(ReaderIds.parseReaderId(key), ReplicaAddress.parse(properties.getProperty(key)));
                }
            }
        } catch (IllegalArgumentException invalid) {
            throw new IllegalArgumentException(
                    "file=%s: %s".formatted(clusterDirectory.resolve(FILE_NAME), invalid.getMessage()), invalid);
        }
        return addressesById;
    }

    public static Path resolveDirectory(Path clusterDirectory, int readerId) {
        return clusterDirectory.resolve(ReaderIds.formatName(readerId));
    }

    /**
     * Creates the directory of a new reader, and returns its member id. The cluster learns of it when it starts.
     *
     * @param siteName empty for a reader without a site
     * @param known the readers that the cluster knows, which another copy of {@code clusterDirectory} may have added
     */
    public static int addReader(Path clusterDirectory, ReplicaAddress address, String siteName, ReaderList known)
            throws IOException {
        int[] readerId = new int[1];
        ClusterLock.runLocked(
                clusterDirectory, () -> readerId[0] = createDirectory(clusterDirectory, address, siteName, known));
        return readerId[0];
    }

    /** Returns the highest number that this directory has issued. */
    public static int readLastNumber(Path clusterDirectory) throws IOException {
        String text =
                readRecord(clusterDirectory).getProperty(LAST_NUMBER_KEY, "0").strip();
        // Release 0.3.0 wrote the digits of its locale.
        if (!text.matches("\\p{Nd}{1,4}")) {
            throw new IllegalArgumentException("file=%s: %s='%s' is not a reader's number"
                    .formatted(clusterDirectory.resolve(FILE_NAME), LAST_NUMBER_KEY, text));
        }
        return Integer.parseInt(text);
    }

    /** Follows the removal from the cluster. The reader's directory stays, since a process may still use it. */
    public static void forgetReader(Path clusterDirectory, int readerId) throws IOException {
        ClusterLock.runLocked(clusterDirectory, () -> {
            SortedMap<Integer, ReplicaAddress> readers = listReaders(clusterDirectory);
            readers.remove(readerId);
            writeRecord(
                    clusterDirectory,
                    Math.max(readLastNumber(clusterDirectory), ReaderIds.toNumber(readerId)),
                    readers);
        });
    }

    private static int createDirectory(Path clusterDirectory, ReplicaAddress address, String siteName, ReaderList known)
            throws IOException {
        ClusterConfiguration cluster = ClusterFile.read(clusterDirectory);
        SortedMap<Integer, ReplicaAddress> readers = listReaders(clusterDirectory);
        Map<Integer, ReplicaAddress> allReaders = new TreeMap<>(readers);
        known.readers().forEach(reader -> allReaders.put(reader.id(), ReplicaAddress.parse(reader.address())));
        if (allReaders.size() >= ReaderIds.MAX_READER_COUNT) {
            throw new IllegalArgumentException(
                    "the cluster has readerCount=%d, which is the limit".formatted(allReaders.size()));
        }
        Stream.concat(cluster.addresses().stream(), allReaders.values().stream())
                .forEach(address::requireDisjointPorts);
        Site site = Site.create(siteName, List.of());
        if (!site.isNamed() && Files.exists(clusterDirectory.resolve(SiteFile.NAME))) {
            throw new IllegalArgumentException("the cluster has sites, so a reader needs --site");
        }
        CredentialIssuer issuer = new CredentialIssuer(clusterDirectory, cluster);
        issuer.requireAuthorityFor(address);

        int number = 1 + Math.max(readLastNumber(clusterDirectory), known.lastNumber());
        int readerId = ReaderIds.toMemberId(number);
        Path directory = resolveDirectory(clusterDirectory, readerId);
        ClusterFormatter.requireAbsent(directory);
        // The record comes first, so that no reader can run that a revocation would omit.
        readers.put(readerId, address);
        writeRecord(clusterDirectory, number, readers);
        if (issuer.hasAuthority()) {
            issuer.issueCertificate(readerId);
        }
        if (FormerTokensMarker.isPresent(clusterDirectory)) {
            FormerTokensMarker.create(directory.resolve(ClusterFormatter.SECURITY_DIRECTORY));
        }
        PrivateFiles.writeFile(
                directory.resolve(ClusterFormatter.CONFIGURATION_FILE),
                """
                # Every option of `cinnabar start` can be set here, without its leading dashes.
                cluster-id=%s
                reader=%s
                reader-address=%s
                replicas=%s
                """.formatted(cluster.clusterId(), number, address, cluster.formatReplicas())
                        + (site.isNamed() ? "site=" + site.name() + "\n" : ""));
        return readerId;
    }

    private static Properties readRecord(Path clusterDirectory) throws IOException {
        Path file = clusterDirectory.resolve(FILE_NAME);
        return Files.notExists(file) ? new Properties() : SettingsFiles.readProperties(file);
    }

    private static void writeRecord(Path clusterDirectory, int lastNumber, Map<Integer, ReplicaAddress> readers)
            throws IOException {
        StringBuilder content =
                new StringBuilder("# Every reader's address, for `cinnabar token`, `certificate` and `member`.\n");
        content.append("%s=%s\n".formatted(LAST_NUMBER_KEY, lastNumber));
        readers.forEach(
                (readerId, address) -> content.append("%s=%s\n".formatted(ReaderIds.formatName(readerId), address)));
        Path file = clusterDirectory.resolve(FILE_NAME);
        PrivateFiles.writeFile(file, content.toString());
        PrivateFiles.inheritDirectoryOwner(file);
    }
}
