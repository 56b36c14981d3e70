package io.cinnabar.benchmark.workload;

import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Seat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A booking's line in a {@code long}: its first and last {@linkplain DepartureLayout section} in 5 bits each, then four
 * seat codes of 13 bits.
 */
final class PackedLine {
    static final int MAX_SECTION_COUNT = Integer.SIZE;

    private static final int SECTION_BITS = 5;
    private static final int SECTION_MASK = (1 << SECTION_BITS) - 1;
    private static final int SEAT_CODE_BITS = 13;
    private static final long SEAT_CODE_MASK = (1 << SEAT_CODE_BITS) - 1;
    private static final Seat[] SEATS_BY_CODE = IntStream.range(0, Limits.MAX_SEATS_PER_DEPARTURE)
            .mapToObj(seatCode -> new Seat(toCoachIndex(seatCode), toSeatIndex(seatCode)))
            .toArray(Seat[]::new);

    private PackedLine() {}

    static int toSeatCode(int coachIndex, int seatIndex) {
        return coachIndex * Limits.MAX_SEATS_PER_COACH + seatIndex;
    }

    static int toCoachIndex(int seatCode) {
        return seatCode / Limits.MAX_SEATS_PER_COACH;
    }

    static int toSeatIndex(int seatCode) {
        return seatCode % Limits.MAX_SEATS_PER_COACH;
    }

    static long create(int firstSection, int lastSection) {
        return firstSection | (lastSection << SECTION_BITS);
    }

    static int getFirstSection(long line) {
        return (int) line & SECTION_MASK;
    }

    static int getLastSection(long line) {
        return ((int) line >>> SECTION_BITS) & SECTION_MASK;
    }

    static int getSectionMask(long line) {
        return (-1 << getFirstSection(line)) & (-1 >>> (SECTION_MASK - getLastSection(line)));
    }

    static int getSeatCode(long line, int index) {
        return (int) ((line >>> getSeatShift(index)) & SEAT_CODE_MASK);
    }

    static long withSeatCode(long line, int index, int seatCode) {
        return (line & ~(SEAT_CODE_MASK << getSeatShift(index))) | ((long) seatCode << getSeatShift(index));
    }

    static long withSeats(long line, List<Seat> seats) {
        long result = line;
        for (int index = 0; index < seats.size(); index++) {
            Seat seat = seats.get(index);
            result = withSeatCode(result, index, toSeatCode(seat.coachIndex(), seat.seatIndex()));
        }
        return result;
    }

    static List<Seat> getSeats(long line, int partySize) {
        Seat[] seats = new Seat[partySize];
        for (int index = 0; index < partySize; index++) {
            seats[index] = SEATS_BY_CODE[getSeatCode(line, index)];
        }
        return List.of(seats);
    }

    static int getCoachMask(long line, int partySize) {
        int coachMask = 0;
        for (int index = 0; index < partySize; index++) {
            coachMask |= 1 << toCoachIndex(getSeatCode(line, index));
        }
        return coachMask;
    }

    private static int getSeatShift(int index) {
        return 2 * SECTION_BITS + index * SEAT_CODE_BITS;
    }
}
