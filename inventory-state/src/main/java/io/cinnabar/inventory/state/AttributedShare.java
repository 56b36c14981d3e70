package io.cinnabar.inventory.state;

import static io.cinnabar.inventory.state.BookingRecordCodec.getBits;

import io.cinnabar.engine.image.Image;

/**
 * The form of a {@link BookingRecordCodec share} that has a seller or a sale time, and still needs no extension. It has
 * one line in one coach, whose seats are any two, or ascend within nine adjacent ones.
 *
 * <pre>
 * body, from bit 0
 *   1, 6 bits of fromStop, 6 of toStop, 5 of coach index, 8 of the first seat index,
 *   1 that selects what the next 8 are: a mask of the following seats, or the second seat index,
 *   5 of the seller's name number, 4 of version, 19 more of version or the low ones of the sale time, 1
 * state of a purchased share, from bit 0
 *   39 bits of details id, 10 of details length, the high 13 of the sale time
 * </pre>
 */
final class AttributedShare {
    /** No other body has both bits, since an extension's offset is not negative. */
    private static final long FLAGS = 1 | Long.MIN_VALUE;

    private static final int STOP_BITS = 6;
    private static final int FROM_STOP_SHIFT = 1;
    private static final int TO_STOP_SHIFT = 7;
    private static final int COACH_SHIFT = 13;
    private static final int COACH_BITS = 5;
    private static final int FIRST_SEAT_SHIFT = 18;
    private static final int OTHER_SEATS_SHIFT = 26;
    private static final int OTHER_SEATS_BITS = 9;
    private static final int SECOND_SEAT_FLAG = 1;
    private static final int SELLER_SHIFT = 35;
    private static final int SELLER_BITS = 5;
    private static final int VERSION_SHIFT = 40;
    private static final int SOLD_VERSION_BITS = 4;
    private static final int LOW_TIME_SHIFT = VERSION_SHIFT + SOLD_VERSION_BITS;
    private static final int LOW_TIME_BITS = 19;
    private static final int HELD_VERSION_BITS = SOLD_VERSION_BITS + LOW_TIME_BITS;
    private static final int ID_BITS = 39;
    private static final int LENGTH_BITS = 10;
    private static final int HIGH_TIME_SHIFT = ID_BITS + LENGTH_BITS;

    /** What {@link #packBody} returns for a booking that needs an extension. */
    static final long NO_BODY = 0;

    private AttributedShare() {}

    static boolean isAttributed(long body) {
        return (body & FLAGS) == FLAGS;
    }

    static long packBody(BookingDraft booking, int sellerNumber) {
        Line line = booking.getLine(0);
        if (booking.referenceKeyCount != 1
                || booking.lineMask != 1
                || line.terms != 0
                || line.toStop >>> STOP_BITS != 0
                || sellerNumber >>> SELLER_BITS != 0
                || booking.version >>> (booking.isHeld() ? HELD_VERSION_BITS : SOLD_VERSION_BITS) != 0
                || booking.detailsId >>> ID_BITS != 0
                || booking.detailsLength >>> LENGTH_BITS != 0
                || Integer.bitCount(line.getCoachMask()) != 1) {
            return NO_BODY;
        }
        long otherSeats = packOtherSeats(line);
        return otherSeats < 0
                ? NO_BODY
                : FLAGS
                        | (long) line.fromStop << FROM_STOP_SHIFT
                        | (long) line.toStop << TO_STOP_SHIFT
                        | (long) Line.getCoachIndex(line.seats[0]) << COACH_SHIFT
                        | (long) Line.getSeatIndex(line.seats[0]) << FIRST_SEAT_SHIFT
                        | otherSeats << OTHER_SEATS_SHIFT
                        | (long) sellerNumber << SELLER_SHIFT
                        | (long) booking.version << VERSION_SHIFT
                        | getBits(booking.saleSeconds, 0, LOW_TIME_BITS) << LOW_TIME_SHIFT;
    }

    /** Returns the state of a purchased share, without its kind. */
    static long packState(BookingDraft booking) {
        return booking.detailsId
                | (long) booking.detailsLength << ID_BITS
                | booking.saleSeconds >>> LOW_TIME_BITS << HIGH_TIME_SHIFT;
    }

    static long getDetailsId(long state) {
        return getBits(state, 0, ID_BITS);
    }

    static int getDetailsLength(long state) {
        return (int) getBits(state, ID_BITS, LENGTH_BITS);
    }

    static int getFromStop(long body) {
        return (int) getBits(body, FROM_STOP_SHIFT, STOP_BITS);
    }

    static int getToStop(long body) {
        return (int) getBits(body, TO_STOP_SHIFT, STOP_BITS);
    }

    static char getFirstSeat(long body) {
        return Line.packSeat(
                (int) getBits(body, COACH_SHIFT, COACH_BITS), (int) getBits(body, FIRST_SEAT_SHIFT, Byte.SIZE));
    }

    /** Sets the version, seller, sale time and line 0 of a draft that has its status. Returns the coach mask. */
    static int readBody(Image image, long body, long state, int keyIndex, BookingDraft booking) {
        booking.version = (int) getBits(body, VERSION_SHIFT, booking.isHeld() ? HELD_VERSION_BITS : SOLD_VERSION_BITS);
        booking.loadSeller(image, (int) getBits(body, SELLER_SHIFT, SELLER_BITS));
        if (!booking.isHeld()) {
            booking.saleSeconds = getBits(state, HIGH_TIME_SHIFT, Integer.SIZE - LOW_TIME_BITS) << LOW_TIME_BITS
                    | getBits(body, LOW_TIME_SHIFT, LOW_TIME_BITS);
        }
        Line line = booking.getLine(0);
        char firstSeat = getFirstSeat(body);
        line.keyIndex = keyIndex;
        line.fromStop = getFromStop(body);
        line.toStop = getToStop(body);
        line.seats[0] = firstSeat;
        line.seatCount = 1;
        line.terms = 0;
        int otherSeats = (int) getBits(body, OTHER_SEATS_SHIFT, OTHER_SEATS_BITS);
        if ((otherSeats & SECOND_SEAT_FLAG) != 0) {
            line.seats[line.seatCount++] = Line.packSeat(Line.getCoachIndex(firstSeat), otherSeats >>> 1);
        } else {
            for (int remaining = otherSeats; remaining != 0; remaining &= remaining - 1) {
                line.seats[line.seatCount++] = (char) (firstSeat + Integer.numberOfTrailingZeros(remaining));
            }
        }
        booking.lineMask = 1;
        booking.addShare(keyIndex);
        return 1 << Line.getCoachIndex(firstSeat);
    }

    /** Returns -1 if the seats do not fit. */
    private static long packOtherSeats(Line line) {
        if (line.seatCount == 2) {
            return (long) Line.getSeatIndex(line.seats[1]) << 1 | SECOND_SEAT_FLAG;
        }
        long mask = 0;
        for (int index = 1; index < line.seatCount; index++) {
            int distance = line.seats[index] - line.seats[0];
            if (line.seats[index] < line.seats[index - 1] || distance >= OTHER_SEATS_BITS) {
                return -1;
            }
            mask |= 1L << distance;
        }
        return mask;
    }
}
