package io.cinnabar.cli;

import io.cinnabar.api.http.HttpSettings;
import io.cinnabar.benchmark.scenario.TrainingRun;
import io.cinnabar.cli.server.StartArguments;
import io.cinnabar.cli.server.StartCommand;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.server.Server;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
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
        TrainingRun.run(RecordAotCacheCommand::startReplica);
        return ExitCode.OK;
    }

    private static Server startReplica(Path directory, RouteChoice route) throws IOException {
        String[] arguments = {"start", directory.toString(), "--route", route.name()};
        Server server =
                StartArguments.tryParse(arguments, Map.of()).orElseThrow().startServer();
        server.startHttp(HttpSettings.DEFAULT);
        return server;
    }
}
