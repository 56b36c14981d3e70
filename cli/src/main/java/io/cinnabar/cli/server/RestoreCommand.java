package io.cinnabar.cli.server;

import io.cinnabar.server.backup.BackupReader;
import io.cinnabar.storage.file.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code cinnabar restore}. */
@Command(name = "restore", description = "Creates a new cluster, with a new id, that starts from a backup.")
public final class RestoreCommand extends FormatCommand {
    @Option(names = "--from", paramLabel = "FILE", required = true, description = "The backup.")
    Path file;

    @Override
    public Integer call() throws IOException {
        BackupSummary.verifyFile(file).print(spec.commandLine().getOut());
        return super.call();
    }

    @Override
    void writeInitialState(int replicaId, FileSystem dataDirectory) throws IOException {
        try (ByteProgressBar progress = new ByteProgressBar("Replica " + replicaId)) {
            BackupReader.restore(file, dataDirectory, progress);
        }
    }
}
