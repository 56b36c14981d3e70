package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a booking by any reference that it has ever had. */
final class BookingFinder {
    /** A chain has a hop for each departure that the booking has left. Only hops to no later version are limited. */
    private static final int MAX_STALLED_HOP_COUNT = 8;

    private final OperationSubmitter submitter;
    private final DefinitionCache cache;

    BookingFinder(OperationSubmitter submitter, DefinitionCache cache) {
        this.submitter = submitter;
        this.cache = cache;
    }

    /** Runs {@code request} with {@code reference}, and then with each reference to which a rejection forwards. */
    static <T> CompletableFuture<NamedResult<T>> followReference(
            BookingReference reference, Function<BookingReference, CompletableFuture<NamedResult<T>>> request) {
        return followReference(reference, request, new HashMap<>(), 0);
    }

    private CompletableFuture<NamedResult<Booking>> findBooking(BookingReference reference) {
        return followReference(
                reference,
                hop -> submitter
                        .submit(new Query.GetBooking(hop), null)
                        .thenApply(result -> NamedResult.convert(result, booking -> booking)));
    }

    /** Returns the result of {@code action} for the booking and the definitions to which its indexes refer. */
    <T> CompletableFuture<NamedResult<T>> useBooking(
            BookingReference reference, BiFunction<Booking, Definitions, NamedResult<T>> action) {
        return useBooking(reference, action, null, 0);
    }

    /** Reads the booking again after missing definitions, so that its details are not held while those are read. */
    private <T> CompletableFuture<NamedResult<T>> useBooking(
            BookingReference reference,
            BiFunction<Booking, Definitions, NamedResult<T>> action,
            @Nullable Definitions loaded,
            int attempt) {
        return findBooking(reference).thenCompose(result -> {
            if (result.rejection() != null) {
                return completedFuture(NamedResult.reject(result.rejection()));
            }
            Booking booking = result.requireValue();
            List<DepartureId> departures =
                    booking.lines().stream().map(BookedLine::departure).toList();
            Definitions definitions = loaded != null ? loaded : cache.getCached(departures);
            if (definitions.canDescribe(booking)) {
                return completedFuture(action.apply(booking, definitions));
            }
            BookingReference current = booking.reference();
            return attempt + 1
                            < DefinitionCache.MAX_ATTEMPTS
                                    * Set.copyOf(departures).size()
                    ? cache.useDefinitions(
                            departures,
                            Set.copyOf(departures),
                            fresh -> useBooking(current, action, fresh, attempt + 1))
                    : completedFuture(NamedResult.reject(NamedRejection.DEFINITION_CHANGED));
        });
    }

    /** An exchange for a hold follows two bookings, whose versions are unrelated. */
    private static <T> CompletableFuture<NamedResult<T>> followReference(
            BookingReference reference,
            Function<BookingReference, CompletableFuture<NamedResult<T>>> request,
            Map<BookingId, Integer> maxVersions,
            int stalledHopCount) {
        return request.apply(reference).thenCompose(result -> {
            Rejection stale = result.rejection() != null && result.hasCause(Rejection.Cause.STALE_REFERENCE)
                    ? result.rejection().toRejection()
                    : null;
            if (stale == null || stale.currentReference() == null || stalledHopCount == MAX_STALLED_HOP_COUNT) {
                return completedFuture(result);
            }
            BookingReference next = stale.currentReference();
            boolean isStalled = stale.currentVersion() <= maxVersions.getOrDefault(next.id(), 0);
            maxVersions.merge(next.id(), stale.currentVersion(), Math::max);
            return followReference(next, request, maxVersions, isStalled ? stalledHopCount + 1 : 0);
        });
    }
}
