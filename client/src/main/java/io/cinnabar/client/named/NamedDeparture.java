package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Departure;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.protocol.inventory.TaggedDeparture;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A loaded departure; see {@link DepartureDefinition}. {@code etag} is for {@link Precondition#requireTag}. */
public record NamedDeparture(
        String train,
        LocalDate date,
        boolean salesOpen,
        @Nullable Instant salesCloseTime,
        @Nullable Instant retireTime,
        List<Stop> stops,
        List<Coach> coaches,
        String etag) {

    static NamedDeparture from(TaggedDeparture tagged) {
        Departure departure = tagged.departure();
        DepartureDefinition definition = departure.definition();
        return new NamedDeparture(
                definition.id().getTrain(),
                definition.id().getServiceDate(),
                departure.salesOpen(),
                definition.salesCloseTime(),
                definition.retireTime(),
                definition.stops(),
                definition.coaches(),
                tagged.formatTag());
    }
}
