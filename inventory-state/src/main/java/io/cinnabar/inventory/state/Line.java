package io.cinnabar.inventory.state;

import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineTerms;
import io.cinnabar.protocol.inventory.Seat;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A reusable line of a booking: seats on one declared departure, for the legs from one stop to another. */
public final class Line {
    // The fields of {@link #terms}.
    private static final int QUOTA_MASK = 0xFF;
    private static final int WITHOUT_SEAT_SHIFT = 8;
    private static final int WITHOUT_SEAT_MASK = 0xFF << WITHOUT_SEAT_SHIFT;
    private static final int GENDER_SHIFT = 16;
    private static final int GENDER_MASK = 3 << GENDER_SHIFT;
    private static final int WHOLE_COMPARTMENT_FLAG = 1 << 18;
    private static final int BOUGHT_COUNT_SHIFT = 19;
    private static final int BOUGHT_COUNT_MASK = 0x7F << BOUGHT_COUNT_SHIFT;

    public int keyIndex;
    public int fromStop;
    public int toStop;
    public int seatCount;

    /** The stored form of its {@link LineTerms}, which is 0 if it has none. */
    public int terms;

    /** Each is {@link #packSeat packed}. */
    public final char[] seats = new char[Limits.MAX_BOOKED_SEATS_PER_DEPARTURE];

    public static char packSeat(int coachIndex, int seatIndex) {
        return (char) (coachIndex * Limits.MAX_SEATS_PER_COACH + seatIndex);
    }

    public static int getCoachIndex(char seat) {
        return seat / Limits.MAX_SEATS_PER_COACH;
    }

    public static int getSeatIndex(char seat) {
        return seat % Limits.MAX_SEATS_PER_COACH;
    }

    public List<Seat> listSeats() {
        return IntStream.range(0, seatCount)
                .mapToObj(index -> new Seat(getCoachIndex(seats[index]), getSeatIndex(seats[index])))
                .toList();
    }

    /** Returns its number in the departure's {@link QuotaTable}, or 0. */
    public int getQuotaNumber() {
        return terms & QUOTA_MASK;
    }

    public void setQuotaNumber(int number) {
        terms = (terms & ~QUOTA_MASK) | number;
    }

    public int getWithoutSeatCount() {
        return (terms & WITHOUT_SEAT_MASK) >>> WITHOUT_SEAT_SHIFT;
    }

    public void setWithoutSeatCount(int count) {
        terms = (terms & ~WITHOUT_SEAT_MASK) | count << WITHOUT_SEAT_SHIFT;
    }

    public @Nullable Gender getGender() {
        return (terms & GENDER_MASK) == 0 ? null : Gender.fromCode((terms & GENDER_MASK) >>> GENDER_SHIFT);
    }

    public boolean isWholeCompartment() {
        return (terms & WHOLE_COMPARTMENT_FLAG) != 0;
    }

    public boolean dependsOnCompartment() {
        return (terms & (GENDER_MASK | WHOLE_COMPARTMENT_FLAG)) != 0;
    }

    public void setCompartmentTerms(boolean isWhole, @Nullable Gender gender) {
        terms = (terms & ~(GENDER_MASK | WHOLE_COMPARTMENT_FLAG | BOUGHT_COUNT_MASK))
                | Gender.toCode(gender) << GENDER_SHIFT
                | (isWhole ? WHOLE_COMPARTMENT_FLAG : 0);
    }

    /** Returns the seats that were bought if a move has given the line a larger whole compartment, and otherwise 0. */
    public int getBoughtSeatCount() {
        return (terms & BOUGHT_COUNT_MASK) >>> BOUGHT_COUNT_SHIFT;
    }

    public void setBoughtSeatCount(int count) {
        terms = (terms & ~BOUGHT_COUNT_MASK) | count << BOUGHT_COUNT_SHIFT;
    }

    public int countTickets() {
        return seatCount + getWithoutSeatCount();
    }

    public int getCoachMask() {
        int coachMask = seatCount == 0 ? LineTerms.WITHOUT_SEAT_COACH_MASK : 0;
        for (int index = 0; index < seatCount; index++) {
            coachMask |= 1 << getCoachIndex(seats[index]);
        }
        return coachMask;
    }

    public void copyFrom(Line source) {
        keyIndex = source.keyIndex;
        fromStop = source.fromStop;
        toStop = source.toStop;
        seatCount = source.seatCount;
        terms = source.terms;
        System.arraycopy(source.seats, 0, seats, 0, seatCount);
    }
}
