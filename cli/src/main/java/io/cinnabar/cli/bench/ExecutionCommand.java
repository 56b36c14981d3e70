package io.cinnabar.cli.bench;

import io.cinnabar.benchmark.execution.ExecutionBenchmark;
import io.cinnabar.benchmark.execution.ExecutionSettings;
import io.cinnabar.benchmark.workload.WorkloadSettings;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.SchedulerKind;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code cinnabar bench execution}. */
@Command(name = "execution", description = "Compares schedulers with the sequential one, in this process.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ExecutionCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    WorkloadOptions workload;

    @Mixin
    ReportOptions output;

    @Option(names = "--scheduler", split = ",", description = "The schedulers to measure: chain, sequential.")
    List<SchedulerKind> schedulers = List.of(EngineSettings.DEFAULT.scheduler());

    @Option(names = "--workers", split = ",", description = "The worker counts to measure, such as 1,2,4,8,16,24.")
    List<Integer> workerCounts = List.of(8);

    @Option(names = "--commands", converter = Quantities.Count.class, description = "Commands in each timed slice.")
    long commandCount = 3_000_000;

    @Option(names = "--batch", description = "Commands in each log entry.")
    int batchSize = 512;

    @Option(names = "--repeat", description = "Timed slices.")
    int repeatCount = 3;

    @Override
    public Integer call() {
        CommandLine commandLine = spec.commandLine();
        WorkloadSettings workloadSettings = workload.createSettings(0, 0, 1);
        ExecutionSettings settings = new ExecutionSettings(
                workloadSettings,
                workload.createTimetable(workloadSettings),
                workload.stateBytes,
                workload.commandRate,
                schedulers,
                workerCounts,
                commandCount,
                batchSize,
                repeatCount);
        return output.print(commandLine, ExecutionBenchmark.run(settings, commandLine.getErr()::println));
    }
}
