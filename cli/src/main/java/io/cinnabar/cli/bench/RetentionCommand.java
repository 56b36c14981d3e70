package io.cinnabar.cli.bench;

import io.cinnabar.benchmark.retention.RetentionBenchmark;
import io.cinnabar.benchmark.retention.RetentionSettings;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code cinnabar bench retention}. */
@Command(name = "retention", description = "Runs months of log time with retries of every age, in this process.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class RetentionCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ReportOptions output;

    @Option(names = "--seed", description = "Decides the commands and the retries.")
    long seed = 1;

    @Option(names = "--commands", converter = Quantities.Count.class, description = "Commands in all, without retries.")
    long commandCount = 1_000_000_000;

    @Option(names = "--days", description = "Days of log time. A retired departure keeps its history for 90.")
    int dayCount = 180;

    @Option(names = "--trains", description = "Daily departures of each engine.")
    int trainCount = 500;

    @Option(names = "--engines", description = "Independent engines that share the commands, each on a thread.")
    int engineCount = 1;

    @Override
    public Integer call() {
        CommandLine commandLine = spec.commandLine();
        RetentionSettings settings = new RetentionSettings(seed, commandCount, dayCount, trainCount, engineCount);
        return output.print(commandLine, RetentionBenchmark.run(settings, commandLine.getErr()::println));
    }
}
