package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Availability;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a search. A range that does not resolve stays in the query as another range of its departure, whose result
 * shows whether the rejection holds at the query's log position.
 */
final class AvailabilitySearch {
    /** {@code expectedCause} is null if {@code legs} is sellable in the definition that was used. */
    private record Item(LegRange legs, @Nullable NamedRejection unresolved, Rejection.@Nullable Cause expectedCause) {}

    private final Definitions definitions;
    private final List<Item> items;

    AvailabilitySearch(List<NamedRange> ranges, Definitions definitions, boolean isCurrent) {
        this.definitions = definitions;
        this.items = ranges.stream()
                .map(range -> createItem(range, definitions, isCurrent))
                .toList();
    }

    CompletableFuture<NamedResult<List<NamedResult<NamedAvailability>>>> run(OperationSubmitter submitter) {
        return submitter
                .submit(new Query.GetAvailability(items.stream().map(Item::legs).toList()), null)
                .thenApply(results -> describeResults(results.getValue()));
    }

    private static Item createItem(NamedRange range, Definitions definitions, boolean isCurrent) {
        DepartureId departure = range.toDepartureId();
        NameResolver resolver = definitions.resolvers().get(departure);
        if (resolver == null) {
            NamedRejection absence = Definitions.describeAbsence(departure);
            return new Item(new LegRange(departure, 0, 1), absence, absence.cause());
        }
        try {
            return new Item(resolver.resolveSellableRange(range), null, null);
        } catch (UnresolvedNameException e) {
            LegRange sellable = resolver.findSellableRange(0);
            if (sellable != null) {
                return new Item(sellable, e.getRejection(), null);
            }
            // A rejected range has no hash, so a departure without a sellable range needs a definition that was just
            // read.
            if (!isCurrent) {
                throw e;
            }
            Rejection.Cause cause = resolver.isPickupAllowed(0)
                    ? Rejection.Cause.DROP_OFF_NOT_ALLOWED
                    : Rejection.Cause.PICKUP_NOT_ALLOWED;
            return new Item(new LegRange(departure, 0, 1), e.getRejection(), cause);
        }
    }

    private NamedResult<List<NamedResult<NamedAvailability>>> describeResults(List<Result<Availability>> results) {
        List<NamedResult<NamedAvailability>> described = new ArrayList<>(items.size());
        for (int index = 0; index < items.size(); index++) {
            Item item = items.get(index);
            Result<Availability> result = results.get(index);
            DepartureId departure = item.legs().departure();
            boolean isCurrent = item.expectedCause() == null
                    ? definitions.isCurrent(item.legs(), result)
                    : !result.isAccepted() && result.getRejection().cause() == item.expectedCause();
            if (!isCurrent) {
                definitions.replacedDepartures().add(departure);
            } else if (item.unresolved() != null) {
                described.add(NamedResult.reject(item.unresolved()));
            } else {
                described.add(NamedResult.accept(
                        definitions.getResolver(departure).describeAvailability(item.legs(), result.getValue())));
            }
        }
        return described.size() < items.size()
                ? NamedResult.reject(NamedRejection.DEFINITION_CHANGED)
                : NamedResult.accept(described);
    }
}
