package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a booking by any reference that it has ever had. */
final class BookingFinder {
    /** A chain has at most one hop for each exchange. The limit only ends a race with further exchanges. */
    private static final int MAX_HOP_COUNT = 1024;

    private final OperationSubmitter submitter;
    private final DefinitionCache cache;

    BookingFinder(OperationSubmitter submitter, DefinitionCache cache) {
        this.submitter = submitter;
        this.cache = cache;
    }

    /** Runs {@code request} with {@code reference}, and then with each reference to which a rejection forwards. */
    static <T> CompletableFuture<NamedResult<T>> followReference(
            BookingReference reference, Function<BookingReference, CompletableFuture<NamedResult<T>>> request) {
        return followReference(reference, request, 0);
    }

    CompletableFuture<NamedResult<Booking>> findBooking(BookingReference reference) {
        return followReference(
                reference,
                hop -> submitter
                        .submit(new Query.GetBooking(hop), null)
                        .thenApply(result -> NamedResult.convert(result, booking -> booking)));
    }

    CompletableFuture<NamedResult<NamedBooking>> findNamedBooking(BookingReference reference) {
        return findNamedBooking(reference, null, 0);
    }

    /** Reads the booking again after missing definitions, so that its details are not held while those are read. */
    private CompletableFuture<NamedResult<NamedBooking>> findNamedBooking(
            BookingReference reference, @Nullable Definitions loaded, int attempt) {
        return findBooking(reference).thenCompose(result -> {
            if (result.rejection() != null) {
                return completedFuture(NamedResult.reject(result.rejection()));
            }
            Booking booking = result.requireValue();
            List<DepartureId> departures =
                    booking.lines().stream().map(BookedLine::departure).toList();
            Definitions definitions = loaded != null ? loaded : cache.getCached(departures);
            if (definitions.canDescribe(booking)) {
                return completedFuture(NamedResult.accept(definitions.describeBooking(booking)));
            }
            BookingReference current = booking.reference();
            return attempt + 1 < DefinitionCache.MAX_ATTEMPTS
                    ? cache.useDefinitions(departures, true, fresh -> findNamedBooking(current, fresh, attempt + 1))
                    : completedFuture(NamedResult.reject(NamedRejection.DEFINITION_CHANGED));
        });
    }

    private static <T> CompletableFuture<NamedResult<T>> followReference(
            BookingReference reference,
            Function<BookingReference, CompletableFuture<NamedResult<T>>> request,
            int hopCount) {
        return request.apply(reference).thenCompose(result -> {
            NamedRejection rejection = result.rejection();
            BookingReference next = rejection != null && rejection.cause() == Rejection.Cause.STALE_REFERENCE
                    ? rejection.toRejection().currentReference()
                    : null;
            return next != null && !next.equals(reference) && hopCount < MAX_HOP_COUNT
                    ? followReference(next, request, hopCount + 1)
                    : completedFuture(result);
        });
    }
}
