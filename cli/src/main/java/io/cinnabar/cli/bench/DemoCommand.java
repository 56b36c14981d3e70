package io.cinnabar.cli.bench;

import io.cinnabar.benchmark.demo.Demo;
import io.cinnabar.benchmark.demo.DemoSize;
import io.cinnabar.cli.timetable.FeedOptions;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code cinnabar demo}. */
@Command(name = "demo", description = "Sells seats on five local replicas, kills one, and shows it rejoin.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class DemoCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(
            names = "--gtfs",
            paramLabel = "FEED",
            description = "A GTFS directory or zip, instead of a generated timetable.")
    @Nullable
    Path feedPath;

    @Mixin
    FeedOptions feedOptions;

    @Override
    public Integer call() {
        DemoSize size = DemoSize.chooseForThisMachine();
        boolean isVerified = Demo.run(
                feedPath == null
                        ? Demo.generateTimetable(size)
                        : feedOptions.readDepartures(
                                feedPath, spec.commandLine().getErr()),
                size,
                spec.commandLine().getOut()::println);
        return isVerified ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
