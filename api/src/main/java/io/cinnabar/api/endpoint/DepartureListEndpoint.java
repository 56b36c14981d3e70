package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.Request;
import io.cinnabar.api.http.Response;
import io.cinnabar.api.http.Route;
import io.cinnabar.client.named.DepartureLister;
import io.cinnabar.client.named.NamedDepartureSummary;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DeparturePage;
import io.cinnabar.protocol.wire.Role;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Lists the cluster's departures. */
final class DepartureListEndpoint {
    /** The heap of a row with the longest train number and import source. */
    private static final int MAX_ROW_BYTES = 768;

    record PageBody(
            List<NamedDepartureSummary> departures,
            @Nullable String nextCursor) {}

    private final DepartureLister lister;
    private final Semaphore listPermits = StreamedList.createPermits();

    DepartureListEndpoint(DepartureLister lister) {
        this.lister = lister;
    }

    Route createRoute() {
        return Route.createRead("GET", "/v1/departures", Role.READ, this::listDepartures)
                .withQueryParameters("first_date", "last_date", "train", "cursor", "limit");
    }

    private CompletableFuture<Response> listDepartures(Request request) {
        DepartureFilter filter = new DepartureFilter(
                findDate(request, "first_date"), findDate(request, "last_date"), request.findQueryParameter("train"));
        if ("all".equals(request.findQueryParameter("limit"))) {
            if (request.findQueryParameter("cursor") != null) {
                throw new IllegalArgumentException("limit=all takes no cursor");
            }
            return new StreamedList<>(
                            "departures",
                            lister.openCursor(filter, request.eventLoop()),
                            NamedDepartureSummary::from,
                            request.eventLoop(),
                            listPermits)
                    .startResponse();
        }
        int limit = DepartureEndpoints.parseLimit(request);
        request.memory().reserve(limit * MAX_ROW_BYTES);
        return readPage(filter, parseCursor(request), limit)
                .thenApply(page -> Response.createJson(new PageBody(
                        page.departures(),
                        page.nextCursor() == null
                                ? null
                                : HexFormat.of().toHexDigits(page.nextCursor().longValue()))));
    }

    CompletableFuture<DepartureLister.Page> readPage(DepartureFilter filter, long cursor, int limit) {
        return lister.listPage(filter, cursor, limit);
    }

    private static @Nullable LocalDate findDate(Request request, String name) {
        String date = request.findQueryParameter(name);
        return date == null ? null : DepartureEndpoints.parseDate(name, date);
    }

    private static long parseCursor(Request request) {
        String cursor = request.findQueryParameter("cursor");
        if (cursor != null && !cursor.matches("[0-9a-f]{16}")) {
            throw new IllegalArgumentException("cursor=%s is not the next_cursor of a page".formatted(cursor));
        }
        return cursor == null ? DeparturePage.FIRST_CURSOR : HexFormat.fromHexDigitsToLong(cursor);
    }
}
