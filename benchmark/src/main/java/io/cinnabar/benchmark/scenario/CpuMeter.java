package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.system.SystemUnderTests;
import java.time.Duration;

/** The cores that the generator and the local replicas have used since this meter was created. */
final class CpuMeter {
    private final SystemUnderTests system;
    private final long startNanos = EpochClock.getNanos();
    private final long generatorStartNanos = getGeneratorCpuNanos();
    private final long replicaStartNanos;

    CpuMeter(SystemUnderTests system) {
        this.system = system;
        this.replicaStartNanos = getReplicaCpuNanos();
    }

    Report describeUsage() {
        long elapsedNanos = EpochClock.getNanos() - startNanos;
        Report report =
                new Report().putShare("generator_cores", getGeneratorCpuNanos() - generatorStartNanos, elapsedNanos);
        if (!system.getProcesses().isEmpty()) {
            report.putShare("cluster_cores", getReplicaCpuNanos() - replicaStartNanos, elapsedNanos);
        }
        return report;
    }

    private long getReplicaCpuNanos() {
        return system.getProcesses().stream()
                .mapToLong(process -> process.getCpuTime().toNanos())
                .sum();
    }

    private static long getGeneratorCpuNanos() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toNanos();
    }
}
