package io.cinnabar.cli.server;

import io.cinnabar.cli.support.ClientCommand;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.server.backup.BackupHeader;
import io.cinnabar.server.backup.OnlineBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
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

    @Option(names = "--stored", description = "Copy the checkpoint that is on disk, without a running cluster.")
    boolean usesStoredCheckpoint;

    @Override
    protected int run() throws IOException, InterruptedException {
        UUID clusterId = replica.getCluster().clusterId();
        OnlineBackup backup = new OnlineBackup(clusterId, replica.replicaId, replica.resolveDataDirectory());
        BackupHeader header;
        try (ByteProgressBar progress = new ByteProgressBar("Backup")) {
            Duration checkpointTimeout = Objects.requireNonNullElse(timeout, Duration.ofMinutes(10));
            header = usesStoredCheckpoint
                    ? backup.copyStoredCheckpoint(file, progress)
                    : backup.copyNewCheckpoint(
                            new ClusterAdministrator(getClient(), checkpointTimeout), file, progress);
        }
        printValue(new BackupSummary(header), BackupSummary::print);
        return ExitCode.OK;
    }
}
