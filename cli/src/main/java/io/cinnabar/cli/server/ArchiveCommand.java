package io.cinnabar.cli.server;

import io.cinnabar.backup.Archiver;
import io.cinnabar.cli.support.ClientCommand;
import io.cinnabar.cli.support.DurationConverter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cinnabar archive}. */
@Command(
        name = "archive",
        description = "Follows the cluster into a directory, from which `restore --archive` reaches any recent time."
                + " It runs until it is stopped, and needs the admin token.")
public final class ArchiveCommand extends ClientCommand {
    private static final long REPORT_SECONDS = 10;

    @Parameters(paramLabel = "DIRECTORY", description = "The archive. It holds passengers' details.")
    Path directory;

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            defaultValue = "7d",
            description = "How far back a restore reaches. The files that it does not need for that are deleted.")
    Duration retention;

    @Option(
            names = "--base-interval",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            defaultValue = "1d",
            description = "The most time between base backups.")
    Duration baseInterval;

    private record Report(
            @Nullable Instant restorableTime, @Nullable Long lagMillis) {}

    @Override
    protected int run() throws IOException, InterruptedException {
        Archiver archiver =
                new Archiver(loadClientSettings(), directory, new Archiver.Settings(retention, baseInterval));
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = timer.scheduleAtFixedRate(
                    () -> printLag(archiver.getRestorableTime()), REPORT_SECONDS, REPORT_SECONDS, TimeUnit.SECONDS);
            archiver.run();
        }
        return ExitCode.OK;
    }

    private void printLag(long restorableTime) {
        Report report = restorableTime == 0
                ? new Report(null, null)
                : new Report(Instant.ofEpochMilli(restorableTime), System.currentTimeMillis() - restorableTime);
        printValue(
                report,
                (_, out) -> out.println(
                        restorableTime == 0
                                ? "waiting for the cluster or a base backup"
                                : "restorable up to %s, lag %d ms"
                                        .formatted(report.restorableTime(), report.lagMillis())));
    }
}
