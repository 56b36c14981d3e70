package io.cinnabar.cli.server;

import io.cinnabar.backup.ArchiveRestore;
import io.cinnabar.backup.BackupHeader;
import io.cinnabar.cli.support.TimeConverter;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.feed.ChangeFeed;
import io.cinnabar.migration.ConvertingBackupReader;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.config.ClusterLock;
import io.cinnabar.server.config.ClusterSuccession;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.log.LogReset;
import io.cinnabar.transport.security.Predecessors;
import io.cinnabar.transport.security.PrivateFiles;
import io.cinnabar.transport.security.ServerSecurity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** {@code cinnabar restore}. */
@Command(
        name = "restore",
        description = "Creates a new cluster, with a new id, that starts from a backup or an archive.")
public final class RestoreCommand extends FormatCommand {
    @Option(names = "--from", paramLabel = "FILE", description = "The backup.")
    @Nullable
    Path backupFile;

    @Option(names = "--archive", paramLabel = "DIRECTORY", description = "The archive, in place of a backup.")
    @Nullable
    Path archive;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Restore what the archive has before this time, such as that of an event. Default: all.")
    @Nullable
    Instant endTime;

    @Option(
            names = "--accept-gap",
            description = "Restore although the archive lacks later entries, whose erasures are then not applied.")
    boolean acceptsGap;

    @Option(
            names = "--keep-credentials",
            paramLabel = "DIRECTORY",
            description = "Keep the CA and tokens in this directory of the former cluster. Needs --old-disks-erased.")
    @Nullable
    Path formerDirectory;

    @Option(
            names = "--old-disks-erased",
            description = "Confirms that no former replica can ever start again. HTTP clients could"
                    + " not tell them from the new ones, and both would sell the same seats.")
    boolean areOldDisksErased;

    @Option(
            names = "--no-tls",
            description = "On loopback, use neither TLS nor tokens, even if the backup's cluster may have used them.")
    boolean allowsUnauthenticated;

    @Mixin
    RetriesOption retries;

    private final List<UUID> ancestorIds = new ArrayList<>();
    private @Nullable Path file;
    private boolean dropsTokens;

    @Override
    public Integer call() throws IOException {
        if (allowsUnauthenticated
                && (isTlsForced
                        || !addresses.stream()
                                .map(address -> ReplicaAddress.parse(address).host())
                                .allMatch(ServerSecurity::isLoopback))) {
            throw new ParameterException(spec.commandLine(), "--no-tls needs loopback addresses, and excludes --tls");
        }
        if ((backupFile == null) == (archive == null) || (archive == null && (endTime != null || acceptsGap))) {
            throw new ParameterException(
                    spec.commandLine(),
                    "give either --from or --archive; only the latter takes --until and --accept-gap");
        }
        if ((formerDirectory != null) != areOldDisksErased || (formerDirectory != null && allowsUnauthenticated)) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--keep-credentials and --old-disks-erased need each other, and exclude --no-tls");
        }
        if (Files.isDirectory(directory)) {
            // Deletes what a killed restore from an archive has left.
            new ScratchDirectory(directory).close();
        }
        return archive == null ? restoreBackup(Objects.requireNonNull(backupFile)) : restoreArchive(archive);
    }

    private int restoreArchive(Path archiveDirectory) throws IOException {
        if (!Files.isDirectory(archiveDirectory)) {
            throw new IllegalArgumentException("archive=%s is not a directory".formatted(archiveDirectory));
        }
        PrivateFiles.openDirectory(directory);
        try (ScratchDirectory scratch = new ScratchDirectory(directory)) {
            Path merged = scratch.getPath().resolve("merged.backup");
            ArchiveRestore.End end = endTime == null
                    ? ArchiveRestore.End.NONE
                    : new ArchiveRestore.End(Long.MAX_VALUE, endTime.toEpochMilli());
            ArchiveRestore.Outcome outcome =
                    new ArchiveRestore(archiveDirectory, end, scratch.getPath(), acceptsGap).writeBackup(merged);
            outcome.gaps().forEach(gap -> spec.commandLine().getErr().println("warning: " + gap));
            spec.commandLine()
                    .getOut()
                    .printf(
                            "Replayed the archive up to index %d. It ends at %s, and later erasures removed the details of %d bookings.%n",
                            outcome.header().point().index(),
                            Instant.ofEpochMilli(outcome.checkedLogTime()),
                            outcome.erasedCount());
            return restoreBackup(merged);
        }
    }

    private int restoreBackup(Path source) throws IOException {
        file = source;
        BackupSummary backup = BackupSummary.verifyFile(source);
        ConvertingBackupReader.requireEndedRetries(source, retries.getNowMillis());
        backup.print(spec.commandLine().getOut());
        ancestorIds.add(backup.clusterId());
        if (formerDirectory != null) {
            FormerCluster former = new FormerCluster(formerDirectory);
            ClusterLock.runLocked(formerDirectory, () -> restoreWithCredentials(former, backup.clusterId()));
            return ExitCode.OK;
        }
        if (!backup.unauthenticated() && !allowsUnauthenticated) {
            isTlsForced = true;
            spec.commandLine().getOut().println("The new cluster uses TLS and new tokens.");
        }
        dropsTokens = !backup.unauthenticated() && allowsUnauthenticated;
        if (dropsTokens) {
            spec.commandLine()
                    .getOut()
                    .println("Over HTTP, a key that is not a random UUID still needs its application's former token.");
        }
        return super.call();
    }

    private void restoreWithCredentials(FormerCluster former, UUID backupClusterId) throws IOException {
        former.requireCredentials(backupClusterId);
        former.requireErasedDisks();
        ancestorIds.addAll(former.listClusterIds());
        isTlsForced = true;
        spec.commandLine().getOut().println("The CA and tokens stay. Java clients need the new cluster-id.");
        super.call();
    }

    @Override
    ClusterFormatter.InitialState getInitialState() {
        return this::writeInitialState;
    }

    private void writeInitialState(int replicaId, FileSystem dataDirectory) throws IOException {
        if (replicaId == 1) {
            ClusterSuccession.writeAncestors(directory, ancestorIds);
            if (formerDirectory != null) {
                CredentialIssuer.open(directory).adoptCredentials(formerDirectory);
            }
        }
        if (formerDirectory != null) {
            Set<ReplicaAddress> formerAddresses = new FormerCluster(formerDirectory).listAddresses();
            if (replicaId == 1) {
                // A further restore from this directory must still find every former cluster.
                Predecessors.writeAddresses(directory, formerAddresses);
            }
            // A former replica that dials these meets the new certificates by itself.
            addresses.stream().map(ReplicaAddress::parse).forEach(formerAddresses::remove);
            Predecessors.writeAddresses(
                    CredentialIssuer.resolveSecurityDirectory(directory, replicaId), formerAddresses);
        }
        if (dropsTokens) {
            CredentialIssuer.markRestoredReplica(directory, replicaId);
        }
        try (ByteProgressBar progress = new ByteProgressBar("Replica " + replicaId)) {
            BackupHeader header = ConvertingBackupReader.restore(Objects.requireNonNull(file), dataDirectory, progress);
            LogReset.resetLog(dataDirectory, header.point());
            ChangeFeed.format(dataDirectory, header.point());
        }
        // No replica can start before this, and a restore that fails earlier leaves the former directory usable.
        if (formerDirectory != null && replicaId == addresses.size()) {
            ClusterSuccession.writeSuccessor(formerDirectory, directory);
        }
    }
}
