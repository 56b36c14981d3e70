package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import java.nio.ByteBuffer;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One row of the list of departures.
 *
 * @param salesOpen as in {@link Departure}
 * @param hasBookings whether it has a purchased booking or an unexpired hold
 * @param arrivalTime when the train has passed all its stops, including its delay; null for a retired departure
 * @param encodedDefinition for a retired departure in a {@link DeparturePage}, its last definition; otherwise null. A page of decoded definitions
 *     could take hundreds of megabytes.
 */
public record DepartureSummary(
        DepartureId id,
        DepartureState state,
        boolean salesOpen,
        boolean hasBookings,
        boolean hasBlockedSeats,
        @Nullable Instant arrivalTime,
        @Nullable ByteBuffer encodedDefinition) {
    /** Returns the last definition of a retired departure, which no other read returns; otherwise null. */
    public @Nullable DepartureDefinition decodeRetiredDefinition() {
        return encodedDefinition == null
                ? null
                : DefinitionCodec.decode(new ByteReader(
                        encodedDefinition.array(), encodedDefinition.arrayOffset(), encodedDefinition.limit()));
    }

    public DepartureSummary withoutDefinition() {
        return new DepartureSummary(id, state, salesOpen, hasBookings, hasBlockedSeats, arrivalTime, null);
    }

    /** If {@code hasDefinition}, {@code reader} must end with the row. */
    static DepartureSummary read(ByteReader reader, boolean hasDefinition) {
        DepartureState state = DepartureState.read(reader);
        if (state.status() == DepartureState.Status.RETIRED) {
            if (!hasDefinition) {
                return new DepartureSummary(DepartureId.read(reader), state, false, false, false, null, null);
            }
            byte[] encoded = reader.readBytes(reader.getRemaining());
            return new DepartureSummary(
                    DepartureId.read(new ByteReader(encoded)),
                    state,
                    false,
                    false,
                    false,
                    null,
                    ByteBuffer.wrap(encoded));
        }
        return new DepartureSummary(
                DepartureId.read(reader),
                state,
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean(),
                Instant.ofEpochMilli(reader.readLong()),
                null);
    }
}
