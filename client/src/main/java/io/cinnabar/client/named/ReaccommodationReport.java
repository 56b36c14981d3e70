package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Rejection;
import java.util.List;

/**
 * What a swap of coaches or a move of passengers did.
 *
 * @param applied false for a dry run, and for a swap with unplaced bookings; {@code moved} is then a forecast
 * @param unplaced the bookings that did not fit, and keep their seats
 */
public record ReaccommodationReport(boolean applied, List<Moved> moved, List<Unplaced> unplaced) {
    /**
     * The changed lines of a booking.
     *
     * @param hasOtherDepartures whether a connection of the booking may need a check
     */
    public record Moved(
            String id,
            String reference,
            boolean hasOtherDepartures,
            List<NamedLine> linesBefore,
            List<NamedLine> linesAfter) {}

    /** {@code causes} has the cause for each departure that was tried, or one that concerns the booking. */
    public record Unplaced(String id, String reference, List<NamedLine> lines, List<Rejection.Cause> causes) {}
}
