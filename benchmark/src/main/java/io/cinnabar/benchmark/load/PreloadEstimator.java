package io.cinnabar.benchmark.load;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.system.InProcessInventory;
import io.cinnabar.benchmark.workload.PlannedCommand;
import io.cinnabar.benchmark.workload.Seller;
import io.cinnabar.benchmark.workload.Workload;
import io.cinnabar.benchmark.workload.WorkloadSettings;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds how many bookings make a state of a given size, by filling a sample of the departures in this process.
 *
 * <p>Watching the cluster's size would stop too early: during a fast preload, much of it is stored results, which are
 * gone ten seconds later.
 */
public final class PreloadEstimator {
    private static final int SAMPLE_DEPARTURE_COUNT = 400;
    private static final int STEP_COUNT = 50;
    private static final int SAMPLE_ERROR_DIVISOR = 100;

    private PreloadEstimator() {}

    /** Returns the number of bookings that this shard must buy for the cluster to have {@code stateBytes}. */
    public static long estimateBookingCount(Workload workload, long stateBytes) {
        List<DepartureDefinition> departures = workload.getDepartures();
        int sampleCount = Math.min(SAMPLE_DEPARTURE_COUNT, departures.size());
        List<DepartureDefinition> sample = IntStream.range(0, sampleCount)
                .mapToObj(index -> departures.get((int) ((long) index * departures.size() / sampleCount)))
                .toList();
        double scale = (double) departures.size() / sampleCount;
        double targetBytes = stateBytes / scale / workload.getSettings().shardCount();
        Workload sampleWorkload = new Workload(sample, workload.getSettings().withoutShardsOrHotTrain(), 1);
        long count = (long) Math.ceil(fillSample(sampleWorkload, targetBytes) * scale);
        if (workload.getSettings().isStandardState(stateBytes)) {
            // Neither a leaner format nor the error of the sample may make the standard test smaller.
            count = Math.max(
                    count + count / SAMPLE_ERROR_DIVISOR,
                    Math.ceilDiv(
                            WorkloadSettings.STANDARD_BOOKING_COUNT,
                            workload.getSettings().shardCount()));
        }
        return Math.min(workload.getMaxPreloadCount(), count);
    }

    private static long fillSample(Workload workload, double targetBytes) {
        Seller seller = workload.getSellers().getFirst();
        long bytesPerBooking = workload.getSettings().getMeanDetailsLength() + 100L;
        long stepSize = Math.max(1, (long) targetBytes / bytesPerBooking / STEP_COUNT);
        long logTime = System.currentTimeMillis();
        long count = 0;
        try (InProcessInventory inventory = new InProcessInventory()) {
            for (DepartureDefinition definition : workload.getDepartures()) {
                inventory.execute(new Command.LoadDeparture(definition), logTime);
            }
            while (count < workload.getMaxPreloadCount()) {
                logTime += 2 * InProcessInventory.RESULT_RETENTION_MILLIS;
                if (inventory.measureStateBytes(logTime) >= targetBytes) {
                    break;
                }
                for (long end = count + stepSize; count < end; count++) {
                    PlannedCommand planned = seller.planPreloadCommand(logTime * EpochClock.NANOS_PER_MILLI);
                    seller.applyResult(planned, inventory.execute(planned.command(), logTime), 0);
                }
            }
        }
        return count;
    }
}
