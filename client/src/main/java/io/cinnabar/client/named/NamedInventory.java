package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineNumbers;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Query;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;

/**
 * Every inventory operation, with stations, classes and seats by name. Thread-safe and asynchronous.
 *
 * <p>Names are resolved through cached definitions. A request is repeated with current definitions if one has been
 * replaced, and with the current reference if the booking has moved, so callers see neither. If a definition keeps changing,
 * the call fails like one that the cluster is too busy for. An unknown name is a rejection.
 * A future fails with the submitter's exception, or with {@link IllegalArgumentException} for a request
 * beyond a limit; the latter may also be thrown directly. Arguments are copied before a method returns.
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
    private final DisruptionQueue disruptionQueue;
    private final int listHash;

    /**
     * {@code cacheCapacityBytes} bounds the heap that cached definitions take. While requests in progress hold more than
     * that, others that must read a definition fail with {@link java.util.concurrent.RejectedExecutionException}.
     */
    public NamedInventory(OperationSubmitter submitter, long cacheCapacityBytes) {
        this(submitter, cacheCapacityBytes, DefinitionReadScheduler.IMMEDIATE);
    }

    public NamedInventory(OperationSubmitter submitter, long cacheCapacityBytes, DefinitionReadScheduler scheduler) {
        this(
                submitter,
                new DefinitionCache(submitter, cacheCapacityBytes, scheduler),
                new DisruptionQueue(),
                Fingerprints.NO_LIST_HASH);
    }

    private NamedInventory(
            OperationSubmitter submitter, DefinitionCache cache, DisruptionQueue disruptionQueue, int listHash) {
        this.submitter = submitter;
        this.cache = cache;
        this.disruptionQueue = disruptionQueue;
        this.listHash = listHash;
        this.bookings = new BookingFinder(submitter, cache);
        this.commands = new CommandExecutor(submitter, cache, bookings);
    }

    /** Returns an inventory that shares this one's definitions. {@code replacement} must reach the same cluster. */
    public NamedInventory withSubmitter(OperationSubmitter replacement) {
        return new NamedInventory(replacement, cache, disruptionQueue, listHash);
    }

    /** Returns an inventory with {@link OperationSubmitter#withTokenName}. */
    public NamedInventory withTokenName(String tokenName) {
        return tokenName.isEmpty() ? this : withSubmitter(submitter.withTokenName(tokenName));
    }

    /**
     * Returns an inventory for one request that consists of {@code items}. Each call of {@link #operate} binds its request
     * id to the whole list.
     */
    public NamedInventory withEnclosingList(List<? extends Command.DepartureCommand> items) {
        return new NamedInventory(submitter, cache, disruptionQueue, Fingerprints.computeListHash(items));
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
        List<NamedLineRequest> linesCopy = List.copyOf(lines);
        return commands.createBooking(
                id,
                linesCopy,
                resolved -> new Command.Hold(id, resolved, holdMillis),
                Fingerprints.computeForHold(id, linesCopy, holdMillis),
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
        List<NamedLineRequest> linesCopy = List.copyOf(lines);
        byte[] detailsCopy = details.clone();
        return commands.createBooking(
                id,
                linesCopy,
                resolved -> new Command.Buy(id, resolved, detailsCopy),
                Fingerprints.computeForBuy(id, linesCopy, detailsCopy),
                requestId);
    }

    /** Is the other {@code exchange} with {@code lineNumbers}, which may be {@link Command#ALL_LINES}, in ascending order. */
    public CompletableFuture<NamedResult<NamedReceipt>> exchange(
            BookingReference reference,
            int expectedVersion,
            Set<Integer> lineNumbers,
            List<NamedLineRequest> lines,
            byte @Nullable [] details,
            @Nullable UUID requestId) {
        return exchange(
                reference, expectedVersion, lineNumbers.stream().sorted().toList(), lines, details, requestId);
    }

    /**
     * See {@link Command.Exchange}. {@code expectedVersion} must not be {@link Command#ANY_VERSION}. A line without a
     * class, a seat count or a stop takes that of the replaced lines; if those differ, the future fails with
     * {@link IllegalArgumentException}. If there are as many lines as it replaces, each takes its stops only from the
     * replaced line with the same index in {@code lineNumbers}.
     */
    public CompletableFuture<NamedResult<NamedReceipt>> exchange(
            BookingReference reference,
            int expectedVersion,
            List<Integer> lineNumbers,
            List<NamedLineRequest> lines,
            byte @Nullable [] details,
            @Nullable UUID requestId) {
        if (expectedVersion == Command.ANY_VERSION) {
            throw new IllegalArgumentException("an exchange requires expectedVersion of at least 1");
        }
        checkCount("line count", lines.size(), Limits.MAX_LINES_PER_BOOKING);
        Command.Cancel removal = new Command.Cancel(reference, expectedVersion, LineNumbers.copyToSet(lineNumbers));
        if (removal.lineNumbers().size() < lineNumbers.size()) {
            throw new IllegalArgumentException("lineNumbers contains a number twice");
        }
        return commands.exchangeLines(
                new NamedExchange(
                        removal,
                        List.copyOf(lineNumbers),
                        List.copyOf(lines),
                        details == null ? null : details.clone()),
                requestId);
    }

    /**
     * See {@link Command.Amend}. {@code expectedVersion} must not be {@link Command#ANY_VERSION}. The new lines have the defaults
     * of a sale, and take nothing from the removed ones.
     */
    @SuppressWarnings("NullAway") // javac drops the annotation of an array parameter from a compact constructor.
    public CompletableFuture<NamedResult<NamedReceipt>> amend(
            BookingReference reference,
            int expectedVersion,
            Set<Integer> removedLineNumbers,
            List<NamedLineRequest> lines,
            byte @Nullable [] details,
            @Nullable UUID requestId) {
        if (expectedVersion == Command.ANY_VERSION) {
            throw new IllegalArgumentException("an amendment requires expectedVersion of at least 1");
        }
        Set<Integer> lineNumbers = LineNumbers.copyToSet(removedLineNumbers);
        byte[] detailsCopy = details == null ? null : details.clone();
        if (lines.isEmpty()) {
            return update(
                    new Command.Amend(reference, expectedVersion, lineNumbers, List.of(), detailsCopy), requestId);
        }
        checkCount("line count", lines.size(), Limits.MAX_LINES_PER_BOOKING);
        List<NamedLineRequest> linesCopy = List.copyOf(lines);
        return commands.amendBooking(
                reference,
                linesCopy,
                resolved -> new Command.Amend(reference, expectedVersion, lineNumbers, resolved, detailsCopy),
                Fingerprints.computeForAmendment(reference, expectedVersion, lineNumbers, linesCopy, detailsCopy),
                requestId);
    }

    /** Executes a command without lines: a purchase, extension, release, cancellation, exchange for a hold, or erasure. */
    public CompletableFuture<NamedResult<NamedReceipt>> update(Command.BookingUpdate update, @Nullable UUID requestId) {
        if (!update.lines().isEmpty()) {
            throw new IllegalArgumentException("update has lines; use exchange() or amend()");
        }
        return commands.updateBooking(update, requestId);
    }

    /** Loads, opens, closes or retires a departure. {@link Precondition#applyTo} adds a condition. */
    public CompletableFuture<NamedResult<Change>> operate(Command.DepartureCommand command, @Nullable UUID requestId) {
        return commands.operateDeparture(command, listHash, requestId);
    }

    public CompletableFuture<NamedResult<Change>> setSeatsBlocked(
            DepartureId departure, List<NamedSeat> seats, boolean blocked, @Nullable UUID requestId) {
        return setSeatsBlocked(departure, seats, blocked, Precondition.NONE, requestId);
    }

    public CompletableFuture<NamedResult<Change>> setSeatsBlocked(
            DepartureId departure,
            List<NamedSeat> seats,
            boolean blocked,
            Precondition precondition,
            @Nullable UUID requestId) {
        return commands.setSeatsBlocked(departure, List.copyOf(seats), blocked, precondition, requestId);
    }

    public Disruptions getDisruptions() {
        return new Disruptions(submitter, cache, disruptionQueue, ForkJoinPool.commonPool());
    }

    /** Accepts every reference that the booking has ever had. */
    public CompletableFuture<NamedResult<NamedBooking>> getBooking(BookingReference reference) {
        return bookings.useBooking(
                        reference, (booking, definitions) -> NamedResult.accept(definitions.describeBooking(booking)))
                .thenApply(NamedResult::requireFinal);
    }

    /** Counts the free seats of all {@code ranges} at one log position. Each range has its own result. */
    public CompletableFuture<NamedResult<List<NamedResult<NamedAvailability>>>> getAvailability(
            List<NamedRange> ranges) {
        checkCount("range count", ranges.size(), Limits.MAX_AVAILABILITY_RANGES);
        List<NamedRange> rangesCopy = List.copyOf(ranges);
        return readWithDefinitions(
                rangesCopy.stream().map(NamedRange::toDepartureId).toList(),
                (definitions, isCurrent) -> new AvailabilitySearch(rangesCopy, definitions, isCurrent).run(submitter));
    }

    public CompletableFuture<NamedResult<NamedSeatMap>> getSeatMap(NamedRange range) {
        DepartureId departure = range.toDepartureId();
        return readWithDefinitions(List.of(departure), (definitions, isCurrent) -> {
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

    /** {@link #operate} changes them, with {@link Command.SetQuotas}. */
    public CompletableFuture<NamedResult<NamedQuotas>> getQuotas(DepartureId departure) {
        return readWithDefinitions(List.of(departure), (definitions, isCurrent) -> {
            NameResolver resolver = definitions.getResolver(departure);
            return submitter
                    .submit(new Query.GetQuotas(departure), null)
                    .thenApply(
                            result -> result.isAccepted() && result.getValue().definitionHash() == resolver.getHash()
                                    ? NamedResult.accept(resolver.describeQuotas(result.getValue()))
                                    : NamedResult.reject(NamedRejection.DEFINITION_CHANGED));
        });
    }

    public CompletableFuture<NamedResult<NamedManifestPage>> getManifest(Query.GetManifest query) {
        return readWithDefinitions(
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
                .submit(new Query.GetTaggedDeparture(departure), null)
                .thenApply(result -> NamedResult.convert(result, NamedDeparture::from));
    }

    private <T> CompletableFuture<NamedResult<T>> readWithDefinitions(
            List<DepartureId> departures, DefinitionCache.Attempt<T> read) {
        return cache.runWithDefinitions(departures, read).thenApply(NamedResult::requireFinal);
    }

    static void checkCount(String name, int count, int maxCount) {
        if (count < 1 || count > maxCount) {
            throw new IllegalArgumentException("%s=%d is outside 1..%d".formatted(name, count, maxCount));
        }
    }
}
