package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.Json;
import io.cinnabar.api.http.Request;
import io.cinnabar.api.http.Response;
import io.cinnabar.api.http.Route;
import io.cinnabar.client.named.NamedStation;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.client.named.TripQuery;
import io.cinnabar.client.named.TripSearch;
import io.cinnabar.protocol.wire.Role;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Searches trips, and lists stations. */
final class TripEndpoints {
    private static final int DEFAULT_LIMIT = 20;

    /** A candidate, its state and its description. */
    private static final int TRIP_WORKING_BYTES = 768;

    record StationsBody(List<NamedStation> stations) {}

    record TimeZonesBody(Map<String, String> timeZones) {
        TimeZonesBody {
            Json.requireField("time_zones", timeZones);
        }
    }

    private final OperationSubmitter submitter;
    private final TripSearch search;

    TripEndpoints(OperationSubmitter submitter) {
        this.submitter = submitter;
        search = new TripSearch(submitter);
    }

    List<Route> listRoutes() {
        return List.of(
                Route.createRead("GET", "/v1/trips", Role.READ, this::searchTrips)
                        .withQueryParameters("from", "to", "departs_after", "departs_before", "limit", "cursor"),
                Route.createRead("GET", "/v1/stations", Role.READ, this::listStations),
                new Route("POST", "/v1/stations/time-zones", Role.ADMIN, this::setTimeZones));
    }

    private CompletableFuture<Response> searchTrips(Request request) {
        Instant departsAfter = parseTime(request, "departs_after");
        TripQuery query = new TripQuery(
                requireParameter(request, "from"),
                requireParameter(request, "to"),
                departsAfter,
                request.findQueryParameter("departs_before") == null
                        ? departsAfter.plus(TripQuery.DEFAULT_INTERVAL)
                        : parseTime(request, "departs_before"),
                DepartureEndpoints.parseCount(request, "limit", DEFAULT_LIMIT, 1, TripQuery.MAX_LIMIT),
                request.findQueryParameter("cursor"));
        request.memory().reserve(query.limit() * TRIP_WORKING_BYTES);
        return Results.toResponse(search.withExecutor(request.eventLoop()).searchTrips(query));
    }

    private CompletableFuture<Response> listStations(Request request) {
        return search.withExecutor(request.eventLoop())
                .listStations()
                .thenApply(stations -> Response.createJson(new StationsBody(stations)));
    }

    private CompletableFuture<Response> setTimeZones(Request request) {
        return new TripSearch(submitter.withTokenName(request.caller().tokenName()))
                .setTimeZones(request.parseBody(TimeZonesBody.class).timeZones())
                .thenApply(DepartureEndpoints::toChangeResponse);
    }

    private static String requireParameter(Request request, String name) {
        String value = request.findQueryParameter(name);
        if (value == null) {
            throw new IllegalArgumentException("query parameter=%s is required".formatted(name));
        }
        return value;
    }

    private static Instant parseTime(Request request, String name) {
        String text = requireParameter(request, name);
        try {
            return OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(
                    "%s=%s is not a time with an offset, such as 2027-03-01T08:00:00Z; write + as %%2B"
                            .formatted(name, text),
                    e);
        }
    }
}
