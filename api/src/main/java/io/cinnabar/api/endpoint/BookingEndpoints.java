package io.cinnabar.api.endpoint;

import static io.cinnabar.api.endpoint.Results.toResponse;
import static io.cinnabar.api.http.Json.requireField;
import static java.util.Objects.requireNonNullElse;

import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.api.http.Request;
import io.cinnabar.api.http.Response;
import io.cinnabar.api.http.Route;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedReceipt;
import io.cinnabar.client.named.NamedResult;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineNumbers;
import io.cinnabar.protocol.inventory.LineSeat;
import io.cinnabar.protocol.wire.Role;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Creates, changes and reads bookings. No default depends on the time or on chance, so a retry is the same command. */
final class BookingEndpoints {
    private static final String BOOKINGS_PATH = "/v1/bookings";
    private static final String BOOKING_PATH = BOOKINGS_PATH + "/{reference}";
    private static final byte[] NO_DETAILS = new byte[0];

    // The longest encodings in a receipt: of a line with its two stops, and of a seat with its coach and class.
    private static final int MAX_LINE_RECEIPT_BYTES = 2 * (Limits.MAX_LABEL_BYTES + Limits.MAX_NAME_BYTES) + 64;
    private static final int MAX_SEAT_RECEIPT_BYTES = 3 * (1 + Limits.MAX_LABEL_BYTES);

    private interface BookingOperation {
        CompletableFuture<Response> run(NamedInventory inventory, Request request, UUID requestId);
    }

    private interface SaleBody {
        @Nullable
        String id();

        List<NamedLineRequest> lines();
    }

    record HoldBody(
            @Nullable String id,
            List<NamedLineRequest> lines,
            @Nullable Integer holdMillis) implements SaleBody {
        HoldBody {
            requireField("lines", lines);
        }
    }

    record BuyBody(@Nullable String id, List<NamedLineRequest> lines, byte @Nullable [] details) implements SaleBody {
        BuyBody {
            requireField("lines", lines);
        }
    }

    record VersionBody(@Nullable Integer expectedVersion) {}

    record PurchaseBody(@Nullable Integer expectedVersion, byte @Nullable [] details) {}

    record ExtendBody(
            @Nullable Integer expectedVersion, @Nullable Integer holdMillis) {}

    record CancelBody(
            @Nullable Integer expectedVersion,
            @Nullable List<Integer> lineNumbers,
            @Nullable List<SeatBody> seats) {
        Command.BookingUpdate toCommand(BookingReference reference) {
            if (seats == null) {
                return new Command.Cancel(
                        reference, requireVersion(expectedVersion), LineNumbers.copyToSet(getLineNumbers(lineNumbers)));
            }
            if (lineNumbers != null) {
                throw new IllegalArgumentException("seats and line_numbers exclude each other");
            }
            return new Command.CancelSeats(
                    reference,
                    requireVersion(expectedVersion),
                    seats.stream().map(SeatBody::toLineSeat).toList());
        }
    }

    record SeatBody(
            Integer lineNumber,
            @Nullable String coach,
            @Nullable String seat) {
        SeatBody {
            requireField("line_number", lineNumber);
        }

        LineSeat toLineSeat() {
            return new LineSeat(lineNumber, requireNonNullElse(coach, ""), requireNonNullElse(seat, ""));
        }
    }

    record AmendBody(
            @Nullable Integer expectedVersion,
            @Nullable List<Integer> removeLineNumbers,
            @Nullable List<NamedLineRequest> addLines,
            byte @Nullable [] details) {}

    record HoldExchangeBody(
            @Nullable Integer expectedVersion,
            List<Integer> removeLineNumbers,
            String hold,
            Integer expectedHoldVersion,
            byte @Nullable [] details) {
        HoldExchangeBody {
            requireField("remove_line_numbers", removeLineNumbers);
            requireField("hold", hold);
            requireField("expected_hold_version", expectedHoldVersion);
        }

        @SuppressWarnings("NullAway") // javac drops the annotation of an array parameter from a compact constructor.
        Command.BookingUpdate toCommand(BookingReference reference) {
            if (expectedHoldVersion < 1) {
                throw new IllegalArgumentException(
                        "expected_hold_version=%d is below 1".formatted(expectedHoldVersion));
            }
            return new Command.ExchangeForHold(
                    reference,
                    requireVersion(expectedVersion),
                    LineNumbers.copyToSet(removeLineNumbers),
                    BookingReference.parse(hold),
                    expectedHoldVersion,
                    details);
        }
    }

    record ExchangeBody(
            @Nullable Integer expectedVersion,
            @Nullable List<Integer> lineNumbers,
            List<NamedLineRequest> lines,
            byte @Nullable [] details) {
        ExchangeBody {
            requireField("lines", lines);
        }
    }

    private final NamedInventory inventory;
    private final NamedInventory readInventory;
    private final IdempotencyKeys keys;

    BookingEndpoints(NamedInventory inventory, NamedInventory readInventory, IdempotencyKeys keys) {
        this.inventory = inventory;
        this.readInventory = readInventory;
        this.keys = keys;
    }

    List<Route> listRoutes() {
        return List.of(
                createSaleRoute("/v1/holds", HoldBody.class, BookingEndpoints::holdSeats),
                createSaleRoute(BOOKINGS_PATH, BuyBody.class, BookingEndpoints::buySeats),
                createCommandRoute(BOOKING_PATH + "/exchange", Role.SELL, BookingEndpoints::exchangeLines),
                createUpdateRoute(
                        "purchase",
                        Role.SELL,
                        PurchaseBody.class,
                        (reference, body) -> new Command.Purchase(
                                reference,
                                requireVersion(body.expectedVersion()),
                                requireNonNullElse(body.details(), NO_DETAILS))),
                createUpdateRoute(
                        "extend",
                        Role.SELL,
                        ExtendBody.class,
                        (reference, body) -> new Command.Extend(
                                reference, requireVersion(body.expectedVersion()), getHoldMillis(body.holdMillis()))),
                createUpdateRoute(
                        "release",
                        Role.SELL,
                        VersionBody.class,
                        (reference, body) -> new Command.Release(reference, requireVersion(body.expectedVersion()))),
                createUpdateRoute(
                        "cancel", Role.SELL, CancelBody.class, (reference, body) -> body.toCommand(reference)),
                createCommandRoute(BOOKING_PATH + "/amend", Role.SELL, BookingEndpoints::amendBooking),
                createUpdateRoute(
                        "exchange-for-hold",
                        Role.SELL,
                        HoldExchangeBody.class,
                        (reference, body) -> body.toCommand(reference)),
                createUpdateRoute(
                        "erase-details",
                        Role.ADMIN,
                        VersionBody.class,
                        (reference, body) -> new Command.EraseDetails(
                                reference,
                                body.expectedVersion() == null
                                        ? Command.ANY_VERSION
                                        : requireVersion(body.expectedVersion()))),
                Route.createRead(
                        "GET", BOOKING_PATH, Role.DETAILS, request -> getBooking(request, parseReference(request))),
                Route.createRead(
                        "GET",
                        DepartureEndpoints.DEPARTURE_PATH + "/bookings/{id}",
                        Role.DETAILS,
                        this::getBookingById));
    }

    private Route createCommandRoute(String path, Role role, BookingOperation command) {
        return new Route(
                "POST",
                path,
                role,
                request -> keys.runWithKey(
                        request,
                        inventory,
                        () -> new KeyedBooking(List.of(), parseReference(request)),
                        List.of(),
                        (target, requestId) -> command.run(target, request, requestId)));
    }

    private Route createSaleRoute(String path, Class<? extends SaleBody> bodyType, BookingOperation sale) {
        return new Route(
                "POST",
                path,
                Role.SELL,
                request -> keys.runWithKey(
                        request,
                        inventory,
                        () -> describeSale(request.parseBody(bodyType)),
                        List.of(),
                        (target, requestId) -> sale.run(target, request, requestId)));
    }

    private static KeyedBooking describeSale(SaleBody body) {
        String id = body.id();
        return KeyedBooking.forSale(
                id == null ? null : BookingId.parse(id),
                body.lines().stream()
                        .map(line -> new DepartureId(line.train(), line.date()))
                        .distinct()
                        .toList());
    }

    private <B> Route createUpdateRoute(
            String action,
            Role role,
            Class<B> bodyType,
            BiFunction<BookingReference, B, Command.BookingUpdate> factory) {
        return createCommandRoute(BOOKING_PATH + "/" + action, role, (target, request, requestId) -> {
            Command.BookingUpdate update = factory.apply(parseReference(request), request.parseBody(bodyType));
            return toResponse(target.update(update, requestId));
        });
    }

    private static CompletableFuture<Response> holdSeats(NamedInventory inventory, Request request, UUID requestId) {
        HoldBody body = request.parseBody(HoldBody.class);
        request.memory().reserve(estimateReceiptBytes(body.lines(), 1));
        BookingId id = getBookingId(body.id(), requestId);
        return respondToSale(inventory.hold(id, body.lines(), getHoldMillis(body.holdMillis()), requestId), id);
    }

    private static CompletableFuture<Response> buySeats(NamedInventory inventory, Request request, UUID requestId) {
        BuyBody body = request.parseBody(BuyBody.class);
        request.memory().reserve(estimateReceiptBytes(body.lines(), 1));
        byte[] details = requireNonNullElse(body.details(), NO_DETAILS);
        BookingId id = getBookingId(body.id(), requestId);
        return respondToSale(inventory.buy(id, body.lines(), details, requestId), id);
    }

    /** A caller whose key has expired may not know the booking's id, which it needs to learn the outcome. */
    private static CompletableFuture<Response> respondToSale(
            CompletableFuture<NamedResult<NamedReceipt>> sale, BookingId id) {
        return sale.handle((result, failure) -> {
            if (failure == null) {
                return toCreatedResponse(result);
            }
            if (ProblemException.hasType(failure, ProblemType.KEY_EXPIRED)) {
                throw createExpiryProblem(id);
            }
            throw failure instanceof CompletionException wrapped ? wrapped : new CompletionException(failure);
        });
    }

    static ProblemException createExpiryProblem(BookingId id) {
        return new ProblemException(
                ProblemType.KEY_EXPIRED,
                "the timed key or id is outside its window; an earlier attempt may have created the booking with id="
                        + id);
    }

    private static CompletableFuture<Response> exchangeLines(
            NamedInventory inventory, Request request, UUID requestId) {
        ExchangeBody body = request.parseBody(ExchangeBody.class);
        request.memory().reserve(estimateReceiptBytes(body.lines(), Limits.MAX_BOOKED_SEATS_PER_DEPARTURE));
        return toResponse(inventory.exchange(
                parseReference(request),
                requireVersion(body.expectedVersion()),
                getLineNumbers(body.lineNumbers()),
                body.lines(),
                body.details(),
                requestId));
    }

    private static CompletableFuture<Response> amendBooking(NamedInventory inventory, Request request, UUID requestId) {
        AmendBody body = request.parseBody(AmendBody.class);
        List<NamedLineRequest> lines = requireNonNullElse(body.addLines(), List.of());
        request.memory().reserve(estimateReceiptBytes(lines, 1));
        return toResponse(inventory.amend(
                parseReference(request),
                requireVersion(body.expectedVersion()),
                LineNumbers.copyToSet(requireNonNullElse(body.removeLineNumbers(), List.of())),
                lines,
                body.details(),
                requestId));
    }

    private CompletableFuture<Response> getBookingById(Request request) {
        BookingId id = BookingId.parse(request.pathParameters().getLast());
        return getBooking(request, new BookingReference(id, DepartureEndpoints.parseDeparture(request)));
    }

    private CompletableFuture<Response> getBooking(Request request, BookingReference reference) {
        return toResponse(
                readInventory.withTokenName(request.caller().tokenName()).getBooking(reference));
    }

    /**
     * Returns an upper estimate of the receipt for {@code lines}, which exists twice on its way to the event loop. It is
     * reserved beforehand, because the result of a command cannot be dropped like that of a read.
     */
    private static int estimateReceiptBytes(List<NamedLineRequest> lines, int defaultSeatCount) {
        return 2
                * lines.stream()
                        .limit(Limits.MAX_LINES_PER_BOOKING)
                        .mapToInt(line -> line.seats() != null
                                ? line.seats().size()
                                : Boolean.TRUE.equals(line.wholeCompartment())
                                        ? Limits.MAX_BOOKED_SEATS_PER_DEPARTURE
                                        : requireNonNullElse(line.seatCount(), defaultSeatCount))
                        .map(seatCount -> MAX_LINE_RECEIPT_BYTES
                                + Math.clamp(seatCount, 0, Limits.MAX_BOOKED_SEATS_PER_DEPARTURE)
                                        * MAX_SEAT_RECEIPT_BYTES)
                        .sum();
    }

    private static Response toCreatedResponse(NamedResult<NamedReceipt> result) {
        NamedReceipt receipt = Results.requireAccepted(result);
        return Response.createJson(201, receipt)
                .withHeaders(Map.of("location", BOOKINGS_PATH + "/" + receipt.reference()));
    }

    private static BookingReference parseReference(Request request) {
        return BookingReference.parse(request.pathParameters().getFirst());
    }

    /** The default id follows from the key, so even a late retry cannot book twice. The state replaces one that others can compute. */
    private static BookingId getBookingId(@Nullable String id, UUID requestId) {
        return id == null ? BookingId.from(requestId) : BookingId.parse(id);
    }

    private static int getHoldMillis(@Nullable Integer holdMillis) {
        return requireNonNullElse(holdMillis, Limits.DEFAULT_HOLD_MILLIS);
    }

    /** An empty set would mean all lines to the inventory, which is not what a client that sends {@code []} expects. */
    private static List<Integer> getLineNumbers(@Nullable List<Integer> lineNumbers) {
        if (lineNumbers != null && lineNumbers.isEmpty()) {
            throw new IllegalArgumentException("line_numbers is empty; omit the field to select all lines");
        }
        return lineNumbers != null
                ? lineNumbers
                : Command.ALL_LINES.stream().sorted().toList();
    }

    private static int requireVersion(@Nullable Integer expectedVersion) {
        if (expectedVersion == null || expectedVersion < 1) {
            throw new IllegalArgumentException("field=expected_version is required, and must be at least 1");
        }
        return expectedVersion;
    }
}
