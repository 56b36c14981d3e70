package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * What a control room does about a disruption. Everything needs the admin role, and works while sales are closed.
 * Thread-safe and asynchronous, with the failures of {@link NamedInventory}. One inventory runs four moves or swaps at a time, and queues the others.
 */
public final class Disruptions {
    public static final int MAX_TARGET_COUNT = 16;

    /** Each further attempt needs another concurrent change of an affected booking or of a departure. */
    private static final int MAX_ATTEMPT_COUNT = 5;

    private interface Attempt {
        CompletableFuture<NamedResult<ReaccommodationReport>> run(boolean isLast);
    }

    private final OperationSubmitter submitter;
    private final DefinitionCache cache;
    private final DisruptionQueue queue;
    private final Executor executor;

    Disruptions(OperationSubmitter submitter, DefinitionCache cache, DisruptionQueue queue, Executor executor) {
        this.submitter = submitter;
        this.cache = cache;
        this.queue = queue;
        this.executor = executor;
    }

    /** Returns an instance that starts a queued move or swap on {@code newExecutor}. */
    public Disruptions withExecutor(Executor newExecutor) {
        return new Disruptions(submitter, cache, queue, newExecutor);
    }

    /**
     * Cancels or reinstates a departure. See {@link Command.SetCancelled}.
     *
     * @param stops null for the whole departure, else the stops; a name selects every call there, and {@code NAME#N} one
     */
    public CompletableFuture<NamedResult<Change>> setCancelled(
            DepartureId departure,
            @Nullable List<String> stops,
            boolean cancelled,
            Precondition precondition,
            @Nullable UUID requestId) {
        if (stops != null) {
            NamedInventory.checkCount("stop count", stops.size(), Limits.MAX_STOPS);
            stops.forEach(stop -> RequiredFields.checkNameLength("stop", stop));
        }
        List<String> names = stops == null ? List.of() : List.copyOf(stops);
        PendingRequest<Change> request = new PendingRequest<>(
                submitter,
                KeyedCommand.Request.forDeparture(
                        Fingerprints.computeForCancellation(departure, names, cancelled, precondition),
                        requestId != null),
                requestId);
        return request.finish(cache.runWithDefinitions(List.of(departure), (definitions, isCurrent) -> {
            NameResolver resolver = definitions.getResolver(departure);
            Cancellation scope = new Cancellation(
                    names.isEmpty(),
                    names.stream()
                            .flatMap(name -> resolver.findStops(name).stream())
                            .toList());
            return request.execute(
                    precondition.applyTo(new Command.SetCancelled(departure, scope, cancelled, resolver.getHash())));
        }));
    }

    /**
     * Replaces a departure's coaches and reseats the bookings that lose a seat, atomically. If any does not fit, nothing
     * changes, and the report lists it. Safe to repeat.
     */
    public CompletableFuture<NamedResult<ReaccommodationReport>> swapCoaches(
            DepartureId departure, List<Coach> coaches, boolean isDryRun) {
        List<Coach> coachesCopy = List.copyOf(coaches);
        return submitRun(unused -> DepartureView.read(submitter, departure)
                .thenCompose(view -> new CoachSwap(view, coachesCopy).run(isDryRun)));
    }

    /**
     * Moves each booking to the first of {@code targets} that has its stations, its class and enough free seats. After a
     * failure some bookings may have moved; repeating the call moves the others.
     *
     * @param bookingIds null to move the lines that a cancellation affects; else all lines of these on {@code source}
     */
    public CompletableFuture<NamedResult<ReaccommodationReport>> movePassengers(
            DepartureId source, List<DepartureId> targets, @Nullable Set<BookingId> bookingIds, boolean isDryRun) {
        NamedInventory.checkCount("target count", targets.size(), MAX_TARGET_COUNT);
        if (targets.contains(source) || Set.copyOf(targets).size() < targets.size()) {
            throw new IllegalArgumentException(
                    "targets=%s must be distinct, and differ from departure=%s".formatted(targets, source));
        }
        if (bookingIds != null) {
            NamedInventory.checkCount("booking id count", bookingIds.size(), DepartureView.MAX_BOOKING_COUNT);
        }
        PassengerMove move = new PassengerMove(
                submitter,
                source,
                List.copyOf(targets),
                bookingIds == null ? Set.of() : new TreeSet<>(bookingIds),
                isDryRun);
        return submitRun(move::runPass)
                .thenApply(result -> {
                    if (result.rejection() != null && move.hasSubmitted()) {
                        throw new RejectedExecutionException(result.rejection().message());
                    }
                    return result;
                })
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        move.hasSubmitted() ? submitter.markOutcomeUnknown(Futures.unwrapFailure(failure)) : failure));
    }

    private CompletableFuture<NamedResult<ReaccommodationReport>> submitRun(Attempt attempt) {
        return queue.submitRun(executor, () -> runAttempts(attempt, 1));
    }

    private static CompletableFuture<NamedResult<ReaccommodationReport>> runAttempts(
            Attempt attempt, int attemptNumber) {
        boolean isLast = attemptNumber == MAX_ATTEMPT_COUNT;
        return attempt.run(isLast)
                .exceptionallyCompose(
                        failure -> Futures.unwrapFailure(failure) instanceof UnresolvedNameException unresolved
                                ? completedFuture(NamedResult.reject(unresolved.getRejection()))
                                : CompletableFuture.failedFuture(failure))
                .thenCompose(result -> !isLast && result.hasCause(Cause.DEFINITION_CHANGED)
                        ? runAttempts(attempt, attemptNumber + 1)
                        : completedFuture(result.requireFinal()));
    }
}
