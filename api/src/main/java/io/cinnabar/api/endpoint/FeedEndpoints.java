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
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves the change feed and the export. */
final class FeedEndpoints {
    /** An idle cluster's log time lags by up to this, so a client's present must not count as the future. */
    private static final Duration MAX_LOG_TIME_LAG = Duration.ofSeconds(2);

    private static final Duration MAX_WAIT = Duration.ofSeconds(30);
    private static final Pattern WAIT = Pattern.compile("([0-9]{1,5})(ms|s)");

    /** A waiting request counts as a started read, and must leave room for the other routes. */
    private static final int MAX_WAITING_COUNT = 128;

    record PageBody(List<NamedEvent> events, String nextCursor, boolean isCurrent) {}

    private final OperationSubmitter submitter;
    private final EventFeed feed;
    private final Semaphore exportPermits = StreamedList.createPermits();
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

        EventFeed loopFeed = feed.withExecutor(request.eventLoop());
        Function<EventFeed, CompletableFuture<EventCursor>> start = parseStart(request, wait);
        long deadlineNanos = System.nanoTime() + wait.toNanos();
        int permitCount = wait.isZero() ? 0 : 1;
        if (!waitPermits.tryAcquire(permitCount)) {
            throw new ProblemException(
                    ProblemType.OVERLOADED, "%d requests already wait for events".formatted(MAX_WAITING_COUNT));
        }
        return start.apply(loopFeed)
                .thenCompose(after -> loopFeed.readPage(
                        after,
                        limit,
                        Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime())),
                        request.memory()::reserve))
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
                        request.eventLoop(),
                        exportPermits)
                .startResponse();
    }

    private static Function<EventFeed, CompletableFuture<EventCursor>> parseStart(Request request, Duration wait) {
        String after = request.findQueryParameter("after");
        String since = request.findQueryParameter("since");
        if (since == null) {
            return switch (after) {
                case null -> EventFeed::findOldestCursor;
                case "latest" -> EventFeed::findLatestCursor;
                default -> {
                    EventCursor cursor = EventCursor.parse(after);
                    yield _ -> CompletableFuture.completedFuture(cursor);
                }
            };
        }
        if (after != null) {
            throw new IllegalArgumentException("after and since exclude each other");
        }
        try {
            Instant time = Instant.ofEpochMilli(
                    OffsetDateTime.parse(since).toInstant().plusNanos(999_999).toEpochMilli());
            return feed -> feed.waitForCursorAt(time, wait.plus(MAX_LOG_TIME_LAG));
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
