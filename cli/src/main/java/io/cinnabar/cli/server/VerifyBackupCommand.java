package io.cinnabar.cli.server;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cinnabar verify backup}. */
@Command(name = "backup", description = "Checks every byte of a backup file. Needs no cluster.")
public final class VerifyBackupCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "FILE", description = "The backup.")
    Path file;

    @Override
    public Integer call() throws IOException {
        BackupSummary.verifyFile(file).print(spec.commandLine().getOut());
        return ExitCode.OK;
    }
}
