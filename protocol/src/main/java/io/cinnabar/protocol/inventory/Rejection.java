package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Varints;
import org.jspecify.annotations.Nullable;

/**
 * Why a request was not accepted. A rejected command changes nothing.
 *
 * @param lineIndex the index, in the request's lines, of the line that caused it; otherwise {@link #NO_LINE}
 * @param currentReference present if {@link Cause#hasCurrentBooking}
 * @param currentVersion the booking's version if {@link Cause#hasCurrentBooking}, otherwise 0
 * @param bookingCount the departure's purchased bookings for {@link Cause#BOOKINGS_NOT_CONFIRMED}, otherwise 0
 */
public record Rejection(
        Cause cause, int lineIndex, @Nullable BookingReference currentReference, int currentVersion, int bookingCount) {
    public static final int NO_LINE = -1;

    public Rejection(Cause cause, int lineIndex, @Nullable BookingReference currentReference, int currentVersion) {
        this(cause, lineIndex, currentReference, currentVersion, 0);
    }

    /** Serialized by ordinal, so constants may only be appended. */
    public enum Cause {
        DEPARTURE_NOT_FOUND("the departure is not loaded, or is retired"),
        DEFINITION_CHANGED("the departure's definition has been replaced"),
        SALES_CLOSED("sales of the departure are closed, or the train has left the stop"),
        STOP_NOT_FOUND("the departure has no such stop"),
        PICKUP_NOT_ALLOWED("passengers cannot board at the first stop of the range"),
        DROP_OFF_NOT_ALLOWED("passengers cannot alight at the last stop of the range"),
        CLASS_NOT_FOUND("the departure has no such class"),
        SEAT_NOT_FOUND("the departure has no such seat"),
        SEAT_UNAVAILABLE("a named seat is sold, held or blocked"),
        SOLD_OUT("the class has too few free seats"),
        DUPLICATE_BOOKING("a departure already has a booking with this id"),
        BOOKING_NOT_FOUND("the booking does not exist"),
        HOLD_EXPIRED("the hold has expired"),
        STALE_REFERENCE("the reference does not cover the booking"),
        VERSION_MISMATCH("the booking's version is not the expected version"),
        ALREADY_PURCHASED("the booking is purchased, not held"),
        NOT_PURCHASED("the booking is held, not purchased"),
        LINE_NOT_FOUND("the booking has no such line"),
        BOOKING_TOO_LARGE("the booking would have too many lines, departures or seats"),
        STORAGE_FULL("the departure cannot store more bookings or details"),
        KEY_COLLISION("another departure has the same segment key"),
        RETIRE_TIME_PASSED("the definition's retire time has passed, or precedes the train's arrival"),
        BOOKED_SEAT_AFFECTED("the new definition would drop or move a sold or held seat"),
        SALES_OPEN("sales must be closed before the departure is retired"),
        DEPARTURE_CHANGED("the departure has changed since it was listed"),
        BOOKINGS_NOT_CONFIRMED(
                "the train has not arrived, and the deletion of its purchased bookings is not confirmed"),
        BOOKING_ENDED(
                "the booking with this id was cancelled, was released or has expired, or it left its departures too long ago to be traced"),
        BOOKING_MOVED("the booking with this id has moved to other departures"),
        CONCURRENT_IMPORT("another import has changed departures since this one compared them"),
        PRECONDITION_FAILED("the departure has changed since it was read, or does not satisfy the precondition"),
        SALES_OPEN_MISMATCH("sales_open differs from the departure's; a definition does not open or close sales"),
        DEPARTURE_CANCELLED("the departure is cancelled"),
        STOP_CANCELLED("the train's call at the first or last stop of the range is cancelled"),
        SEAT_NOT_BOOKED("the line does not have a seat with these labels, or the request lists it twice"),
        HOLD_NOT_FOUND("the hold whose lines the booking should get does not exist"),
        QUOTA_NOT_FOUND("the departure has no such quota"),
        QUOTA_NOT_APPLICABLE("the quota is for another class, or differs in whether its tickets have seats"),
        QUOTA_EXHAUSTED("the quota has too few tickets left on a leg of the range"),
        QUOTA_IN_USE(
                "a quota with sold or held tickets cannot be removed, or change whether they have seats; set its limit to 0 instead"),
        TOO_MANY_QUOTAS("the departure would have more than 64 quotas"),
        NO_MATCHING_SEATS(
                "too few free seats have the required properties, or are in a compartment of the requested kind"),
        HOLD_LIMIT_EXCEEDED("the retailer would hold more seats of the departure than its token allows");

        private final String description;

        Cause(String description) {
            this.description = description;
        }

        public String getDescription() {
            return description;
        }

        /** Returns whether the same request can succeed once the caller has current definitions or the current reference. */
        public boolean isResolvedByCaller() {
            return this == DEFINITION_CHANGED || this == STALE_REFERENCE;
        }

        /** Returns whether the rejection carries the reference and version of the booking that caused it. */
        public boolean hasCurrentBooking() {
            return this == DUPLICATE_BOOKING
                    || this == STALE_REFERENCE
                    || this == VERSION_MISMATCH
                    || this == BOOKED_SEAT_AFFECTED
                    || this == BOOKING_MOVED;
        }

        /**
         * Returns the cause that is encoded first, and determines the fields. If that is another cause, this one follows at the
         * end of a command's result. Stored results have this encoding.
         */
        public Cause getBaseCause() {
            return switch (this) {
                case BOOKING_ENDED -> BOOKING_NOT_FOUND;
                case BOOKING_MOVED -> DUPLICATE_BOOKING;
                case BOOKINGS_NOT_CONFIRMED -> SALES_OPEN;
                default -> this;
            };
        }
    }

    private static final Cause[] CAUSES = Cause.values();

    /** Reads the rejection of a command, which extends to the end of {@code reader}. */
    static Rejection readToEnd(ByteReader reader) {
        Rejection base = read(reader);
        if (reader.getRemaining() == 0) {
            return base;
        }
        Cause cause = reader.readEnum(CAUSES);
        int bookingCount = cause == Cause.BOOKINGS_NOT_CONFIRMED ? (int) Varints.read(reader) : 0;
        return new Rejection(cause, base.lineIndex, base.currentReference, base.currentVersion, bookingCount);
    }

    static Rejection read(ByteReader reader) {
        Cause cause = reader.readEnum(CAUSES);
        int lineIndex = (byte) reader.readUnsignedByte();
        return cause.hasCurrentBooking()
                ? new Rejection(cause, lineIndex, BookingReference.read(reader), (int) Varints.read(reader))
                : new Rejection(cause, lineIndex, null, 0);
    }
}
