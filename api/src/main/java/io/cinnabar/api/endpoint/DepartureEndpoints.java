package io.cinnabar.api.endpoint;

import static io.cinnabar.api.endpoint.ConditionalRequests.parsePrecondition;
import static io.cinnabar.api.endpoint.Results.toResponse;
import static io.cinnabar.api.http.Json.requireField;

import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.api.http.Request;
import io.cinnabar.api.http.Response;
import io.cinnabar.api.http.Route;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedRange;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.client.named.NamedSeat;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.QuotaChange;
import io.cinnabar.protocol.wire.Role;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Loads, operates and reads departures. */
final class DepartureEndpoints {
    static final String DEPARTURE_PATH = "/v1/departures/{train}/{date}";

    /** Enough for the largest definition, and for all its seats by name. */
    static final int MAX_ADMIN_BODY_BYTES = 1024 * 1024;

    private static final int MAX_LOADED_DEPARTURE_COUNT = 100;
    private static final int DEFAULT_PAGE_LIMIT = 100;

    /** Lower than the inventory's limit, because a page is converted to JSON on an event loop. */
    private static final int MAX_PAGE_LIMIT = 1000;

    /** The read of a range's definition, with its futures. */
    private static final int RANGE_WORKING_BYTES = 512;

    record LoadBody(List<DepartureBody> departures) {
        LoadBody {
            requireField("departures", departures);
            if (departures.isEmpty() || departures.size() > MAX_LOADED_DEPARTURE_COUNT) {
                throw new IllegalArgumentException(
                        "departure count=%d is outside 1..%d".formatted(departures.size(), MAX_LOADED_DEPARTURE_COUNT));
            }
        }
    }

    record SalesBody(Boolean open) {
        SalesBody {
            requireField("open", open);
        }
    }

    record DelayBody(Integer minutes) {
        DelayBody {
            requireField("minutes", minutes);
        }
    }

    record SeatsBody(List<NamedSeat> seats) {
        SeatsBody {
            requireField("seats", seats);
        }
    }

    record AvailabilityBody(List<NamedRange> ranges) {
        AvailabilityBody {
            requireField("ranges", ranges);
        }
    }

    record CancellationBody(@Nullable List<String> stops) {}

    record QuotaBody(
            String name,
            Integer limit,
            @Nullable String travelClass,
            @Nullable Boolean withoutSeat) {
        QuotaBody {
            requireField("name", name);
            requireField("limit", limit);
        }

        Quota toQuota() {
            return new Quota(name, limit, travelClass, Boolean.TRUE.equals(withoutSeat));
        }
    }

    record QuotasBody(
            @Nullable List<QuotaBody> set, @Nullable List<String> remove) {
        QuotaChange toChange() {
            return new QuotaChange(
                    set == null
                            ? List.of()
                            : set.stream().map(QuotaBody::toQuota).toList(),
                    remove == null ? List.of() : remove);
        }
    }

    record ChangeBody(Change change) {}

    private interface DepartureOperation {
        CompletableFuture<NamedResult<Change>> run(
                NamedInventory inventory, Request request, DepartureId departure, @Nullable UUID requestId);
    }

    private final NamedInventory inventory;
    private final NamedInventory readInventory;
    private final IdempotencyKeys keys;

    DepartureEndpoints(NamedInventory inventory, NamedInventory readInventory, IdempotencyKeys keys) {
        this.inventory = inventory;
        this.readInventory = readInventory;
        this.keys = keys;
    }

    List<Route> listRoutes() {
        return List.of(
                Route.createRead("GET", DEPARTURE_PATH + "/availability", Role.READ, this::getAvailability)
                        .withQueryParameters("from", "to"),
                Route.createRead("POST", "/v1/availability", Role.READ, this::searchAvailability),
                Route.createRead("GET", DEPARTURE_PATH + "/seats", Role.READ, this::getSeatMap)
                        .withQueryParameters("from", "to"),
                Route.createRead("GET", DEPARTURE_PATH + "/manifest", Role.READ, this::getManifest)
                        .withQueryParameters("cursor", "limit", "details"),
                Route.createRead("GET", DEPARTURE_PATH, Role.READ, this::getDeparture),
                new Route("POST", "/v1/departures", Role.ADMIN, this::loadDepartures)
                        .withMaxBodyBytes(MAX_ADMIN_BODY_BYTES),
                createCommandRoute("PUT", "", DepartureEndpoints::loadDeparture).withMaxBodyBytes(MAX_ADMIN_BODY_BYTES),
                createCommandRoute("DELETE", "", DepartureEndpoints::retireDeparture)
                        .withQueryParameters("delete_bookings"),
                createCommandRoute("PUT", "/delay", DepartureEndpoints::setDelay),
                createCommandRoute("PUT", "/sales", DepartureEndpoints::setSalesOpen),
                Route.createRead(
                        "GET",
                        DEPARTURE_PATH + "/quotas",
                        Role.READ,
                        request -> toResponse(readInventory.getQuotas(parseDeparture(request)))),
                createCommandRoute("POST", "/quotas", DepartureEndpoints::setQuotas),
                createCancellationRoute("/cancel", true),
                createCancellationRoute("/reinstate", false),
                createBlockRoute("/block-seats", true),
                createBlockRoute("/unblock-seats", false));
    }

    static DepartureId parseDeparture(Request request) {
        return new DepartureId(request.pathParameters().getFirst(), parseDate(request));
    }

    /** These commands set a value, so they are safe to repeat and their key is optional. */
    private Route createCommandRoute(String method, String suffix, DepartureOperation operation) {
        return new Route(
                        method,
                        DEPARTURE_PATH + suffix,
                        Role.ADMIN,
                        request -> keys.runWithOptionalKey(
                                request,
                                inventory,
                                List.of(),
                                (target, requestId) -> operation
                                        .run(target, request, parseDeparture(request), requestId)
                                        .thenApply(DepartureEndpoints::toChangeResponse)))
                .withPreconditions();
    }

    private Route createCancellationRoute(String suffix, boolean cancelled) {
        return createCommandRoute(
                "POST",
                suffix,
                (target, request, departure, requestId) -> target.getDisruptions()
                        .setCancelled(
                                departure,
                                request.parseBody(CancellationBody.class).stops(),
                                cancelled,
                                parsePrecondition(request),
                                requestId));
    }

    private Route createBlockRoute(String suffix, boolean blocked) {
        DepartureOperation operation = (target, request, departure, requestId) -> target.setSeatsBlocked(
                departure, request.parseBody(SeatsBody.class).seats(), blocked, parsePrecondition(request), requestId);
        return createCommandRoute("POST", suffix, operation).withMaxBodyBytes(MAX_ADMIN_BODY_BYTES);
    }

    private static CompletableFuture<NamedResult<Change>> loadDeparture(
            NamedInventory inventory, Request request, DepartureId departure, @Nullable UUID requestId) {
        DepartureBody body = request.parseBody(DepartureBody.class);
        Command.LoadDeparture command = new Command.LoadDeparture(body.toDefinition(departure));
        return inventory.operate(body.addConditions(command, parsePrecondition(request)), requestId);
    }

    private static CompletableFuture<NamedResult<Change>> retireDeparture(
            NamedInventory inventory, Request request, DepartureId departure, @Nullable UUID requestId) {
        int bookingCount = parseCount(request, "delete_bookings", 0, 0, Integer.MAX_VALUE);
        return inventory.operate(
                parsePrecondition(request).applyTo(new Command.RetireDeparture(departure, bookingCount)), requestId);
    }

    private static CompletableFuture<NamedResult<Change>> setDelay(
            NamedInventory inventory, Request request, DepartureId departure, @Nullable UUID requestId) {
        return inventory.operate(
                parsePrecondition(request)
                        .applyTo(new Command.SetDelay(
                                departure, request.parseBody(DelayBody.class).minutes())),
                requestId);
    }

    private static CompletableFuture<NamedResult<Change>> setQuotas(
            NamedInventory inventory, Request request, DepartureId departure, @Nullable UUID requestId) {
        QuotaChange change = request.parseBody(QuotasBody.class).toChange();
        return inventory.operate(
                parsePrecondition(request).applyTo(new Command.SetQuotas(departure, change)), requestId);
    }

    private static CompletableFuture<NamedResult<Change>> setSalesOpen(
            NamedInventory inventory, Request request, DepartureId departure, @Nullable UUID requestId) {
        boolean open = request.parseBody(SalesBody.class).open();
        return inventory.operate(
                parsePrecondition(request).applyTo(new Command.SetSalesOpen(departure, open)), requestId);
    }

    /** Checks every definition before it submits any. Each is then a command of its own. */
    private CompletableFuture<Response> loadDepartures(Request request) {
        List<Command.DepartureCommand> commands = request.parseBody(LoadBody.class).departures().stream()
                .map(body -> body.addConditions(new Command.LoadDeparture(body.toDefinition()), Precondition.NONE))
                .toList();
        if (commands.stream()
                        .map(Command.DepartureCommand::departure)
                        .distinct()
                        .count()
                < commands.size()) {
            throw new IllegalArgumentException("departures contains a train and date twice");
        }
        // A reused key must change nothing. The first item shares its id with every other request under that key.
        return keys.runWithOptionalKey(
                request,
                inventory,
                commands,
                (target, requestId) -> target.operate(commands.getFirst(), requestId)
                        .thenCompose(first -> keys.bindItems(requestId, commands)
                                .thenCompose(unused -> loadRemaining(target, first, commands, requestId))
                                .exceptionally(DepartureEndpoints::throwPartialLoad)));
    }

    private static CompletableFuture<Response> loadRemaining(
            NamedInventory inventory,
            NamedResult<Change> first,
            List<Command.DepartureCommand> commands,
            @Nullable UUID requestId) {
        List<CompletableFuture<Results.Item<ChangeBody>>> items = IntStream.range(0, commands.size())
                .mapToObj(index -> (index == 0
                                ? CompletableFuture.completedFuture(first)
                                : inventory.operate(
                                        commands.get(index), IdempotencyKeys.deriveItemId(requestId, index)))
                        .thenApply(DepartureEndpoints::toChangeItem)
                        .exceptionally(Results::toRefusedItem))
                .toList();
        return CompletableFuture.allOf(items.toArray(CompletableFuture[]::new))
                .thenApply(unused -> Response.createJson(new Results.ResultList<>(
                        items.stream().map(CompletableFuture::join).toList())));
    }

    /** Keeps the cause, but other departures may have been loaded, so the outcome is unknown. */
    private static Response throwPartialLoad(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof ProblemException problem) {
            throw ProblemException.hasType(problem, ProblemType.IDEMPOTENCY_KEY_REUSED)
                    ? problem
                    : problem.withUnknownOutcome();
        }
        throw new ProblemException(ProblemType.OUTCOME_UNKNOWN, "not every departure is known to be loaded");
    }

    private CompletableFuture<Response> getAvailability(Request request) {
        return toResponse(readInventory
                .getAvailability(List.of(parseRange(request)))
                .thenApply(results -> Results.requireAccepted(results).getFirst()));
    }

    private CompletableFuture<Response> searchAvailability(Request request) {
        List<NamedRange> ranges = request.parseBody(AvailabilityBody.class).ranges();
        request.memory().reserve(Math.min(ranges.size(), Limits.MAX_AVAILABILITY_RANGES) * RANGE_WORKING_BYTES);
        return readInventory
                .getAvailability(ranges)
                .thenApply(results ->
                        Response.createJson(new Results.ResultList<>(Results.requireAccepted(results).stream()
                                .map(Results::toItem)
                                .toList())));
    }

    private CompletableFuture<Response> getSeatMap(Request request) {
        return toResponse(readInventory.getSeatMap(parseRange(request)));
    }

    private CompletableFuture<Response> getDeparture(Request request) {
        return readInventory
                .getDeparture(parseDeparture(request))
                .thenApply(Results::requireAccepted)
                .thenApply(departure ->
                        ConditionalRequests.respondToRead(request, DepartureBody.from(departure), departure.etag()));
    }

    private CompletableFuture<Response> getManifest(Request request) {
        String cursor = request.findQueryParameter("cursor");
        String details = request.findQueryParameter("details");
        if (details != null && !details.equals("true") && !details.equals("false")) {
            throw new IllegalArgumentException("details=%s is neither true nor false".formatted(details));
        }
        if ("true".equals(details)) {
            request.caller().requireRole(Role.DETAILS);
        }
        return toResponse(readInventory.getManifest(new Query.GetManifest(
                parseDeparture(request),
                cursor == null ? null : BookingId.parse(cursor),
                parseLimit(request),
                "true".equals(details))));
    }

    static Response toChangeResponse(NamedResult<Change> result) {
        Change change = Results.requireAccepted(result);
        return Response.createJson(change == Change.CREATED ? 201 : 200, new ChangeBody(change));
    }

    private static Results.Item<ChangeBody> toChangeItem(NamedResult<Change> result) {
        return Results.toItem(
                new NamedResult<>(result.value() == null ? null : new ChangeBody(result.value()), result.rejection()));
    }

    private static NamedRange parseRange(Request request) {
        return new NamedRange(
                request.pathParameters().getFirst(),
                parseDate(request),
                request.findQueryParameter("from"),
                request.findQueryParameter("to"));
    }

    private static LocalDate parseDate(Request request) {
        return parseDate("date", request.pathParameters().get(1));
    }

    static int parseLimit(Request request) {
        return parseCount(request, "limit", DEFAULT_PAGE_LIMIT, 1, MAX_PAGE_LIMIT);
    }

    static int parseCount(Request request, String name, int defaultValue, int min, int max) {
        String text = request.findQueryParameter(name);
        if (text == null) {
            return defaultValue;
        }
        if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) < min || Integer.parseInt(text) > max) {
            throw new IllegalArgumentException("%s=%s is not an integer in %d..%d".formatted(name, text, min, max));
        }
        return Integer.parseInt(text);
    }

    static LocalDate parseDate(String name, String date) {
        try {
            return LocalDate.parse(date);
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException("%s=%s is not a date of the form YYYY-MM-DD".formatted(name, date), e);
        }
    }
}
