package io.cinnabar.client.named;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.inventory.Availability;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DescribedReceipt;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.TripState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Resolves the lines of a sale or an exchange, and executes it. An unknown name is rejected in its order of precedence. */
final class LineExecutor {
    private final OperationSubmitter submitter;
    private final DefinitionCache cache;

    LineExecutor(OperationSubmitter submitter, DefinitionCache cache) {
        this.submitter = submitter;
        this.cache = cache;
    }

    /** {@code attempt} submits a command of {@code request} with the given lines. */
    CompletableFuture<NamedResult<DescribedReceipt>> executeLines(
            PendingRequest<DescribedReceipt> request,
            List<CompletedLine> lines,
            Function<List<LineRequest>, CompletableFuture<NamedResult<DescribedReceipt>>> attempt) {
        List<DepartureId> departures = lines.stream()
                .map(line -> line.request().toRange().toDepartureId())
                .toList();
        return cache.runWithDefinitions(departures, (definitions, isCurrent) -> {
            List<LineRequest> resolved = new ArrayList<>(lines.size());
            try {
                for (CompletedLine line : lines) {
                    resolved.add(definitions
                            .getResolver(departures.get(resolved.size()))
                            .resolveLine(line));
                }
            } catch (UnresolvedNameException e) {
                if (!isCurrent) {
                    throw e;
                }
                // The state machine checks the booking and the earlier lines, and then stops at the first placeholder.
                int lineIndex = resolved.size();
                lines.subList(lineIndex, lines.size())
                        .forEach(line -> resolved.add(createPlaceholder(line.request(), definitions)));
                return attempt.apply(resolved).thenCompose(result -> {
                    return !request.isResultStored() && findReplacedLineIndex(result) == lineIndex
                            ? rejectLine(lines.get(lineIndex), e.getRejection(), lineIndex, definitions)
                            : completedFuture(markReplacedDeparture(result, departures, definitions));
                });
            }
            return attempt.apply(resolved).thenApply(result -> markReplacedDeparture(result, departures, definitions));
        });
    }

    /** Returns a line that is rejected for its hash, which is not stored, or else for its stops or its class. */
    private static LineRequest createPlaceholder(NamedLineRequest line, Definitions definitions) {
        DepartureId departure = line.toRange().toDepartureId();
        return createPlaceholder(
                departure,
                definitions.resolvers().get(departure),
                line.seats() != null ? line.seats().size() : requireNonNullElse(line.seatCount(), 1));
    }

    private static LineRequest createPlaceholder(
            DepartureId departure, @Nullable NameResolver resolver, int seatCount) {
        int wrongHash = resolver == null ? 1 : ~resolver.getHash();
        return new LineRequest.BestAvailable(
                departure,
                Limits.MAX_STOPS - 2,
                Limits.MAX_STOPS - 1,
                Limits.MAX_COACHES - 1,
                seatCount,
                wrongHash == DepartureDefinition.ANY_HASH ? 1 : wrongHash);
    }

    /** A cancellation and closed sales precede an unknown name on the same line. */
    private CompletableFuture<NamedResult<DescribedReceipt>> rejectLine(
            CompletedLine line, NamedRejection unresolved, int lineIndex, Definitions definitions) {
        DepartureId departure = line.request().toRange().toDepartureId();
        NameResolver resolver = definitions.resolvers().get(departure);
        if (resolver == null) {
            return completedFuture(NamedResult.reject(unresolved.withLineIndex(lineIndex)));
        }
        NameResolver.PartialRange range = resolver.resolvePartialRange(line);
        return readPrecedingCause(departure, resolver, range).thenApply(cause -> {
            if (cause.equals(Optional.of(Cause.DEFINITION_CHANGED))) {
                definitions.replacedDepartures().add(departure);
                return NamedResult.reject(NamedRejection.DEFINITION_CHANGED);
            }
            return NamedResult.reject(
                    cause.map(NamedRejection::new).orElse(unresolved).withLineIndex(lineIndex));
        });
    }

    /** Returns the cause that precedes the unresolved name, or {@code DEFINITION_CHANGED} if {@code resolver} is outdated. */
    private CompletableFuture<Optional<Cause>> readPrecedingCause(
            DepartureId departure, NameResolver resolver, NameResolver.PartialRange range) {
        LegRange sellable = range.toStop() != null
                ? new LegRange(departure, range.fromStop(), range.toStop())
                : resolver.findSellableRange(range.fromStop());
        if (sellable == null || sellable.fromStop() != range.fromStop()) {
            return probePrecedingCause(departure, resolver, range);
        }
        return submitter
                .submit(new Query.GetTripStates(List.of(sellable)), null)
                .thenCompose(results -> {
                    Result<TripState> result = results.getValue().get(0);
                    if (!result.isAccepted() || result.getValue().isCancelled()) {
                        return probePrecedingCause(departure, resolver, range);
                    }
                    Availability availability = result.getValue().availability();
                    return completedFuture(
                            availability.definitionHash() != resolver.getHash()
                                    ? Optional.of(Cause.DEFINITION_CHANGED)
                                    : Optional.of(Cause.SALES_CLOSED).filter(unused -> !availability.salesOpen()));
                });
    }

    /**
     * No read tells whether the train has left a stop of a range that is cancelled or not sellable. A sale does. Its
     * second line has a wrong hash, so it is always rejected.
     */
    private CompletableFuture<Optional<Cause>> probePrecedingCause(
            DepartureId departure, NameResolver resolver, NameResolver.PartialRange range) {
        LineRequest line = new LineRequest.BestAvailable(
                departure,
                range.fromStop(),
                requireNonNullElse(range.toStop(), Limits.MAX_STOPS - 1),
                0,
                1,
                resolver.getHash());
        List<LineRequest> lines = List.of(line, createPlaceholder(departure, resolver, 1));
        return submitter
                .submit(new Command.Buy(BookingId.createRandom(), lines, new byte[0]), null)
                .thenApply(result -> {
                    Rejection rejection = result.getRejection();
                    return rejection.lineIndex() != 0
                            ? Optional.empty()
                            : switch (rejection.cause()) {
                                case DEPARTURE_NOT_FOUND, DEFINITION_CHANGED -> Optional.of(Cause.DEFINITION_CHANGED);
                                case DEPARTURE_CANCELLED, SALES_CLOSED -> Optional.of(rejection.cause());
                                case STOP_CANCELLED ->
                                    Optional.of(rejection.cause()).filter(unused -> range.toStop() != null);
                                default -> Optional.empty();
                            };
                });
    }

    private static NamedResult<DescribedReceipt> markReplacedDeparture(
            NamedResult<DescribedReceipt> result, List<DepartureId> departures, Definitions definitions) {
        int lineIndex = findReplacedLineIndex(result);
        if (lineIndex != Rejection.NO_LINE) {
            definitions.replacedDepartures().add(departures.get(lineIndex));
        }
        return result;
    }

    private static int findReplacedLineIndex(NamedResult<?> result) {
        NamedRejection rejection = result.rejection();
        return rejection != null && rejection.cause() == Cause.DEFINITION_CHANGED
                ? requireNonNullElse(rejection.lineIndex(), Rejection.NO_LINE)
                : Rejection.NO_LINE;
    }
}
