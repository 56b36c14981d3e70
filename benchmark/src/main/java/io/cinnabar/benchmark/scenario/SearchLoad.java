package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Latency;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.workload.TripSearches;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import java.time.Duration;
import java.util.List;

/**
 * The {@code search} scenario: beside the sales, one follower answers {@code searchRate} requests for {@code /v1/trips} a
 * second, each for {@code interval}. They are the report's reads, and start with a warm-up of their own.
 */
public record SearchLoad(double searchRate, Duration interval, Duration duration) implements Scenario {
    private static final int RAMP_STEP_COUNT = 15;
    private static final int CONNECTIONS_PER_THREAD = 256;

    public SearchLoad {
        if (!(searchRate > 0) || interval.toSeconds() < 1) {
            throw new IllegalArgumentException(
                    "expected searchRate=%s > 0 and interval=%s >= 1 s".formatted(searchRate, interval));
        }
    }

    @Override
    public String getName() {
        return "search";
    }

    @Override
    public List<DepartureDefinition> adaptTimetable(List<DepartureDefinition> timetable) {
        return TripSearches.addStopTimes(timetable);
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        BenchmarkSettings settings = run.getSettings();
        if (settings.readShare() > 0 || settings.workload().shardCount() > 1) {
            throw new IllegalArgumentException("the scenario search takes neither --read-share nor --shard-count");
        }
        TripSearches searches = new TripSearches(run.getWorkload(), interval);
        int replicaId = run.getObserver().fetchLeaderStatus().replicaId()
                        % run.getSystem().getReplicaCount()
                + 1;
        run.getGenerator()
                .useSearchesAsReads(
                        searches, () -> run.getSessionFactory().openHttpSession(replicaId, CONNECTIONS_PER_THREAD));
        run.log("Offering %,.0f searches/s to replica %d", searchRate, replicaId);
        // The first search builds the index.
        run.setRates(settings.commandRate(), 10);
        run.getObserver()
                .waitUntil("a search is answered", Duration.ofMinutes(1), () -> searches.getMeanTripCount() > 0);
        for (int step = 1; step <= RAMP_STEP_COUNT; step++) {
            run.setRates(settings.commandRate(), searchRate * Math.pow((double) step / RAMP_STEP_COUNT, 2));
            EpochClock.sleep(settings.warmUp().dividedBy(RAMP_STEP_COUNT));
        }
        EpochClock.sleep(settings.warmUp().dividedBy(2));

        CpuMeter cpuMeter = new CpuMeter(run.getSystem());
        long startNanos = EpochClock.getNanos();
        Window window = run.waitForWindow(startNanos, startNanos + duration.toNanos());
        return new Measurement(
                window,
                cpuMeter.describeUsage()
                        .put("read_p50_ms", run.getTimeline().summarize(window).getPercentileMillis(Latency.READ, 50))
                        .put("trips_per_search", searches.getMeanTripCount()));
    }
}
