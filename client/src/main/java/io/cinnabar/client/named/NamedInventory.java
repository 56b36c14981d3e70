package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.inventory.Availability;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Every inventory operation, with stations, classes and seats by name. Thread-safe and asynchronous.
 *
 * <p>Names are resolved through cached definitions. A request is repeated with current definitions if one has been
 * replaced, and with the current reference if the booking has moved, so callers see neither. An unknown name is a
 * rejection. A future fails with the submitter's exception, or with {@link IllegalArgumentException} for a request
 * beyond a limit; the latter may also be thrown directly.
 *
 * <p>A command that is repeated with its {@code requestId} returns the first result, accepted or rejected, whatever has
 * happened to its booking or departures, for up to 30 days. After that the booking id or the expected version rejects
 * it, which is why an exchange requires one.
 */
public final class NamedInventory {
    /** In bytes. */
    public static final int DEFAULT_CACHE_CAPACITY = 64 * 1024 * 1024;

    private final OperationSubmitter submitter;
    private final DefinitionCache cache;
    private final BookingFinder bookings;
    private final CommandExecutor commands;

    /**
     * {@code cacheCapacityBytes} bounds the heap that cached definitions take. While requests in progress hold more than
     * that, others that must read a definition fail with {@link java.util.concurrent.RejectedExecutionException}.
     */
    public NamedInventory(OperationSubmitter submitter, long cacheCapacityBytes) {
        this(submitter, cacheCapacityBytes, DefinitionReadScheduler.IMMEDIATE);
    }

    public NamedInventory(OperationSubmitter submitter, long cacheCapacityBytes, DefinitionReadScheduler scheduler) {
        this.submitter = submitter;
        this.cache = new DefinitionCache(submitter, cacheCapacityBytes, scheduler);
        this.bookings = new BookingFinder(submitter, cache);
        this.commands = new CommandExecutor(submitter, cache, bookings);
    }

    /** Holds seats under a booking id that equals {@code requestId}, so the call is safe to repeat. */
    public CompletableFuture<NamedResult<NamedReceipt>> hold(
            List<NamedLineRequest> lines, int holdMillis, UUID requestId) {
        return hold(BookingId.from(requestId), lines, holdMillis, requestId);
    }

    /** A repeat needs the same {@code id} as well as the same {@code requestId}. */
    public CompletableFuture<NamedResult<NamedReceipt>> hold(
            BookingId id, List<NamedLineRequest> lines, int holdMillis, @Nullable UUID requestId) {
        checkCount("line count", lines.size(), Limits.MAX_LINES_PER_BOOKING);
        return commands.createBooking(
                id,
                lines,
                resolved -> new Command.Hold(id, resolved, holdMillis),
                Fingerprints.computeForHold(id, lines, holdMillis),
                requestId);
    }

    /** Buys seats under a booking id that equals {@code requestId}, so the call is safe to repeat. */
    public CompletableFuture<NamedResult<NamedReceipt>> buy(
            List<NamedLineRequest> lines, byte[] details, UUID requestId) {
        return buy(BookingId.from(requestId), lines, details, requestId);
    }

    /** A repeat needs the same {@code id} as well as the same {@code requestId}. */
    public CompletableFuture<NamedResult<NamedReceipt>> buy(
            BookingId id, List<NamedLineRequest> lines, byte[] details, @Nullable UUID requestId) {
        checkCount("line count", lines.size(), Limits.MAX_LINES_PER_BOOKING);
        return commands.createBooking(
                id,
                lines,
                resolved -> new Command.Buy(id, resolved, details),
                Fingerprints.computeForBuy(id, lines, details),
                requestId);
    }

    /**
     * See {@link Command.Exchange}. {@code expectedVersion} must not be {@link Command#ANY_VERSION}. A line without a
     * class or a seat count takes that of the replaced lines; if those differ, the future fails with
     * {@link IllegalArgumentException}. If there are as many lines as it replaces, each also takes the stops that it omits
     * from the replaced line with the same index, unless that covers its train's whole route.
     */
    public CompletableFuture<NamedResult<NamedReceipt>> exchange(
            BookingReference reference,
            int expectedVersion,
            Set<Integer> lineNumbers,
            List<NamedLineRequest> lines,
            byte @Nullable [] details,
            @Nullable UUID requestId) {
        if (expectedVersion == Command.ANY_VERSION) {
            throw new IllegalArgumentException("an exchange requires expectedVersion of at least 1");
        }
        checkCount("line count", lines.size(), Limits.MAX_LINES_PER_BOOKING);
        return commands.exchangeLines(
                new NamedExchange(new Command.Cancel(reference, expectedVersion, lineNumbers), lines, details),
                requestId);
    }

    /** Executes a purchase, extension, release, cancellation or erasure, none of which contains a name. */
    public CompletableFuture<NamedResult<NamedReceipt>> update(Command.BookingUpdate update, @Nullable UUID requestId) {
        if (!update.lines().isEmpty()) {
            throw new IllegalArgumentException("update has lines; use exchange()");
        }
        return commands.updateBooking(update, requestId);
    }

    /** Loads, opens, closes or retires a departure. */
    public CompletableFuture<NamedResult<Change>> operate(Command.DepartureCommand command, @Nullable UUID requestId) {
        return commands.operateDeparture(command, requestId);
    }

    public CompletableFuture<NamedResult<Change>> setSeatsBlocked(
            DepartureId departure, List<NamedSeat> seats, boolean blocked, @Nullable UUID requestId) {
        return commands.setSeatsBlocked(departure, seats, blocked, requestId);
    }

    /** Accepts every reference that the booking has ever had. */
    public CompletableFuture<NamedResult<NamedBooking>> getBooking(BookingReference reference) {
        return bookings.findNamedBooking(reference);
    }

    /** Counts the free seats of all {@code ranges} at one log position. Each range has its own result. */
    public CompletableFuture<NamedResult<List<NamedResult<NamedAvailability>>>> getAvailability(
            List<NamedRange> ranges) {
        checkCount("range count", ranges.size(), Limits.MAX_AVAILABILITY_RANGES);
        List<DepartureId> departures =
                ranges.stream().map(NamedRange::toDepartureId).toList();
        return cache.runWithDefinitions(departures, (definitions, isCurrent) -> {
            Map<Integer, NamedRejection> unresolved = new HashMap<>();
            List<LegRange> resolved = new ArrayList<>(ranges.size());
            for (int index = 0; index < ranges.size(); index++) {
                try {
                    resolved.add(
                            definitions.getResolver(departures.get(index)).resolveSellableRange(ranges.get(index)));
                } catch (UnresolvedNameException e) {
                    // An absent departure is never cached, so that answer is always current.
                    if (!isCurrent && e.getRejection().cause() != Rejection.Cause.DEPARTURE_NOT_FOUND) {
                        throw e;
                    }
                    unresolved.put(index, e.getRejection());
                }
            }
            CompletableFuture<List<Result<Availability>>> read = resolved.isEmpty()
                    ? completedFuture(List.of())
                    : submitter
                            .submit(new Query.GetAvailability(resolved), null)
                            .thenApply(Result::getValue);
            return read.thenApply(results -> describeAvailability(definitions, resolved, results, unresolved));
        });
    }

    public CompletableFuture<NamedResult<NamedSeatMap>> getSeatMap(NamedRange range) {
        DepartureId departure = range.toDepartureId();
        return cache.runWithDefinitions(List.of(departure), (definitions, isCurrent) -> {
            NameResolver resolver = definitions.getResolver(departure);
            LegRange legs = resolver.resolveRange(range);
            return submitter
                    .submit(new Query.GetSeatMap(legs), null)
                    .thenApply(
                            result -> result.isAccepted() && result.getValue().definitionHash() == resolver.getHash()
                                    ? NamedResult.accept(resolver.describeSeatMap(legs, result.getValue()))
                                    : NamedResult.reject(NamedRejection.DEFINITION_CHANGED));
        });
    }

    public CompletableFuture<NamedResult<NamedManifestPage>> getManifest(Query.GetManifest query) {
        return cache.runWithDefinitions(
                List.of(query.departure()),
                (definitions, isCurrent) -> submitter.submit(query, null).thenApply(result -> {
                    if (result.isAccepted()
                            && !result.getValue().bookings().stream().allMatch(definitions::canDescribe)) {
                        return NamedResult.reject(NamedRejection.DEFINITION_CHANGED);
                    }
                    return NamedResult.convert(
                            result,
                            page -> new NamedManifestPage(
                                    page.bookings().stream()
                                            .map(definitions::describeBooking)
                                            .toList(),
                                    page.nextCursor() == null
                                            ? null
                                            : page.nextCursor().toString()));
                }));
    }

    public CompletableFuture<NamedResult<NamedDeparture>> getDeparture(DepartureId departure) {
        return submitter
                .submit(new Query.GetDeparture(departure), null)
                .thenApply(result -> NamedResult.convert(result, NamedDeparture::from));
    }

    private static NamedResult<List<NamedResult<NamedAvailability>>> describeAvailability(
            Definitions definitions,
            List<LegRange> resolved,
            List<Result<Availability>> results,
            Map<Integer, NamedRejection> unresolved) {
        List<NamedResult<NamedAvailability>> described = new ArrayList<>();
        int resultIndex = 0;
        for (int index = 0; index < resolved.size() + unresolved.size(); index++) {
            NamedRejection rejection = unresolved.get(index);
            if (rejection != null) {
                described.add(NamedResult.reject(rejection));
                continue;
            }
            LegRange legs = resolved.get(resultIndex);
            Result<Availability> result = results.get(resultIndex++);
            NameResolver resolver = definitions.getResolver(legs.departure());
            // The range is valid in the resolver's definition, so any rejection means that it is not the current one.
            if (!result.isAccepted() || result.getValue().definitionHash() != resolver.getHash()) {
                return NamedResult.reject(NamedRejection.DEFINITION_CHANGED);
            }
            described.add(NamedResult.accept(resolver.describeAvailability(legs, result.getValue())));
        }
        return NamedResult.accept(described);
    }

    static void checkCount(String name, int count, int maxCount) {
        if (count < 1 || count > maxCount) {
            throw new IllegalArgumentException("%s=%d is outside 1..%d".formatted(name, count, maxCount));
        }
    }
}
