package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.report.LoadSummary;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.workload.CancelledTrain;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.named.Disruptions;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.OperationSubmitter;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The {@code disruption} scenario: beside the sales, one Java client moves the passengers of five cancelled trains in turn,
 * and then those of {@code trainCount} trains at once. The measured period is that of the latter, and at least
 * {@code minDuration}.
 */
public final class Disruption implements Scenario {
    private static final int SINGLE_TRAIN_COUNT = 5;

    private final int trainCount;
    private final Duration minDuration;
    private List<CancelledTrain> trains = List.of();

    public Disruption(int trainCount, Duration minDuration) {
        if (trainCount < 1) {
            throw new IllegalArgumentException("trainCount=%d is not positive".formatted(trainCount));
        }
        this.trainCount = trainCount;
        this.minDuration = minDuration;
    }

    @Override
    public String getName() {
        return "disruption";
    }

    @Override
    public void preload(BenchmarkRun run) {
        if (run.getSystem().getProcesses().isEmpty()) {
            throw new IllegalArgumentException("the scenario disruption needs a cluster of its own");
        }
        SplittableRandom random =
                new SplittableRandom(run.getSettings().workload().seed());
        trains = IntStream.range(0, SINGLE_TRAIN_COUNT + trainCount)
                .mapToObj(number -> new CancelledTrain(number, random))
                .toList();
        try (Session session = run.getSystem().openSession(0)) {
            trains.forEach(train -> train.load(session));
        }
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        Measurement measurement;
        try (CinnabarClient client =
                CinnabarClient.connect(run.getSessionFactory().loadClientSettings())) {
            measurement = measureMoves(
                    run,
                    new NamedInventory(
                                    OperationSubmitter.forClient(client, Duration.ZERO),
                                    NamedInventory.DEFAULT_CACHE_CAPACITY)
                            .getDisruptions());
        }
        try (Session session = run.getSystem().openSession(0)) {
            trains.forEach(train -> train.verifyMove(session, run.getWorkload().getViolations()));
        }
        return measurement;
    }

    private Measurement measureMoves(BenchmarkRun run, Disruptions disruptions) {
        double[] singleSeconds = IntStream.range(0, SINGLE_TRAIN_COUNT)
                .mapToDouble(index -> timeMoves(run, disruptions, trains.subList(index, index + 1)))
                .toArray();
        run.log("Moving the passengers of %d trains", trainCount);
        CpuMeter cpuMeter = new CpuMeter(run.getSystem());
        long startNanos = EpochClock.getNanos();
        double seconds = timeMoves(run, disruptions, trains.subList(SINGLE_TRAIN_COUNT, trains.size()));
        Window window =
                run.waitForWindow(startNanos, Math.max(EpochClock.getNanos(), startNanos + minDuration.toNanos()));
        return new Measurement(
                window,
                cpuMeter.describeUsage()
                        .put("single_move_median_seconds", LoadSummary.computeMedian(singleSeconds))
                        .put(
                                "single_move_max_seconds",
                                Arrays.stream(singleSeconds).max().orElseThrow())
                        .put("moved_passengers", (long) trainCount * CancelledTrain.PASSENGER_COUNT)
                        .put("move_seconds", seconds)
                        .put("sales_share", run.getTimeline().getThroughput(window) / window.offeredRate()));
    }

    private static double timeMoves(BenchmarkRun run, Disruptions disruptions, List<CancelledTrain> selected) {
        long startNanos = EpochClock.getNanos();
        selected.stream()
                .map(train -> disruptions
                        .movePassengers(train.getSource(), List.of(train.getTarget()), null, false)
                        .thenAccept(result -> train.checkReport(
                                result.requireValue(), run.getWorkload().getViolations())))
                .toList()
                .forEach(CompletableFuture::join);
        return EpochClock.toSeconds(EpochClock.getNanos() - startNanos);
    }
}
