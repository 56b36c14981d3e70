package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.report.LoadSummary;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.report.ShardResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.DoubleStream;

/** The {@code rejoin} scenario on a local cluster. With several cycles, the main fields are those of the worst. */
public record Rejoin(RejoinSettings settings) implements Scenario {
    @Override
    public String getName() {
        return "rejoin";
    }

    @Override
    public Measurement measure(BenchmarkRun run) {
        List<Measurement> cycles = new ArrayList<>();
        try (DiskMeter disks = new DiskMeter(run)) {
            for (int repeat = 0; repeat < settings.repeatCount(); repeat++) {
                for (RejoinSettings.Disk disk : settings.disks()) {
                    cycles.add(new RejoinCycle(run, settings, disk).measure());
                }
            }
            Measurement combined = combineCycles(cycles);
            return new Measurement(combined.window(), combined.fields().putAll(disks.describeUsage()));
        }
    }

    /** Returns the slowest cycle's fields, with the worst shares of all cycles and a row for each. */
    static Measurement combineCycles(List<Measurement> cycles) {
        Measurement worst = cycles.stream()
                .max(Comparator.comparingDouble(cycle -> cycle.fields().getNumber(RejoinObservation.REJOIN_SECONDS)))
                .orElseThrow();
        Report fields = new Report().putAll(worst.fields()).put(ShardResult.WORST_RUN, cycles.indexOf(worst));
        if (cycles.size() > 1) {
            double[] seconds =
                    streamField(cycles, RejoinObservation.REJOIN_SECONDS).toArray();
            fields.put("median_rejoin_seconds", LoadSummary.computeMedian(seconds))
                    .put(
                            "worst_second_share",
                            streamField(cycles, "worst_second_share").min().orElseThrow())
                    .put(
                            "largest_peer_share",
                            streamField(cycles, "largest_peer_share").max().orElseThrow())
                    .putRows("runs", cycles.stream().map(Measurement::fields).toList());
        }
        return new Measurement(worst.window(), fields);
    }

    private static DoubleStream streamField(List<Measurement> cycles, String name) {
        return cycles.stream().mapToDouble(cycle -> cycle.fields().getNumber(name));
    }
}
