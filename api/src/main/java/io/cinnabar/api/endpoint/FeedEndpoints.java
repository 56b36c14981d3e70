package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.api.http.Request;
import io.cinnabar.api.http.Response;
import io.cinnabar.api.http.Route;
import io.cinnabar.client.feed.BookingExport;
import io.cinnabar.client.feed.CursorException;
import io.cinnabar.client.feed.EventFeed;
import io.cinnabar.client.feed.NamedEvent;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.wire.Role;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves the change feed and the export. */
final class FeedEndpoints {
    /** The heap of a typical event with its names. */
    private static final int EVENT_BYTES = 2048;

    private static final Duration MAX_WAIT = Duration.ofSeconds(30);
    private static final Pattern WAIT = Pattern.compile("([0-9]{1,5})(ms|s)");

    /** A waiting request counts as a started read, and must leave room for the other routes. */
    private static final int MAX_WAITING_COUNT = 128;

    record PageBody(List<NamedEvent> events, String nextCursor, boolean isCurrent) {}

    private final OperationSubmitter submitter;
    private final EventFeed feed;
    private final Semaphore waitPermits = new Semaphore(MAX_WAITING_COUNT);

    FeedEndpoints(OperationSubmitter submitter, long cacheCapacityBytes) {
        this.submitter = submitter;
        feed = new EventFeed(submitter, cacheCapacityBytes);
    }

    List<Route> listRoutes() {
        return List.of(
                Route.createRead("GET", "/v1/events", Role.READ, this::readEvents)
                        .withQueryParameters("after", "since", "limit", "wait"),
                Route.createRead("GET", "/v1/export", Role.READ, this::exportBookings));
    }

    private CompletableFuture<Response> readEvents(Request request) {
        int limit = DepartureEndpoints.parseLimit(request);
        Duration wait = parseWait(request.findQueryParameter("wait"));
        request.memory().reserve(limit * EVENT_BYTES);
        EventFeed loopFeed = feed.withExecutor(request.eventLoop());
        CompletableFuture<EventCursor> start = findStart(request, loopFeed);
        int permitCount = wait.isZero() ? 0 : 1;
        if (!waitPermits.tryAcquire(permitCount)) {
            throw new ProblemException(
                    ProblemType.OVERLOADED, "%d requests already wait for events".formatted(MAX_WAITING_COUNT));
        }
        return start.thenCompose(after -> loopFeed.readPage(after, limit, wait))
                .whenComplete((_, _) -> waitPermits.release(permitCount))
                .thenApply(page -> Response.createJson(
                        new PageBody(page.events(), page.nextCursor().toString(), page.isCurrent())))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure.getCause() instanceof CursorException gone ? toProblem(gone) : failure));
    }

    private CompletableFuture<Response> exportBookings(Request request) {
        return new StreamedList<>(
                        "bookings",
                        new BookingExport(submitter).openCursor(request.eventLoop()),
                        BookingExport::describeBooking,
                        request.eventLoop())
                .readPart();
    }

    private static CompletableFuture<EventCursor> findStart(Request request, EventFeed feed) {
        String after = request.findQueryParameter("after");
        String since = request.findQueryParameter("since");
        if (since == null) {
            return switch (after) {
                case null -> feed.findOldestCursor();
                case "latest" -> feed.findLatestCursor();
                default -> CompletableFuture.completedFuture(EventCursor.parse(after));
            };
        }
        if (after != null) {
            throw new IllegalArgumentException("after and since exclude each other");
        }
        try {
            return feed.findCursorAt(OffsetDateTime.parse(since).toInstant());
        } catch (DateTimeException | ArithmeticException e) {
            throw new IllegalArgumentException(
                    "since=%s is not an RFC 3339 time, such as 2027-03-01T00:00:00Z; write + as %%2B".formatted(since));
        }
    }

    private static Duration parseWait(@Nullable String text) {
        Matcher fields = WAIT.matcher(text == null ? "0s" : text);
        Duration wait = fields.matches()
                ? Duration.ofMillis(
                        Long.parseLong(fields.group(1)) * (fields.group(2).equals("s") ? 1000 : 1))
                : null;
        if (wait == null || wait.compareTo(MAX_WAIT) > 0) {
            throw new IllegalArgumentException("wait=%s is not a whole number with the unit ms or s, up to %ds"
                    .formatted(text, MAX_WAIT.toSeconds()));
        }
        return wait;
    }

    private static ProblemException toProblem(CursorException failure) {
        return new ProblemException(
                failure.getReason() == CursorException.Reason.EXPIRED
                        ? ProblemType.CURSOR_EXPIRED
                        : ProblemType.CURSOR_OF_OTHER_HISTORY,
                String.valueOf(failure.getMessage()));
    }
}
