package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Varints;

/**
 * What a search shows of a range beyond its timetable.
 *
 * @param isCancelled whether the departure, or a stop at either end of the range, is cancelled
 */
public record TripState(Availability availability, int delayMinutes, boolean isCancelled, boolean isWithdrawn) {
    static TripState read(ByteReader reader) {
        return new TripState(
                Availability.read(reader), (int) Varints.read(reader), reader.readBoolean(), reader.readBoolean());
    }

    TripState addQuotas(ByteReader reader) {
        return new TripState(availability.addQuotas(reader), delayMinutes, isCancelled, isWithdrawn);
    }
}
