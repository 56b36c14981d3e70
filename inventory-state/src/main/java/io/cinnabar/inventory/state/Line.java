package io.cinnabar.inventory.state;

import io.cinnabar.protocol.inventory.Limits;

/** A reusable line of a booking: seats on one declared departure, for the legs from one stop to another. */
public final class Line {
    public int keyIndex;
    public int fromStop;
    public int toStop;
    public int seatCount;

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

    public int getCoachMask() {
        int coachMask = 0;
        for (int index = 0; index < seatCount; index++) {
            coachMask |= 1 << getCoachIndex(seats[index]);
        }
        return coachMask;
    }

    void copyFrom(Line source) {
        keyIndex = source.keyIndex;
        fromStop = source.fromStop;
        toStop = source.toStop;
        seatCount = source.seatCount;
        System.arraycopy(source.seats, 0, seats, 0, seatCount);
    }
}
