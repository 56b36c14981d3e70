package io.cinnabar.timetable.load;

import io.cinnabar.protocol.inventory.DepartureId;
import java.time.LocalDate;
import java.util.List;

/**
 * How one loaded departure differs from the timetable.
 *
 * @param bookingCount its live holds and purchased bookings
 * @param retimedBookings references of those whose departure or arrival time changes
 * @param conflicts those that would lose a seat or a stop
 */
public record Difference(
        String train,
        LocalDate date,
        Kind kind,
        List<String> changes,
        int bookingCount,
        List<String> retimedBookings,
        List<Conflict> conflicts) {

    /** What an import does with the departure. */
    public enum Kind {
        /** Replaces its definition. */
        CHANGED,
        /** Leaves it as it is, because of its {@code conflicts}. */
        CONFLICT,
        /** Leaves it and its bookings in place, although the timetable no longer has it. */
        WITHDRAWN
    }

    /** A booking that the new definition cannot keep. */
    public record Conflict(String reference, String reason) {}

    DepartureId toDepartureId() {
        return new DepartureId(train, date);
    }
}
