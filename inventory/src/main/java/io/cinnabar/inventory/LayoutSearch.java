package io.cinnabar.inventory;

import io.cinnabar.inventory.state.DepartureHeader;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.inventory.state.StoredDeparture;
import io.cinnabar.protocol.inventory.SeatCriteria;
import io.cinnabar.protocol.inventory.TrainLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToLongFunction;

/** Applies a departure's {@link TrainLayout} to a line. Unlike {@link SeatSearch}, it reads the whole train and allocates. */
final class LayoutSearch {
    private LayoutSearch() {}

    /** Fills in the line's seats, and for a whole compartment their count. Returns false if too few match. */
    static boolean findSeats(
            StoredDeparture departure, Line line, int classIndex, int excludedCoachMask, SeatCriteria criteria) {
        DepartureHeader header = departure.getHeader();
        BitSet freeSeats = new BitSet();
        for (int coachIndex = 0; coachIndex < header.getCoachCount(); coachIndex++) {
            int firstNumber = header.getFirstSeatNumber(coachIndex);
            freeSeats.set(
                    firstNumber,
                    firstNumber + header.getSeatCount(coachIndex),
                    header.getClassIndex(coachIndex) == classIndex && (excludedCoachMask & 1 << coachIndex) == 0);
        }
        freeSeats.and(readColumns(
                departure, column -> departure.getSeats().getFreeSeats(column, line.fromStop, line.toStop)));
        int[] numbers = departure
                .getLayout()
                .read()
                .chooseSeats(freeSeats, readIncompatibleSeats(departure, line), line.seatCount, criteria);
        for (int index = 0; index < numbers.length; index++) {
            line.seats[index] = header.toPackedSeat(numbers[index]);
        }
        line.seatCount = Math.max(line.seatCount, numbers.length);
        return numbers.length > 0;
    }

    /** Returns whether the line may have its named seats, which are free. */
    static boolean allowsSeats(StoredDeparture departure, Line line, SeatCriteria criteria) {
        BitSet seats = new BitSet();
        for (int index = 0; index < line.seatCount; index++) {
            seats.set(departure.getHeader().getSeatNumber(line.seats[index]));
        }
        return departure
                .getLayout()
                .read()
                .selectEligibleSeats(seats, readIncompatibleSeats(departure, line), criteria)
                .equals(seats);
    }

    private static BitSet readIncompatibleSeats(StoredDeparture departure, Line line) {
        return readColumns(
                departure,
                column -> departure
                        .getSeats()
                        .getIncompatibleSeats(line.getGender(), column, line.fromStop, line.toStop));
    }

    private static BitSet readColumns(StoredDeparture departure, IntToLongFunction reader) {
        long[] columns = new long[departure.getHeader().getColumnCount()];
        Arrays.setAll(columns, reader);
        return BitSet.valueOf(columns);
    }
}
