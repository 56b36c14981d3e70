package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.inventory.Availability;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Every inventory operation, with stations, classes and seats by name. Thread-safe and asynchronous.
 *
 * <p>Names are resolved through cached definitions. A request is repeated with current definitions if one has been
 * replaced, and with the current reference if its reference is stale, so callers see neither. An unknown name is a
 * rejection. A future fails with the submitter's exception, or with {@link IllegalArgumentException} for a request
 * beyond a limit; the latter may also be thrown directly.
 *
 * <p>A command that is repeated with its {@code requestId} returns the first result. If a definition was replaced in
 * between, the repeat is a different command on the wire and executes again. The booking id or the expected version
 * then rejects it, which is why an exchange requires one.
 */
public final class NamedInventory {
    public static final int DEFAULT_CACHE_CAPACITY = 20_000;

    /** Each further attempt needs another concurrent change of a definition or of the booking. */
    private static final int MAX_ATTEMPTS = 5;

    private static final NamedRejection DEFINITION_CHANGED =
            new NamedRejection(Rejection.Cause.DEFINITION_CHANGED, Rejection.Cause.DEFINITION_CHANGED.getDescription());

    private final OperationSubmitter submitter;
    private final DefinitionCache cache;

    /** {@code cacheCapacity} is in departures, each of which takes about 200 bytes per stop. */
    public NamedInventory(OperationSubmitter submitter, int cacheCapacity) {
        this.submitter = submitter;
        this.cache = new DefinitionCache(submitter, cacheCapacity);
    }

    public CompletableFuture<NamedResult<NamedReceipt>> hold(
            BookingId id, List<NamedLineRequest> lines, int holdMillis, @Nullable UUID requestId) {
        return submitLines(lines, requestId, resolved -> new Command.Hold(id, resolved, holdMillis));
    }

    public CompletableFuture<NamedResult<NamedReceipt>> buy(
            BookingId id, List<NamedLineRequest> lines, byte[] details, @Nullable UUID requestId) {
        return submitLines(lines, requestId, resolved -> new Command.Buy(id, resolved, details));
    }

    /** See {@link Command.Exchange}. {@code expectedVersion} must not be {@link Command#ANY_VERSION}. */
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
        return submitLines(
                lines,
                requestId,
                resolved -> createExchange(reference, expectedVersion, lineNumbers, resolved, details));
    }

    /** Executes a purchase, extension, release, cancellation or erasure, none of which contains a name. */
    public CompletableFuture<NamedResult<NamedReceipt>> update(Command.BookingUpdate update, @Nullable UUID requestId) {
        if (!update.lines().isEmpty()) {
            throw new IllegalArgumentException("update has lines; use exchange()");
        }
        return submitBookingCommand(update, new Definitions(Map.of()), requestId, 0);
    }

    /** Loads, opens, closes or retires a departure. */
    public CompletableFuture<NamedResult<Change>> operate(Command.DepartureCommand command, @Nullable UUID requestId) {
        return submitter.submit(command, requestId).thenApply(result -> NamedResult.convert(result, change -> change));
    }

    public CompletableFuture<NamedResult<Change>> setSeatsBlocked(
            DepartureId departure, List<NamedSeat> seats, boolean blocked, @Nullable UUID requestId) {
        return runWithDefinitions(List.of(departure), (definitions, isCurrent) -> {
            NameResolver resolver = definitions.getResolver(departure);
            return operate(
                    new Command.SetSeatsBlocked(departure, resolver.resolveSeats(seats), blocked, resolver.getHash()),
                    deriveRequestId(requestId, definitions, 0));
        });
    }

    public CompletableFuture<NamedResult<NamedBooking>> getBooking(BookingReference reference) {
        return readBooking(reference, 0, false);
    }

    /** Counts the free seats of all {@code ranges} at one log position. Each range has its own result. */
    public CompletableFuture<NamedResult<List<NamedResult<NamedAvailability>>>> getAvailability(
            List<NamedRange> ranges) {
        checkCount("range count", ranges.size(), Limits.MAX_AVAILABILITY_RANGES);
        List<DepartureId> departures =
                ranges.stream().map(NamedRange::toDepartureId).toList();
        return runWithDefinitions(departures, (definitions, isCurrent) -> {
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
        return runWithDefinitions(List.of(departure), (definitions, isCurrent) -> {
            NameResolver resolver = definitions.getResolver(departure);
            LegRange legs = resolver.resolveRange(range);
            return submitter
                    .submit(new Query.GetSeatMap(legs), null)
                    .thenApply(
                            result -> result.isAccepted() && result.getValue().definitionHash() == resolver.getHash()
                                    ? NamedResult.accept(resolver.describeSeatMap(legs, result.getValue()))
                                    : NamedResult.reject(DEFINITION_CHANGED));
        });
    }

    public CompletableFuture<NamedResult<NamedManifestPage>> getManifest(Query.GetManifest query) {
        return runWithDefinitions(
                List.of(query.departure()),
                (definitions, isCurrent) -> submitter.submit(query, null).thenApply(result -> {
                    if (result.isAccepted()
                            && !result.getValue().bookings().stream().allMatch(definitions::canDescribe)) {
                        return NamedResult.reject(DEFINITION_CHANGED);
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

    private CompletableFuture<NamedResult<NamedReceipt>> submitLines(
            List<NamedLineRequest> lines,
            @Nullable UUID requestId,
            Function<List<LineRequest>, Command.BookingCommand> commandFactory) {
        checkCount("line count", lines.size(), Limits.MAX_LINES_PER_BOOKING);
        return runWithDefinitions(
                lines.stream().map(line -> line.toRange().toDepartureId()).toList(),
                (definitions, isCurrent) -> submitBookingCommand(
                        commandFactory.apply(definitions.resolveLines(lines)), definitions, requestId, 0));
    }

    /** A repeat follows the same chain of references, because the rejections that formed it are stored results too. */
    private CompletableFuture<NamedResult<NamedReceipt>> submitBookingCommand(
            Command.BookingCommand command, Definitions definitions, @Nullable UUID requestId, int attempt) {
        return submitter
                .submit(command, deriveRequestId(requestId, definitions, attempt))
                .thenCompose(result -> {
                    BookingReference current = findReplacementReference(result, attempt);
                    return current != null && command instanceof Command.BookingUpdate update
                            ? submitBookingCommand(
                                    replaceReference(update, current), definitions, requestId, attempt + 1)
                            : completedFuture(NamedResult.convert(result, definitions::describeReceipt));
                });
    }

    private CompletableFuture<NamedResult<NamedBooking>> readBooking(
            BookingReference reference, int attempt, boolean refresh) {
        return submitter.submit(new Query.GetBooking(reference), null).thenCompose(result -> {
            if (!result.isAccepted()) {
                BookingReference current = findReplacementReference(result, attempt);
                return current != null
                        ? readBooking(current, attempt + 1, refresh)
                        : completedFuture(NamedResult.reject(NamedRejection.from(result.getRejection())));
            }
            Booking booking = result.getValue();
            List<DepartureId> departures =
                    booking.lines().stream().map(BookedLine::departure).toList();
            return cache.load(departures, refresh).thenCompose(definitions -> {
                if (definitions.canDescribe(booking)) {
                    return completedFuture(NamedResult.accept(definitions.describeBooking(booking)));
                }
                return attempt + 1 < MAX_ATTEMPTS
                        ? readBooking(booking.reference(), attempt + 1, true)
                        : completedFuture(NamedResult.reject(DEFINITION_CHANGED));
            });
        });
    }

    /** One attempt at a request. {@code isCurrent} is true if all definitions were read during this request. */
    private interface Attempt<T> {
        CompletableFuture<NamedResult<T>> run(Definitions definitions, boolean isCurrent);
    }

    private <T> CompletableFuture<NamedResult<T>> runWithDefinitions(List<DepartureId> departures, Attempt<T> request) {
        return runAttempt(departures, request, 0, null);
    }

    private <T> CompletableFuture<NamedResult<T>> runAttempt(
            List<DepartureId> departures, Attempt<T> request, int attempt, @Nullable Definitions previous) {
        boolean isCurrent = attempt > 0;
        return cache.load(departures, isCurrent).thenCompose(loaded -> {
            Definitions definitions = loaded.follow(previous);
            CompletableFuture<NamedResult<T>> outcome;
            try {
                outcome = request.run(definitions, isCurrent);
            } catch (UnresolvedNameException e) {
                // The name may exist in a definition that is newer than the cached one.
                outcome = completedFuture(NamedResult.reject(isCurrent ? e.getRejection() : DEFINITION_CHANGED));
            }
            return outcome.thenCompose(
                    result -> result.hasCause(Rejection.Cause.DEFINITION_CHANGED) && attempt + 1 < MAX_ATTEMPTS
                            ? runAttempt(departures, request, attempt + 1, definitions)
                            : completedFuture(result));
        });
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
                return NamedResult.reject(DEFINITION_CHANGED);
            }
            described.add(NamedResult.accept(resolver.describeAvailability(legs, result.getValue())));
        }
        return NamedResult.accept(described);
    }

    /** The cluster refuses one id for two payloads, so each payload that one request can produce gets its own. */
    private static @Nullable UUID deriveRequestId(@Nullable UUID requestId, Definitions definitions, int attempt) {
        return requestId == null
                ? null
                : new UUID(
                        requestId.getMostSignificantBits()
                                ^ Hashes.hashId(definitions.combineHashes() + definitions.repeatCount(), attempt),
                        requestId.getLeastSignificantBits());
    }

    private static @Nullable BookingReference findReplacementReference(Result<?> result, int attempt) {
        boolean isStale = !result.isAccepted() && result.getRejection().cause() == Rejection.Cause.STALE_REFERENCE;
        return isStale && attempt + 1 < MAX_ATTEMPTS ? result.getRejection().currentReference() : null;
    }

    private static Command.BookingUpdate replaceReference(Command.BookingUpdate update, BookingReference reference) {
        int version = update.expectedVersion();
        return switch (update.getOpcode()) {
            case PURCHASE -> new Command.Purchase(reference, version, ((Command.Purchase) update).details());
            case EXTEND -> new Command.Extend(reference, version, ((Command.Extend) update).holdMillis());
            case RELEASE -> new Command.Release(reference, version);
            case CANCEL -> new Command.Cancel(reference, version, ((Command.Cancel) update).lineNumbers());
            case ERASE_DETAILS -> new Command.EraseDetails(reference, version);
            case EXCHANGE -> {
                Command.Exchange exchange = (Command.Exchange) update;
                yield createExchange(reference, version, exchange.lineNumbers(), exchange.lines(), exchange.details());
            }
            default -> throw new IllegalArgumentException("opcode=%s has no reference".formatted(update.getOpcode()));
        };
    }

    @SuppressWarnings("NullAway") // javac drops the annotation of an array parameter from a compact constructor.
    private static Command.Exchange createExchange(
            BookingReference reference,
            int version,
            Set<Integer> lineNumbers,
            List<LineRequest> lines,
            byte @Nullable [] details) {
        return new Command.Exchange(reference, version, lineNumbers, lines, details);
    }

    private static void checkCount(String name, int count, int maxCount) {
        if (count < 1 || count > maxCount) {
            throw new IllegalArgumentException("%s=%d is outside 1..%d".formatted(name, count, maxCount));
        }
    }
}
