package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DescribedReceipt;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Rejection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns each command by names into the attempts of a {@link PendingRequest}. */
final class CommandExecutor {
    private final OperationSubmitter submitter;
    private final DefinitionCache cache;
    private final BookingFinder bookings;
    private final LineExecutor lineExecutor;

    CommandExecutor(OperationSubmitter submitter, DefinitionCache cache, BookingFinder bookings) {
        this.submitter = submitter;
        this.cache = cache;
        this.bookings = bookings;
        this.lineExecutor = new LineExecutor(submitter, cache);
    }

    CompletableFuture<NamedResult<NamedReceipt>> createBooking(
            BookingId id,
            List<NamedLineRequest> lines,
            Function<List<LineRequest>, Command.BookingCommand> commandFactory,
            long fingerprint,
            @Nullable UUID requestId) {
        PendingRequest<DescribedReceipt> request = beginBookingRequest(id, fingerprint, requestId);
        List<DepartureId> departures = listDepartures(lines);
        Set<BookingReference.Key> keys = new HashSet<>();
        departures.forEach(
                departure -> keys.add(new BookingReference.Key(departure.getSegmentKey(), Parts.ALL_COACHES)));
        NamedInventory.checkCount("departure count", keys.size(), Limits.MAX_DEPARTURES_PER_BOOKING);
        BookingReference reference = new BookingReference(id, List.copyOf(keys));
        CompletableFuture<NamedResult<DescribedReceipt>> attempts = lineExecutor.executeLines(
                request,
                lines.stream().map(CompletedLine::new).toList(),
                resolved -> request.execute(commandFactory.apply(resolved)));
        return finishBookingRequest(request, attempts, reference, lines);
    }

    CompletableFuture<NamedResult<NamedReceipt>> updateBooking(
            Command.BookingUpdate original, @Nullable UUID requestId) {
        Command.BookingUpdate update = (Command.BookingUpdate) CommandDetails.replaceDetails(original, byte[]::clone);
        PendingRequest<DescribedReceipt> request =
                beginBookingRequest(update.getBookingId(), Fingerprints.computeForCommand(update), requestId);
        return finishBookingRequest(request, executeUpdate(update, request), update.reference(), List.of());
    }

    CompletableFuture<NamedResult<NamedReceipt>> exchangeLines(NamedExchange exchange, @Nullable UUID requestId) {
        PendingRequest<DescribedReceipt> request = beginBookingRequest(
                exchange.removal().getBookingId(), Fingerprints.computeForExchange(exchange), requestId);
        CompletableFuture<NamedResult<DescribedReceipt>> outcome = completeAndExecuteExchange(request, exchange);
        return finishBookingRequest(request, outcome, exchange.removal().reference(), exchange.lines());
    }

    CompletableFuture<NamedResult<NamedReceipt>> amendBooking(
            BookingReference reference,
            List<NamedLineRequest> lines,
            Function<List<LineRequest>, Command.Amend> commandFactory,
            long fingerprint,
            @Nullable UUID requestId) {
        PendingRequest<DescribedReceipt> request = beginBookingRequest(reference.id(), fingerprint, requestId);
        CompletableFuture<NamedResult<DescribedReceipt>> attempts = lineExecutor.executeLines(
                request,
                lines.stream().map(CompletedLine::new).toList(),
                resolved -> executeUpdate(commandFactory.apply(resolved), request));
        return finishBookingRequest(request, attempts, reference, lines);
    }

    CompletableFuture<NamedResult<Change>> operateDeparture(
            Command.DepartureCommand command, int listHash, @Nullable UUID requestId) {
        if (requestId == null) {
            return submitter.submit(command, null).thenApply(result -> NamedResult.convert(result, change -> change));
        }
        PendingRequest<Change> request =
                beginDepartureRequest(Fingerprints.computeForDepartureCommand(command, listHash), requestId);
        return request.finish(request.execute(command));
    }

    CompletableFuture<NamedResult<Change>> setSeatsBlocked(
            DepartureId departure,
            List<NamedSeat> seats,
            boolean blocked,
            Precondition precondition,
            @Nullable UUID requestId) {
        PendingRequest<Change> request =
                beginDepartureRequest(Fingerprints.computeForBlock(departure, seats, blocked, precondition), requestId);
        return request.finish(cache.runWithDefinitions(List.of(departure), (definitions, isCurrent) -> {
            NameResolver resolver = definitions.getResolver(departure);
            return request.execute(precondition.applyTo(
                    new Command.SetSeatsBlocked(departure, resolver.resolveSeats(seats), blocked, resolver.getHash())));
        }));
    }

    private PendingRequest<DescribedReceipt> beginBookingRequest(
            BookingId id, long fingerprint, @Nullable UUID requestId) {
        return new PendingRequest<>(
                submitter, KeyedCommand.Request.forBooking(id, fingerprint, requestId != null), requestId);
    }

    private PendingRequest<Change> beginDepartureRequest(long fingerprint, @Nullable UUID requestId) {
        return new PendingRequest<>(
                submitter, KeyedCommand.Request.forDeparture(fingerprint, requestId != null), requestId);
    }

    /** The retry of an accepted exchange finds another version. Storing that rejection then returns the first result. */
    private CompletableFuture<NamedResult<DescribedReceipt>> completeAndExecuteExchange(
            PendingRequest<DescribedReceipt> request, NamedExchange exchange) {
        return completeLines(exchange)
                .<CompletableFuture<NamedResult<DescribedReceipt>>>handle((lines, failure) -> {
                    if (failure != null) {
                        // The lines may have become ambiguous after a rejection was stored.
                        return failure.getCause() instanceof IllegalArgumentException
                                ? request.findResultOrFail(exchange.removal(), failure)
                                : CompletableFuture.failedFuture(failure);
                    }
                    NamedRejection rejection = lines.rejection();
                    return rejection == null
                            ? executeExchange(request, exchange, lines.requireValue())
                            : completedFuture(NamedResult.reject(rejection));
                })
                .thenCompose(Function.identity());
    }

    /** Completes the lines only if the booking is the one that {@code exchange} expects. */
    private CompletableFuture<NamedResult<List<CompletedLine>>> completeLines(NamedExchange exchange) {
        return bookings.useBooking(exchange.removal().reference(), (booking, definitions) -> {
            NamedRejection rejection = exchange.findRejection(booking);
            return rejection != null
                    ? NamedResult.reject(rejection)
                    : NamedResult.accept(exchange.completeLines(booking, definitions));
        });
    }

    private CompletableFuture<NamedResult<DescribedReceipt>> executeExchange(
            PendingRequest<DescribedReceipt> request, NamedExchange exchange, List<CompletedLine> lines) {
        return lineExecutor.executeLines(
                request, lines, resolved -> executeUpdate(exchange.createCommand(resolved), request));
    }

    private static CompletableFuture<NamedResult<DescribedReceipt>> executeUpdate(
            Command.BookingUpdate update, PendingRequest<DescribedReceipt> request) {
        // An exchange for a hold has two references, and each hop replaces one.
        AtomicReference<Command.BookingUpdate> current = new AtomicReference<>(update);
        return BookingFinder.followReference(
                update.reference(),
                hop -> request.execute(current.updateAndGet(previous -> previous.withReference(hop))));
    }

    private static CompletableFuture<NamedResult<NamedReceipt>> finishBookingRequest(
            PendingRequest<DescribedReceipt> request,
            CompletableFuture<NamedResult<DescribedReceipt>> attempts,
            BookingReference reference,
            List<NamedLineRequest> lines) {
        return request.finish(attempts)
                .thenApply(stored -> stored.rejection() != null
                        ? NamedResult.reject(nameAbsentDeparture(mapLineIndex(stored.rejection(), lines), lines))
                        : NamedResult.accept(NamedReceipt.from(stored.requireValue(), reference, lines)));
    }

    /** See {@link NamedExchange#completeLines}. */
    private static NamedRejection mapLineIndex(NamedRejection rejection, List<NamedLineRequest> lines) {
        Integer lineIndex = rejection.lineIndex();
        return lineIndex == null || lines.isEmpty() || lineIndex < lines.size()
                ? rejection
                : rejection.withLineIndex(lineIndex % lines.size());
    }

    /** The state machine stores no message. This one depends only on the request, so a retry gets the same. */
    private static NamedRejection nameAbsentDeparture(NamedRejection rejection, List<NamedLineRequest> lines) {
        Integer lineIndex = rejection.lineIndex();
        return rejection.cause() == Rejection.Cause.DEPARTURE_NOT_FOUND && lineIndex != null && lineIndex < lines.size()
                ? Definitions.describeAbsence(listDepartures(lines).get(lineIndex))
                        .withLineIndex(lineIndex)
                : rejection;
    }

    private static List<DepartureId> listDepartures(List<NamedLineRequest> lines) {
        return lines.stream().map(line -> line.toRange().toDepartureId()).toList();
    }
}
