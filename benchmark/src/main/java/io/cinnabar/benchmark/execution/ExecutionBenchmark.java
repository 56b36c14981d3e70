package io.cinnabar.benchmark.execution;

import io.cinnabar.benchmark.load.PreloadEstimator;
import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.report.LoadSummary;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.system.InProcessInventory;
import io.cinnabar.benchmark.verify.StateVerifier;
import io.cinnabar.benchmark.workload.Workload;
import io.cinnabar.engine.SchedulerKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The {@code execution} scenario. Each configuration has an engine with the whole state. Every slice of new commands
 * is timed on each engine in turn, and every engine must give the same results and digest.
 */
public final class ExecutionBenchmark {
    private static final int MAX_PRELOAD_SLICE_BYTES = 200 << 20;
    private static final int HEADLINE_WORKER_COUNT = 8;

    private final ExecutionSettings settings;
    private final Consumer<String> progress;
    private final Workload workload;

    /** Element 0 is sequential. */
    private final List<EngineDriver> engines = new ArrayList<>();

    private ExecutionBenchmark(ExecutionSettings settings, Consumer<String> progress) {
        this.settings = settings;
        this.progress = progress;
        this.workload = new Workload(settings.timetable(), settings.workload(), 1);
    }

    /** The main fields are those of the first scheduler, with 8 workers if that count was measured. */
    public static Report run(ExecutionSettings settings, Consumer<String> progress) {
        ExecutionBenchmark benchmark = new ExecutionBenchmark(settings, progress);
        try (InProcessInventory inventory = new InProcessInventory()) {
            benchmark.startEngines();
            return benchmark.measure(inventory);
        } finally {
            benchmark.engines.forEach(EngineDriver::close);
        }
    }

    private void startEngines() {
        engines.add(new EngineDriver(SchedulerKind.SEQUENTIAL, 1));
        for (SchedulerKind scheduler : settings.schedulers()) {
            settings.workerCounts().forEach(workerCount -> engines.add(new EngineDriver(scheduler, workerCount)));
        }
    }

    private Report measure(InProcessInventory inventory) {
        LogRecorder recorder = new LogRecorder(workload, inventory, settings);
        preload(recorder);
        executeUntimed(recorder.recordLoad(settings.commandCount()));

        double[][] rates = new double[engines.size()][settings.repeatCount()];
        long changedCount = 0;
        long throughputCount = 0;
        for (int repeat = 0; repeat < settings.repeatCount(); repeat++) {
            progress.accept("Timing slice %d of %d".formatted(repeat + 1, settings.repeatCount()));
            LogSlice slice = recorder.recordLoad(settings.commandCount());
            changedCount += slice.changedCount();
            throughputCount += slice.throughputCount();
            for (int index = 0; index < engines.size(); index++) {
                rates[index][repeat] =
                        slice.throughputCount() / EpochClock.toSeconds(execute(engines.get(index), slice));
            }
        }

        List<Report> rows = IntStream.range(0, engines.size())
                .mapToObj(index -> describeRates(engines.get(index), rates[index], rates[0]))
                .toList();
        long commandCount = settings.commandCount() * settings.repeatCount();
        return new Report()
                .putValue("scenario", "execution")
                .put("seed", settings.workload().seed())
                .put("state_bytes", engines.getFirst().getStateBytes())
                .putValue(Report.VALID, LoadSummary.isValid(throughputCount, commandCount))
                .putShare("state_changing_share", changedCount, commandCount)
                .putAll(rows.get(1 + Math.max(0, settings.workerCounts().indexOf(HEADLINE_WORKER_COUNT))))
                .putRows("configurations", rows)
                .putAll(verify(inventory, recorder.getLogTime()));
    }

    private void preload(LogRecorder recorder) {
        long bookingCount = PreloadEstimator.estimateBookingCount(workload, settings.stateBytes());
        progress.accept(
                String.format(Locale.ROOT, "Preloading %,d bookings into %d engines", bookingCount, engines.size()));
        executeUntimed(recorder.recordDepartures(workload.getDepartures()));
        long sliceSize = MAX_PRELOAD_SLICE_BYTES / (100L + settings.workload().getMeanDetailsLength());
        for (long remaining = bookingCount; remaining > 0; remaining -= sliceSize) {
            executeUntimed(recorder.recordPreload(Math.min(remaining, sliceSize)));
        }
    }

    private void executeUntimed(LogSlice slice) {
        engines.parallelStream().forEach(engine -> execute(engine, slice));
    }

    private long execute(EngineDriver engine, LogSlice slice) {
        EngineDriver.Timing timing = engine.execute(slice.entries());
        if (timing.resultChecksum() != slice.resultChecksum()) {
            workload.getViolations().add("results differ from sequential execution with " + engine.getSettings());
        }
        return timing.elapsedNanos();
    }

    private Report verify(InProcessInventory inventory, long logTime) {
        progress.accept("Verifying");
        List<Long> digests =
                engines.parallelStream().map(EngineDriver::computeDigest).toList();
        if (digests.stream().distinct().count() > 1) {
            workload.getViolations().add("the engines' digests differ: " + digests);
        }
        long expiredTime = logTime + workload.getSettings().holdDuration().toMillis() + 1;
        long bookingCount = new StateVerifier(workload, () -> inventory.openSession(() -> expiredTime)).verifyState();
        return LoadSummary.describeVerification(bookingCount, workload.getViolations());
    }

    private static Report describeRates(EngineDriver engine, double[] rates, double[] sequentialRates) {
        double[] speedups = IntStream.range(0, rates.length)
                .mapToDouble(repeat -> rates[repeat] / sequentialRates[repeat])
                .sorted()
                .toArray();
        return new Report()
                .putValue("scheduler", engine.getSettings().scheduler().name().toLowerCase(Locale.ROOT))
                .put("workers", engine.getSettings().workerCount())
                .put("commands_per_second", Math.round(LoadSummary.computeMedian(rates)))
                .put("speedup", LoadSummary.computeMedian(speedups))
                .put("worst_speedup", speedups[0]);
    }
}
