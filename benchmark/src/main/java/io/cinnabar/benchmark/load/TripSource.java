package io.cinnabar.benchmark.load;

import io.cinnabar.benchmark.http.HttpSession;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.workload.TripSearches;
import io.cinnabar.client.named.TripQuery;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Result;
import java.util.List;
import java.util.SplittableRandom;

/** Sends searches for direct trains. */
final class TripSource extends ReadSource<TripQuery, Result<List<DepartureId>>> {
    private final HttpSession session;
    private final TripSearches searches;
    private final SplittableRandom random;

    TripSource(HttpSession session, Timeline timeline, TripSearches searches, SplittableRandom random) {
        super(session, timeline, searches::checkAnswer);
        this.session = session;
        this.searches = searches;
        this.random = random;
    }

    @Override
    void sendRequest(long intendedNanos) {
        TripQuery query = searches.drawQuery(random, intendedNanos);
        session.searchTrips(query, registerRequest(query, intendedNanos));
    }
}
