package io.cinnabar.cli;

import io.cinnabar.benchmark.scenario.TrainingRun;
import io.cinnabar.cli.server.StartCommand;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code cinnabar record-aot-cache}, which bin/aot-cache.sh runs with the JVM options that record. */
@Command(name = RecordAotCacheCommand.NAME, hidden = true, description = "Exercises a replica while the JVM records.")
final class RecordAotCacheCommand implements Callable<Integer> {
    static final String NAME = "record-aot-cache";

    @Override
    public Integer call() throws IOException {
        StartCommand.prepareProcess();
        TrainingRun.run(StartCommand::startTrainingReplica);
        return ExitCode.OK;
    }
}
