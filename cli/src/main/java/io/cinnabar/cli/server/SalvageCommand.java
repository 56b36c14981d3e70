package io.cinnabar.cli.server;

import io.cinnabar.backup.BackupHeader;
import io.cinnabar.backup.Salvage;
import io.cinnabar.migration.ConvertingSalvage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cinnabar salvage}. */
@Command(
        name = "salvage",
        description = "After a majority of the disks is lost or damaged, merges the remaining logs and checkpoints into"
                + " a backup for `restore`. It changes no directory.")
public final class SalvageCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "DIRECTORY", description = DataDirectories.DESCRIPTION)
    List<Path> paths;

    @Option(names = "--output", paramLabel = "FILE", required = true, description = "The backup to create.")
    Path file;

    @Option(
            names = "--accept-data-loss",
            description = "Write the backup although entries or details are damaged in every directory.")
    boolean acceptsDataLoss;

    @Mixin
    RetriesOption retries;

    @Override
    public Integer call() throws IOException {
        try (DataDirectories directories = new DataDirectories(paths)) {
            BackupHeader header = ConvertingSalvage.runSalvage(
                    directories.getViews(), file, retries.getNowMillis(), salvage -> writeBackup(salvage, directories));
            new BackupSummary(header).print(spec.commandLine().getOut());
        }
        return ExitCode.OK;
    }

    private BackupHeader writeBackup(Salvage salvage, DataDirectories directories) throws IOException {
        List<String> losses = salvage.listLosses();
        losses.forEach(loss -> spec.commandLine().getErr().println("lost: " + loss));
        if (!losses.isEmpty() && !acceptsDataLoss) {
            throw new IOException("no backup was written: add every other directory or copy that remains, or"
                    + " confirm with --accept-data-loss");
        }
        try (ByteProgressBar progress = new ByteProgressBar("Salvage")) {
            return salvage.writeBackup(directories.getClusterId(), directories.isUnauthenticated(), file, progress);
        }
    }
}
