package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * One row of the list of departures.
 *
 * @param salesOpen as in {@link Departure}
 * @param hasBookings whether it has a purchased booking or an unexpired hold
 * @param retiredDefinition the last definition of a retired departure, which no other read returns; otherwise null
 */
public record DepartureSummary(
        DepartureId id,
        DepartureState state,
        boolean salesOpen,
        boolean hasBookings,
        @Nullable DepartureDefinition retiredDefinition) {
    static DepartureSummary read(ByteReader reader) {
        DepartureState state = DepartureState.read(reader);
        if (state.status() == DepartureState.Status.RETIRED) {
            DepartureDefinition definition = DefinitionCodec.decode(reader);
            return new DepartureSummary(definition.id(), state, false, false, definition);
        }
        return new DepartureSummary(DepartureId.read(reader), state, reader.readBoolean(), reader.readBoolean(), null);
    }
}
