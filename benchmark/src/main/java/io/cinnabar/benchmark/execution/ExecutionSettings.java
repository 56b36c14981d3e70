package io.cinnabar.benchmark.execution;

import io.cinnabar.benchmark.workload.WorkloadSettings;
import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import java.util.List;

/**
 * What {@link ExecutionBenchmark} compares with the sequential scheduler: each scheduler at each worker count.
 *
 * @param commandRate the rate on the log's clock, which decides how many holds and results are live
 * @param commandCount the commands in each of {@code repeatCount} timed slices
 * @param batchSize the commands in a log entry
 */
public record ExecutionSettings(
        WorkloadSettings workload,
        List<DepartureDefinition> timetable,
        long stateBytes,
        double commandRate,
        List<SchedulerKind> schedulers,
        List<Integer> workerCounts,
        long commandCount,
        int batchSize,
        int repeatCount) {
    public ExecutionSettings {
        if (!(commandRate > 0) || commandCount < 1 || repeatCount < 1) {
            throw new IllegalArgumentException("commandRate=%s, commandCount=%d and repeatCount=%d must be positive"
                    .formatted(commandRate, commandCount, repeatCount));
        }
        if (batchSize < 1 || batchSize > CommandBatch.MAX_COUNT) {
            throw new IllegalArgumentException(
                    "batchSize=%d is outside 1..%d".formatted(batchSize, CommandBatch.MAX_COUNT));
        }
    }
}
