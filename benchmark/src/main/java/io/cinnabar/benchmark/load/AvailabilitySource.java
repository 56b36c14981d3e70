package io.cinnabar.benchmark.load;

import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.workload.Workload;
import io.cinnabar.protocol.inventory.Availability;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Result;
import java.util.List;
import java.util.SplittableRandom;

/** Sends linearizable availability reads, each for one departure. */
final class AvailabilitySource extends ReadSource<Query.GetAvailability, Result<List<Result<Availability>>>> {
    private final Workload workload;
    private final SplittableRandom random;

    AvailabilitySource(Session session, Timeline timeline, Workload workload, SplittableRandom random) {
        super(session, timeline, workload::checkAvailability);
        this.workload = workload;
        this.random = random;
    }

    @Override
    void sendRequest(long intendedNanos) {
        Query.GetAvailability query = workload.drawAvailabilityQuery(random, intendedNanos);
        submit(query, query, intendedNanos);
    }
}
