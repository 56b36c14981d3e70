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
import io.cinnabar.protocol.inventory.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Resolves the lines of a sale or an exchange, and executes it. An unknown name is rejected in its order of precedence. */
final class LineExecutor {
    private enum SaleStatus {
        OPEN,
        CLOSED,
        /** The resolver's definition is not the current one. */
        REPLACED
    }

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
        NameResolver resolver = definitions.resolvers().get(departure);
        int wrongHash = resolver == null ? 1 : ~resolver.getHash();
        return new LineRequest.BestAvailable(
                departure,
                Limits.MAX_STOPS - 2,
                Limits.MAX_STOPS - 1,
                Limits.MAX_COACHES - 1,
                line.seats() != null ? line.seats().size() : requireNonNullElse(line.seatCount(), 1),
                wrongHash == DepartureDefinition.ANY_HASH ? 1 : wrongHash);
    }

    /** Closed sales precede an unknown name on the same line. */
    private CompletableFuture<NamedResult<DescribedReceipt>> rejectLine(
            CompletedLine line, NamedRejection unresolved, int lineIndex, Definitions definitions) {
        DepartureId departure = line.request().toRange().toDepartureId();
        NameResolver resolver = definitions.resolvers().get(departure);
        if (resolver == null) {
            return completedFuture(NamedResult.reject(unresolved.withLineIndex(lineIndex)));
        }
        return readSaleStatus(departure, resolver, Math.min(resolver.findLatestFromStop(line), Limits.MAX_STOPS - 2))
                .thenApply(status -> switch (status) {
                    case OPEN -> NamedResult.reject(unresolved.withLineIndex(lineIndex));
                    case CLOSED ->
                        NamedResult.reject(new NamedRejection(Rejection.Cause.SALES_CLOSED).withLineIndex(lineIndex));
                    case REPLACED -> {
                        definitions.replacedDepartures().add(departure);
                        yield NamedResult.reject(NamedRejection.DEFINITION_CHANGED);
                    }
                });
    }

    private CompletableFuture<SaleStatus> readSaleStatus(DepartureId departure, NameResolver resolver, int fromStop) {
        LegRange range = resolver.findSellableRange(fromStop);
        if (range == null || range.fromStop() != fromStop) {
            return probeSaleStatus(departure, resolver, fromStop);
        }
        return submitter.submit(new Query.GetAvailability(List.of(range)), null).thenApply(results -> {
            Result<Availability> result = results.getValue().get(0);
            if (!result.isAccepted() || result.getValue().definitionHash() != resolver.getHash()) {
                return SaleStatus.REPLACED;
            }
            return result.getValue().salesOpen() ? SaleStatus.OPEN : SaleStatus.CLOSED;
        });
    }

    /**
     * No sellable range starts at {@code fromStop}, so no read tells whether the train has left it. A sale from it does:
     * with the resolver's hash it is always rejected, and closed sales precede the other causes.
     */
    private CompletableFuture<SaleStatus> probeSaleStatus(DepartureId departure, NameResolver resolver, int fromStop) {
        LineRequest line = new LineRequest.BestAvailable(
                departure, fromStop, fromStop + 1, Limits.MAX_COACHES - 1, 1, resolver.getHash());
        return submitter
                .submit(new Command.Buy(BookingId.createRandom(), List.of(line), new byte[0]), null)
                .thenApply(result -> switch (result.getRejection().cause()) {
                    case SALES_CLOSED -> SaleStatus.CLOSED;
                    case DEPARTURE_NOT_FOUND, DEFINITION_CHANGED -> SaleStatus.REPLACED;
                    default -> SaleStatus.OPEN;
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
        return rejection != null && rejection.cause() == Rejection.Cause.DEFINITION_CHANGED
                ? requireNonNullElse(rejection.lineIndex(), Rejection.NO_LINE)
                : Rejection.NO_LINE;
    }
}
