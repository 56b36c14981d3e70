package io.cinnabar.inventory.state;

import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Seat;
import java.util.List;
import java.util.stream.IntStream;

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

    public List<Seat> listSeats() {
        return IntStream.range(0, seatCount)
                .mapToObj(index -> new Seat(getCoachIndex(seats[index]), getSeatIndex(seats[index])))
                .toList();
    }

    public int getCoachMask() {
        int coachMask = 0;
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
        System.arraycopy(source.seats, 0, seats, 0, seatCount);
    }
}
