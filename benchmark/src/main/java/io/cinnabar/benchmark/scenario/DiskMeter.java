package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.report.Report;
import io.cinnabar.localcluster.ReplicaProcess;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;

/** The disk space and the writes of the local replicas since this meter was created. */
final class DiskMeter implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_MILLIS = 100;

    private record ProcessStart(ReplicaProcess process, long pid, long writtenBytes) {}

    private final BenchmarkRun run;
    private final long startPosition;
    private final List<ProcessStart> starts;
    private final LongAccumulator peakBytes = new LongAccumulator(Math::max, 0);
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();

    DiskMeter(BenchmarkRun run) {
        this.run = run;
        startPosition = run.getObserver().fetchLeaderStatus().position();
        starts = run.getSystem().getProcesses().stream()
                .map(process -> new ProcessStart(process, process.getPid(), process.getWrittenBytes()))
                .toList();
        var _ = sampler.scheduleWithFixedDelay(this::sampleDisks, 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Reports the largest replica's values. Only a process that ran throughout counts for the writes. */
    Report describeUsage() {
        sampleDisks();
        long commandCount = run.getObserver().fetchLeaderStatus().position() - startPosition;
        Report report = new Report().put("peak_disk_bytes", peakBytes.get());
        starts.stream()
                .filter(start -> start.process.isRunning() && start.process.getPid() == start.pid)
                .mapToLong(start -> start.process.getWrittenBytes() - start.writtenBytes)
                .max()
                .ifPresent(byteCount -> report.put("written_bytes_per_command", byteCount / Math.max(1, commandCount)));
        return report;
    }

    @Override
    public void close() {
        sampler.close();
    }

    private void sampleDisks() {
        starts.forEach(start -> peakBytes.accumulate(start.process.getDiskBytes()));
    }
}
