package io.cinnabar.server.security;

import io.cinnabar.client.SettingsFiles;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.protocol.wire.TokenProof;
import io.cinnabar.server.config.ClusterFile;
import io.cinnabar.server.config.ClusterLock;
import io.cinnabar.server.config.ClusterSuccession;
import io.cinnabar.server.config.Generations;
import io.cinnabar.server.config.ReaderDirectories;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.transport.security.Credential;
import io.cinnabar.transport.security.FormerTokensMarker;
import io.cinnabar.transport.security.PrivateFiles;
import io.cinnabar.transport.security.ReplicaSubject;
import io.cinnabar.transport.security.RetailLimits;
import io.cinnabar.transport.security.SecurityFiles;
import io.cinnabar.transport.security.ServerSecurity;
import io.cinnabar.transport.security.TokenEntry;
import io.cinnabar.transport.security.TokenFormat;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * Creates and changes the credentials in a cluster directory. A running replica follows its own security directory;
 * for one on another machine, the operator copies the changed files there. Every file has mode 0600. A command
 * holds the {@link ClusterLock} from {@link #open} to its last change.
 *
 * <pre>
 * client.properties         addresses and cluster id; with TLS, the token named "admin"
 * client-NAME.properties    the same for every other token
 * ca.pem                    the CA certificate, for clients
 * authority/                the CA key and the list of tokens; no replica needs them
 * replica-N/security/       the CA certificate, the replica's key and certificate, and the tokens' hashes
 * </pre>
 */
public final class CredentialIssuer {
    public static final String CLIENT_PROPERTIES = "client.properties";

    private static final String AUTHORITY_DIRECTORY_NAME = "authority";
    private static final String ADMIN_TOKEN_NAME = "admin";
    private static final String PREVIOUS_TOKEN_SUFFIX = ".previous";

    /** An empty file in the authority's directory, if the cluster, or that of its backup, may have run without TLS. */
    private static final String PLAIN_CLUSTER_MARKER = "ran-without-tls";

    /** An empty file in the authority's directory, until a new CA has issued everything. A repetition starts again. */
    private static final String PENDING_MARKER = "pending";

    private final Path clusterDirectory;
    private final Path authorityDirectory;
    private final ClusterConfiguration configuration;

    public CredentialIssuer(Path clusterDirectory, ClusterConfiguration configuration) {
        this.clusterDirectory = clusterDirectory;
        this.authorityDirectory = clusterDirectory.resolve(AUTHORITY_DIRECTORY_NAME);
        this.configuration = configuration;
    }

    /** Writes what a new cluster needs: with TLS if {@code forceTls} or if any address is not on loopback. */
    public static void format(Path clusterDirectory, ClusterConfiguration configuration, boolean forceTls)
            throws IOException {
        format(clusterDirectory, configuration, forceTls, /* isRestored= */ false);
    }

    /** If {@code isRestored}, the state may have keys without a scope: a backup does not say when TLS was enabled. */
    public static void format(
            Path clusterDirectory, ClusterConfiguration configuration, boolean forceTls, boolean isRestored)
            throws IOException {
        CredentialIssuer issuer = new CredentialIssuer(clusterDirectory, configuration);
        ClusterFile.write(clusterDirectory, configuration);
        if (forceTls
                || !configuration.addresses().stream().map(ReplicaAddress::host).allMatch(ServerSecurity::isLoopback)) {
            issuer.createAuthority(/* mayFollowPlainCluster= */ isRestored);
        } else {
            PrivateFiles.writeFile(clusterDirectory.resolve(CLIENT_PROPERTIES), issuer.formatClientProperties());
        }
    }

    public static CredentialIssuer open(Path clusterDirectory) throws IOException {
        return new CredentialIssuer(clusterDirectory, ClusterFile.read(clusterDirectory));
    }

    public ClusterConfiguration getConfiguration() {
        return configuration;
    }

    public boolean hasAuthority() {
        return Files.exists(authorityDirectory.resolve(SecurityFiles.AUTHORITY_CREDENTIAL))
                && Files.notExists(authorityDirectory.resolve(PENDING_MARKER));
    }

    /** Throws if a new replica at {@code address} needs a certificate that this directory cannot issue. */
    public void requireAuthorityFor(ReplicaAddress address) {
        boolean needsTls = SecurityFiles.hasCredentials(clusterDirectory) || !ServerSecurity.isLoopback(address.host());
        if (needsTls && !hasAuthority()) {
            throw new IllegalArgumentException("address=%s needs a certificate, but directory=%s has no authority/"
                    .formatted(address, clusterDirectory));
        }
    }

    public static void markRestoredReplica(Path clusterDirectory, int replicaId) throws IOException {
        FormerTokensMarker.create(clusterDirectory);
        FormerTokensMarker.create(resolveSecurityDirectory(clusterDirectory, replicaId));
    }

    public static Path resolveSecurityDirectory(Path clusterDirectory, int replicaId) {
        return clusterDirectory.resolve(ReaderIds.formatName(replicaId)).resolve("security");
    }

    /**
     * Replaces a restored cluster's CA and tokens by those in {@code formerDirectory}, and copies its clients' files with
     * this cluster's id and addresses. The replicas get new certificates, which name that id.
     */
    public void adoptCredentials(Path formerDirectory) throws IOException {
        for (TokenEntry entry : listTokens()) {
            Files.delete(resolveClientProperties(entry.name()));
        }
        CredentialIssuer former = open(formerDirectory);
        for (String name : List.of(SecurityFiles.AUTHORITY_CREDENTIAL, SecurityFiles.REVOKED_TOKENS)) {
            if (Files.exists(former.authorityDirectory.resolve(name))) {
                PrivateFiles.writeFile(
                        authorityDirectory.resolve(name),
                        SettingsFiles.readText(former.authorityDirectory.resolve(name)));
            }
        }
        writeTokens(former.listTokens());
        for (int replicaId : configuration.getReplicaIds().toArray()) {
            issueCertificate(replicaId);
        }
        PrivateFiles.writeFile(
                clusterDirectory.resolve(SecurityFiles.CA_CERTIFICATE),
                SettingsFiles.readText(
                        resolveSecurityDirectory(clusterDirectory, 1).resolve(SecurityFiles.CA_CERTIFICATE)));
        for (TokenEntry entry : listTokens()) {
            Path file = former.resolveClientProperties(entry.name());
            if (Files.exists(file)) {
                writeClientProperties(
                        entry.name(),
                        SettingsFiles.readProperties(file)
                                .getProperty("token", "")
                                .strip());
            }
        }
    }

    /** Gives an existing cluster a new CA. Whether it ever ran without TLS is unknown once the former CA is deleted. */
    public void enableTls() throws IOException {
        createAuthority(/* mayFollowPlainCluster= */ true);
    }

    /** Generates the CA, a certificate for each replica, and a token for each role but retail, named after it. */
    private void createAuthority(boolean mayFollowPlainCluster) throws IOException {
        Path authorityFile = authorityDirectory.resolve(SecurityFiles.AUTHORITY_CREDENTIAL);
        Path pendingMarker = authorityDirectory.resolve(PENDING_MARKER);
        if (hasAuthority()) {
            throw new FileAlreadyExistsException(authorityFile.toString(), null, "the cluster already has a CA");
        }
        PrivateFiles.writeFile(pendingMarker, "");
        if (mayFollowPlainCluster) {
            markPlainCluster();
        }
        try {
            Credential authority =
                    CertificateAuthority.generate(configuration.clusterId()).credential();
            PrivateFiles.writeFile(authorityFile, authority.encode());
            PrivateFiles.writeFile(
                    clusterDirectory.resolve(SecurityFiles.CA_CERTIFICATE), authority.encodeCertificate());
        } catch (GeneralSecurityException failure) {
            throw new IOException("cannot generate the CA: " + failure.getMessage(), failure);
        }
        writeTokens(List.of());
        for (int replicaId : configuration.getReplicaIds().toArray()) {
            issueCertificate(replicaId);
        }
        for (int readerId : ReaderDirectories.listReaders(clusterDirectory).keySet()) {
            issueCertificate(readerId);
        }
        for (Role role : EnumSet.range(Role.READ, Role.ADMIN)) {
            issueToken(role.name().toLowerCase(Locale.ROOT), role);
        }
        FileSystem authorityFiles = PrivateFiles.openDirectory(authorityDirectory);
        authorityFiles.delete(PENDING_MARKER);
        authorityFiles.syncDirectory();
    }

    /** Writes the replica's whole security directory, with a new key and certificate, and returns the directory. */
    public Path issueCertificate(int replicaId) throws IOException {
        ReplicaAddress address = ReaderIds.isReader(replicaId)
                ? ReaderDirectories.listReaders(clusterDirectory).get(replicaId)
                : configuration.getAddress(replicaId);
        if (address == null) {
            throw new IllegalArgumentException("%s is not in file=%s"
                    .formatted(ReaderIds.formatName(replicaId), clusterDirectory.resolve(ReaderDirectories.FILE_NAME)));
        }
        String host = address.host();
        X500Principal subject = new ReplicaSubject(
                        configuration.clusterId(), replicaId, Generations.readLatest(clusterDirectory, replicaId))
                .toPrincipal();
        Path directory = resolveSecurityDirectory(clusterDirectory, replicaId);
        Path authorityFile = authorityDirectory.resolve(SecurityFiles.AUTHORITY_CREDENTIAL);
        try {
            Credential authority = Credential.parse(SettingsFiles.readText(authorityFile));
            Credential replica = new CertificateAuthority(authority)
                    .issueCertificate(subject, host, ClusterSuccession.readAncestors(clusterDirectory));
            PrivateFiles.writeFile(directory.resolve(SecurityFiles.CA_CERTIFICATE), authority.encodeCertificate());
            writeTokenFiles(directory, listTokens());
            PrivateFiles.writeFile(directory.resolve(SecurityFiles.REPLICA_CREDENTIAL), replica.encode());
        } catch (GeneralSecurityException failure) {
            throw new IOException("cannot sign with %s: %s".formatted(authorityFile, failure.getMessage()), failure);
        }
        return directory;
    }

    /** Omits revoked tokens, which an interrupted revocation or an earlier release may have left in the list. */
    public List<TokenEntry> listTokens() throws IOException {
        List<String> revokedHashes =
                listRevokedTokens().stream().map(TokenEntry::hash).toList();
        return readTokens(authorityDirectory.resolve(SecurityFiles.TOKENS)).stream()
                .filter(entry -> !revokedHashes.contains(entry.hash()))
                .toList();
    }

    private List<TokenEntry> listRevokedTokens() throws IOException {
        Path file = authorityDirectory.resolve(SecurityFiles.REVOKED_TOKENS);
        return Files.notExists(file) ? List.of() : readTokens(file);
    }

    /** Adds a token and returns its client properties file, which is the only place that holds the token itself. */
    public Path issueToken(String name, Role role) throws IOException {
        return issueToken(name, role, role == Role.RETAIL ? RetailLimits.DEFAULT : null);
    }

    /** Only a retailer has {@code limits}. */
    public Path issueToken(String name, Role role, @Nullable RetailLimits limits) throws IOException {
        List<TokenEntry> entries = new ArrayList<>(listTokens());
        requireUnusedName(entries, name);
        return addToken(entries, name, role, limits);
    }

    /** Changes the limits of a retailer's token, and of the one that it has replaced. */
    public void updateLimits(String name, UnaryOperator<RetailLimits> change) throws IOException {
        List<TokenEntry> entries = new ArrayList<>(listTokens());
        RetailLimits limits = change.apply(entries.stream()
                .filter(entry -> entry.name().equals(name))
                .map(TokenEntry::limits)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("no token with role=retail has name='%s'".formatted(name))));
        entries.replaceAll(entry -> entry.role() == Role.RETAIL
                        && List.of(name, getPreviousName(name)).contains(entry.name())
                ? entry.withLimits(limits)
                : entry);
        writeTokens(entries);
    }

    /** Issues a new token with the name and role of an existing one, which stays valid as {@link #getPreviousName}. */
    public Path rotateToken(String name) throws IOException {
        List<TokenEntry> entries = new ArrayList<>(listTokens());
        requireUnusedName(entries, getPreviousName(name));
        TokenEntry previous = entries.stream()
                .filter(entry -> entry.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no token has name='%s'".formatted(name)));
        entries.set(entries.indexOf(previous), previous.withName(getPreviousName(name)));
        return addToken(entries, name, previous.role(), previous.limits());
    }

    public static String getPreviousName(String name) {
        return name + PREVIOUS_TOKEN_SUFFIX;
    }

    private void markPlainCluster() throws IOException {
        PrivateFiles.writeFile(authorityDirectory.resolve(PLAIN_CLUSTER_MARKER), "");
    }

    private static void requireUnusedName(List<TokenEntry> entries, String name) {
        if (entries.stream().anyMatch(entry -> entry.name().equals(name))) {
            throw new IllegalArgumentException("a token with name='%s' already exists".formatted(name));
        }
    }

    private Path addToken(List<TokenEntry> entries, String name, Role role, @Nullable RetailLimits limits)
            throws IOException {
        String secret;
        try {
            secret = TokenProof.generateSecret();
        } catch (GeneralSecurityException failure) {
            throw new IOException("cannot generate a token: " + failure.getMessage(), failure);
        }
        String token = TokenFormat.TOKEN_PREFIX + name + "."
                + secret
                + (hasFormerScopes(entries, name, role) ? TokenFormat.FORMER_SCOPES_SUFFIX : "");
        entries.add(TokenEntry.create(name, role, token, limits));
        Path file = writeClientProperties(name, token);
        writeTokens(entries);
        return file;
    }

    /** A random UUID belongs to a retailer's name, but is one key for all other roles. */
    private boolean hasFormerScopes(List<TokenEntry> entries, String name, Role role) throws IOException {
        return Files.exists(authorityDirectory.resolve(PLAIN_CLUSTER_MARKER))
                || Stream.concat(entries.stream(), listRevokedTokens().stream())
                        .filter(entry -> List.of(name, getPreviousName(name)).contains(entry.name()))
                        .anyMatch(entry -> (entry.role() == Role.RETAIL) != (role == Role.RETAIL));
    }

    private Path writeClientProperties(String name, String token) throws IOException {
        Path file = resolveClientProperties(name);
        PrivateFiles.writeFile(
                file,
                formatClientProperties()
                        + "certificate-authority=%s\ntoken=%s\n".formatted(SecurityFiles.CA_CERTIFICATE, token));
        return file;
    }

    /**
     * Removes a token from the files, and returns every token ever revoked under that name, for a {@link
     * RevocationChecker}. It may be repeated until each replica has the new tokens file.
     */
    public List<TokenEntry> revokeToken(String name) throws IOException {
        Predicate<TokenEntry> hasName = entry -> entry.name().equals(name);
        List<TokenEntry> entries = listTokens();
        List<TokenEntry> revoked = Stream.concat(
                        listRevokedTokens().stream(), entries.stream().filter(hasName))
                .distinct()
                .toList();
        if (revoked.stream().noneMatch(hasName)) {
            throw new IllegalArgumentException("no token has name='%s'".formatted(name));
        }
        // The token's client file may be the last one that lists the replicas.
        ClusterFile.writeIfAbsent(clusterDirectory, configuration);
        PrivateFiles.writeFile(
                authorityDirectory.resolve(SecurityFiles.REVOKED_TOKENS), TokenEntry.formatFile(revoked));
        writeTokens(entries.stream().filter(hasName.negate()).toList());
        Files.deleteIfExists(resolveClientProperties(name));
        return revoked.stream().filter(hasName).toList();
    }

    /**
     * Adds to the tokens files the revocations that release 0.3.0 recorded only for the authority. Returns whether it changed
     * them, and false if {@code clusterDirectory} has no authority. Takes the {@link ClusterLock}.
     */
    public static boolean publishRevocations(Path clusterDirectory) throws IOException {
        Path authority = clusterDirectory.resolve(AUTHORITY_DIRECTORY_NAME);
        if (!Files.exists(authority.resolve(SecurityFiles.REVOKED_TOKENS))) {
            return false;
        }
        Set<String> publishedHashes =
                TokenEntry.parseRevokedHashes(SettingsFiles.readText(authority.resolve(SecurityFiles.TOKENS)));
        if (open(clusterDirectory).listRevokedTokens().stream()
                .map(TokenEntry::hash)
                .allMatch(publishedHashes::contains)) {
            return false;
        }
        ClusterLock.runLocked(clusterDirectory, () -> {
            CredentialIssuer issuer = open(clusterDirectory);
            issuer.writeTokens(issuer.listTokens());
        });
        return true;
    }

    private static List<TokenEntry> readTokens(Path file) throws IOException {
        try {
            return TokenEntry.parseFile(SettingsFiles.readText(file));
        } catch (IllegalArgumentException invalid) {
            throw new IllegalArgumentException(file + ": " + invalid.getMessage(), invalid);
        }
    }

    private Path resolveClientProperties(String tokenName) {
        return clusterDirectory.resolve(
                tokenName.equals(ADMIN_TOKEN_NAME) ? CLIENT_PROPERTIES : "client-%s.properties".formatted(tokenName));
    }

    private String formatClientProperties() {

        return "addresses=%s\ncluster-id=%s\n".formatted(configuration.formatAddresses(), configuration.clusterId());
    }

    /** Writes the authority's copy last, so that an interrupted change can be repeated. */
    private void writeTokens(List<TokenEntry> entries) throws IOException {
        for (int replicaId : configuration.getReplicaIds().toArray()) {
            writeTokenFiles(resolveSecurityDirectory(clusterDirectory, replicaId), entries);
        }
        for (int readerId : ReaderDirectories.listReaders(clusterDirectory).keySet()) {
            writeTokenFiles(resolveSecurityDirectory(clusterDirectory, readerId), entries);
        }
        writeTokenFiles(authorityDirectory, entries);
    }

    private void writeTokenFiles(Path directory, List<TokenEntry> entries) throws IOException {
        PrivateFiles.writeFile(
                directory.resolve(SecurityFiles.TOKENS), TokenEntry.formatFile(entries, listRevokedTokens()));
    }
}
