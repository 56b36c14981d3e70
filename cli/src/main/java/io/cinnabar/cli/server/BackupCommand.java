package io.cinnabar.cli.server;

import io.cinnabar.backup.BackupHeader;
import io.cinnabar.backup.OnlineBackup;
import io.cinnabar.cli.support.ClientCommand;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.migration.ConvertingSalvage;
import io.cinnabar.replica.storage.UnconvertedData;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.ReadOnlyFileSystem;
import io.cinnabar.storage.metadata.DataDirectory;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cinnabar backup}. */
@Command(
        name = "backup",
        description = "On a replica's machine, writes all that was acknowledged so far to one file. Sales continue.",
        defaultValueProvider = ConfigurationDefaults.class)
public final class BackupCommand extends ClientCommand {
    @Mixin
    ReplicaOptions replica;

    @Parameters(index = "1", paramLabel = "FILE", description = "The file to create.")
    Path file;

    @Option(
            names = "--stored",
            description =
                    "Back up this replica's checkpoint and log, without a running cluster. It lacks the sales that the replica has not received.")
    boolean usesStoredCheckpoint;

    @Mixin
    RetriesOption retries;

    @Override
    protected int run() throws IOException, InterruptedException {
        ClusterConfiguration cluster = replica.getCluster();
        if (Files.isDirectory(replica.resolveDataDirectory())) {
            DataDirectory.verifyCluster(
                    replica.resolveDataDirectory(), DirectoryIdentity.of(cluster, replica.replicaId));
        }
        OnlineBackup backup = new OnlineBackup(
                cluster.clusterId(), replica.isUnauthenticated(), replica.replicaId, replica.resolveDataDirectory());
        BackupHeader header;
        try (ByteProgressBar progress = new ByteProgressBar("Backup")) {
            Duration checkpointTimeout = Objects.requireNonNullElse(timeout, Duration.ofMinutes(10));
            header = usesStoredCheckpoint
                    ? copyStoredState(backup, progress)
                    : backup.copyNewCheckpoint(
                            new ClusterAdministrator(getClient(), checkpointTimeout), file, progress);
        }
        BackupSummary summary = new BackupSummary(header);
        printValue(summary, BackupSummary::print);
        if (usesStoredCheckpoint) {
            getErr().printf(
                            "warning: --stored reads only the files of replica %d, so the backup may lack any sale acknowledged"
                                    + " from %s on, and a cluster restored from it would sell those seats again. For a"
                                    + " complete backup, start the cluster and omit --stored.%n",
                            replica.replicaId, summary.logTime());
        }
        return ExitCode.OK;
    }

    private BackupHeader copyStoredState(OnlineBackup backup, ByteProgressBar progress) throws IOException {
        if (!UnconvertedData.hasOldCheckpoint(new DiskFileSystem(backup.dataDirectory()))) {
            return backup.copyStoredCheckpoint(file, progress);
        }
        try (ReadOnlyFileSystem files = ReadOnlyFileSystem.openLocked(backup.dataDirectory())) {
            return ConvertingSalvage.runSalvage(List.of(files), file, retries.getNowMillis(), salvage -> {
                if (!salvage.listLosses().isEmpty()) {
                    throw new IOException(
                            "directory=%s is damaged: use `cinnabar salvage`".formatted(backup.dataDirectory()));
                }
                return salvage.writeBackup(backup.clusterId(), backup.isUnauthenticated(), file, progress);
            });
        }
    }
}
