package io.cinnabar.api.endpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.cinnabar.api.endpoint.IdempotencyKeys.KeyedCall;
import io.cinnabar.api.endpoint.KeyScopes.ScopedId;
import io.cinnabar.api.http.Problem;
import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.api.http.Response;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedRejection;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Rejection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs one request under the first of its {@link KeyScopes} that has a record of it, or else under the current one. */
final class KeyedRequest {
    private static final int SALE_STATUS = 201;

    private final KeyScopes scopes;
    private final NamedInventory inventory;
    private final Supplier<KeyedBooking> booking;
    private final List<? extends Command.DepartureCommand> items;
    private final KeyedCall command;
    private final Map<ScopedId, OperationSubmitter> submitters = new LinkedHashMap<>();

    /** {@code items} are the commands of a request that has several. */
    KeyedRequest(
            KeyScopes scopes,
            Function<ScopedId, OperationSubmitter> submitterFactory,
            NamedInventory inventory,
            Supplier<KeyedBooking> booking,
            List<? extends Command.DepartureCommand> items,
            KeyedCall command) {
        this.scopes = scopes;
        this.inventory = items.isEmpty() ? inventory : inventory.withEnclosingList(items);
        this.booking = booking;
        this.items = items;
        this.command = command;
        submitters.computeIfAbsent(scopes.current(), submitterFactory);
        scopes.formerSpellings().forEach(id -> submitters.computeIfAbsent(id, submitterFactory));
        scopes.formerScopes().forEach(id -> submitters.computeIfAbsent(id, submitterFactory));
    }

    CompletableFuture<Response> run() {
        Supplier<CompletableFuture<Response>> call = () -> runCommand(scopes.current());
        for (ScopedId formerId : scopes.formerScopes()) {
            Supplier<CompletableFuture<Response>> laterCall = call;
            call = () -> runInFormerScope(formerId, laterCall);
        }
        for (ScopedId formerId : scopes.formerSpellings()) {
            Supplier<CompletableFuture<Response>> canonicalCall = call;
            // The lookup ignores the result of another request, which in the caller's own scope refuses this one.
            call = () -> runIfRecorded(
                    formerId,
                    response -> runIfUsed(formerId, List.of(), () -> response),
                    () -> runIfUsed(formerId, booking.get().saleDepartures(), canonicalCall));
        }
        return call.get()
                .exceptionallyCompose(failure -> ProblemException.hasType(failure, ProblemType.KEY_EXPIRED)
                                && !booking.get().saleDepartures().isEmpty()
                        ? failWithBookingId()
                        : failedFuture(failure));
    }

    private CompletableFuture<Response> runCommand(ScopedId id) {
        return command.run(inventory.withSubmitter(getSubmitter(id)), id.requestId());
    }

    private CompletableFuture<Response> runInFormerScope(
            ScopedId formerId, Supplier<CompletableFuture<Response>> otherwise) {
        if (!isRetailer()) {
            return runIfRecorded(formerId, response -> preferCurrentScope(() -> response), otherwise);
        }
        return findOwnership(formerId, BookingId.from(formerId.requestId()))
                .thenCompose(ownership -> ownership == Ownership.FOREIGN
                        ? otherwise.get()
                        : runIfRecorded(
                                formerId,
                                response -> preferCurrentScope(() -> requireOwnBooking(formerId, response, otherwise)),
                                otherwise));
    }

    /** The record behind {@code formerResponse} may be another application's, so one in the caller's own scope takes precedence. */
    private CompletableFuture<Response> preferCurrentScope(Supplier<CompletableFuture<Response>> formerResponse) {
        return runIfUsed(scopes.current(), booking.get().saleDepartures(), formerResponse);
    }

    /**
     * Only a booking that still exists names its seller, so a retailer gets no receipt of a sale that has ended. It does get the
     * result of a change, such as the cancellation, since that request states the booking's reference.
     */
    private CompletableFuture<Response> requireOwnBooking(
            ScopedId formerId,
            CompletableFuture<Response> formerResponse,
            Supplier<CompletableFuture<Response>> otherwise) {
        // The booking is read again, because a concurrent attempt may have created or ended it before the lookup.
        return formerResponse.thenCompose(response -> findOwnership(formerId, BookingId.from(formerId.requestId()))
                .thenCompose(ownership -> switch (ownership) {
                    case OWN -> completedFuture(response);
                    case FOREIGN -> otherwise.get();
                    case ABSENT ->
                        response.status() == SALE_STATUS
                                ? failedFuture(createEndedProblem())
                                : completedFuture(response);
                }));
    }

    /** The key has sold a booking, so the outcome cannot be {@code NOT_APPLIED}. */
    private static ProblemException createEndedProblem() {
        Rejection rejection = new Rejection(Rejection.Cause.BOOKING_ENDED, Rejection.NO_LINE, null, 0);
        return new ProblemException(Problem.from(NamedRejection.from(rejection))).withUnknownOutcome();
    }

    /** Passes the response under {@code formerId} to {@code onRecorded}, if the state has a record of this request there. */
    private CompletableFuture<Response> runIfRecorded(
            ScopedId formerId,
            UnaryOperator<CompletableFuture<Response>> onRecorded,
            Supplier<CompletableFuture<Response>> otherwise) {
        FormerIdSubmitter lookup = new FormerIdSubmitter(getSubmitter(formerId), formerId.requestId());
        NamedInventory formerInventory = inventory.withSubmitter(lookup);
        CompletableFuture<Response> response = command.run(formerInventory, formerId.requestId());
        return response.handle((_, failure) -> lookup.isUsedByOtherRequest(failure))
                .thenCompose(isOtherRequest -> {
                    if (lookup.isAbsent()) {
                        return requireAbsentItems(formerInventory, formerId.requestId())
                                .thenCompose(_ -> otherwise.get());
                    }
                    return isOtherRequest ? otherwise.get() : onRecorded.apply(response);
                });
    }

    /** A first item that was rejected has no record once its result is gone, but later items may have been applied. */
    private CompletableFuture<Void> requireAbsentItems(NamedInventory formerInventory, UUID formerId) {
        return CompletableFuture.allOf(IntStream.range(1, items.size())
                .mapToObj(index -> formerInventory
                        .operate(items.get(index), IdempotencyKeys.deriveItemId(formerId, index))
                        .<Boolean>thenApply(_ -> {
                            throw new ProblemException(ProblemType.IDEMPOTENCY_KEY_REUSED);
                        })
                        .exceptionallyCompose(failure ->
                                StoredKeys.isLookupMiss(failure) ? completedFuture(true) : failedFuture(failure)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Response> runIfUsed(
            ScopedId id, List<DepartureId> saleDepartures, Supplier<CompletableFuture<Response>> otherwise) {
        return new StoredKeys(getSubmitter(id))
                .isUsed(id.requestId(), saleDepartures)
                .thenCompose(isUsed -> isUsed ? runCommand(id) : otherwise.get());
    }

    /** Names the first booking id of the key under which the caller has a booking, or else the one that a sale would get now. */
    private CompletableFuture<Response> failWithBookingId() {
        CompletableFuture<BookingId> search =
                completedFuture(listBookingIds(scopes.current()).getFirst());
        for (ScopedId scopedId : List.copyOf(submitters.keySet()).reversed()) {
            for (BookingId candidate : listBookingIds(scopedId).reversed()) {
                search = search.thenCombine(
                        findOwnership(scopedId, candidate),
                        (found, ownership) -> ownership == Ownership.OWN ? candidate : found);
            }
        }
        return search.thenCompose(id -> failedFuture(BookingEndpoints.createExpiryProblem(id)));
    }

    /** Up to format version 7, the booking id of every key was its request id. */
    private List<BookingId> listBookingIds(ScopedId id) {
        return Stream.of(
                        getSubmitter(id) instanceof DerivedIdSubmitter derived ? derived.findExpiredBookingId() : null,
                        BookingId.from(id.requestId()))
                .filter(Objects::nonNull)
                .toList();
    }

    private enum Ownership {
        ABSENT,
        /** The booking has the caller's name or none, or is under a key that the caller shares with other tokens. */
        OWN,
        FOREIGN
    }

    private CompletableFuture<Ownership> findOwnership(ScopedId scopedId, BookingId derivedId) {
        BookingReference reference = booking.get().findReference(derivedId);
        if (reference == null) {
            return completedFuture(Ownership.ABSENT);
        }
        String name = CallerNames.getTokenName(scopes.current().callerName());
        return inventory.getBooking(reference).thenApply(result -> {
            if (result.rejection() != null) {
                return Ownership.ABSENT;
            }
            String seller = result.requireValue().seller();
            return seller == null || seller.equals(name) || (!scopedId.isDerived() && !isRetailer())
                    ? Ownership.OWN
                    : Ownership.FOREIGN;
        });
    }

    private boolean isRetailer() {
        return CallerNames.isRetailer(scopes.current().callerName());
    }

    private OperationSubmitter getSubmitter(ScopedId id) {
        return Objects.requireNonNull(submitters.get(id));
    }
}
