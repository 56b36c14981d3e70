package io.cinnabar.benchmark.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.workload.GeneratedTimetable;
import io.cinnabar.benchmark.workload.WorkloadSettings;
import io.cinnabar.engine.SchedulerKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExecutionBenchmarkTests {
    @Test
    void parallelSchedulersGiveTheSequentialResultsOnTheStandardWorkload() {
        WorkloadSettings workload = WorkloadSettings.createStandard(1);
        ExecutionSettings settings = new ExecutionSettings(
                workload,
                GeneratedTimetable.generate("T", 20, workload),
                3_000_000,
                10_000,
                List.of(SchedulerKind.CHAIN),
                List.of(2),
                20_000,
                128,
                2);

        Report report = ExecutionBenchmark.run(settings, _ -> {});

        assertThat(report.isSuccessful()).as(report.formatText()).isTrue();
        assertThat(report.getFields())
                .containsKeys("state_bytes", "state_changing_share", "commands_per_second", "speedup");
    }
}
