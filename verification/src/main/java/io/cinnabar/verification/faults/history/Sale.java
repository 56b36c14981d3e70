package io.cinnabar.verification.faults.history;

import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Seat;

/** A purchase that is never cancelled, of the same seat and leg on each of its departures, and what its client heard. */
public record Sale(BookingId id, Seat seat, int legIndex, int detailsHash, Outcome outcome) {
    public enum Outcome {
        ACKNOWLEDGED,
        REJECTED,
        NOT_APPLIED,
        UNKNOWN
    }
}
