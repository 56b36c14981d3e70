package io.cinnabar.timetable.load;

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
        /** Leaves it as it is, because of its {@code conflicts} or a blocked seat in its {@code changes}. */
        CONFLICT,
        /** Leaves it and its bookings in place, although the timetable no longer has it. */
        WITHDRAWN,
        /** Leaves it as it is, and loads none of the trains that it may be. */
        AMBIGUOUS,
        /** Leaves it as it is, because the feed would replace what an operator has set. */
        MANUAL,
        /** Leaves it different from the timetable, which needs no action. */
        KEPT
    }

    /** A booking that the new definition cannot keep. */
    public record Conflict(String reference, String reason) {}

    public Difference {
        retimedBookings = PackedStrings.copyOf(retimedBookings);
    }

    public boolean needsDecision() {
        return kind == Kind.CONFLICT || kind == Kind.AMBIGUOUS || kind == Kind.MANUAL;
    }

    Difference withChanges(Kind newKind, List<String> newChanges) {
        return new Difference(train, date, newKind, newChanges, bookingCount, retimedBookings, conflicts);
    }
}
