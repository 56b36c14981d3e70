package io.cinnabar.cli.bench;

import io.cinnabar.benchmark.demo.Demo;
import io.cinnabar.benchmark.demo.DemoSize;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code cinnabar demo}. */
@Command(name = "demo", description = "Sells seats on five local replicas, kills one, and shows it rejoin.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class DemoCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    TimetableOptions timetableOptions;

    @Override
    public Integer call() {
        DemoSize size = DemoSize.chooseForThisMachine();
        boolean isVerified = Demo.run(
                timetableOptions
                        .readFeed(spec.commandLine().getErr())
                        .map(feed -> FutureDepartures.postponeAll(feed, LocalDate.now(ZoneOffset.UTC)))
                        .orElseGet(() -> Demo.generateTimetable(size)),
                size,
                spec.commandLine().getOut()::println);
        return isVerified ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
