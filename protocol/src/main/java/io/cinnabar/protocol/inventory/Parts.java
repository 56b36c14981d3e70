package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Hashes;

/**
 * The bits of a departure's part mask, beyond those that {@link Envelope} reserves. A request declares the booking part
 * that its id selects, and the coaches that it may change, which is how a stale reference shows.
 */
public final class Parts {
    public static final int FIRST_BOOKING_PART = Envelope.FIRST_APPLICATION_PART;
    public static final int BOOKING_PART_COUNT = 4;
    public static final int FIRST_COACH_PART = FIRST_BOOKING_PART + BOOKING_PART_COUNT;
    public static final int PART_COUNT = FIRST_COACH_PART + Limits.MAX_COACHES;

    public static final long HEADER_MASK = 1L << Envelope.HEADER_PART;
    public static final long BOOKING_PARTS_MASK = ((1L << BOOKING_PART_COUNT) - 1) << FIRST_BOOKING_PART;

    /** The coach mask with every coach; bit {@code i} of a coach mask stands for coach index {@code i}. */
    public static final int ALL_COACHES = -1;

    private Parts() {}

    public static int getBookingPart(long bookingIdHigh, long bookingIdLow) {
        return FIRST_BOOKING_PART + (int) (Hashes.hashId(bookingIdHigh, bookingIdLow) & (BOOKING_PART_COUNT - 1));
    }

    public static long toPartMask(int coachMask) {
        return Integer.toUnsignedLong(coachMask) << FIRST_COACH_PART;
    }

    public static int toCoachMask(long partMask) {
        return (int) (partMask >>> FIRST_COACH_PART);
    }
}
