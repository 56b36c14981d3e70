package io.cinnabar.inventory;

import io.cinnabar.inventory.state.DeclaredDepartures;
import io.cinnabar.inventory.state.DepartureHeader;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.inventory.state.StoredDeparture;
import io.cinnabar.protocol.inventory.Limits;

/**
 * Chooses the best available seats of a class. It prefers, in this order: adjacent seats, seats in one coach, and any
 * seats; within each, the lowest coach and seat indexes.
 */
final class SeatSearch {
    private static final int WORDS_PER_COACH = Limits.MAX_SEATS_PER_COACH / Long.SIZE;

    private final DeclaredDepartures departures;

    /** The free seats of the coaches that were examined; bit {@code i} is packed seat {@code i}. */
    private final long[] freeSeats = new long[Limits.MAX_COACHES * WORDS_PER_COACH];

    /** The column of the matrix that was read last, and its free seats. Adjacent coaches share columns. */
    private int cachedColumn;

    private long cachedSeats;

    SeatSearch(DeclaredDepartures departures) {
        this.departures = departures;
    }

    /** Fills in the line's seats, in ascending order. Returns false if the class has too few free seats. */
    boolean findSeats(Line line, int classIndex, int excludedCoachMask) {
        DepartureHeader header = departures.getHeader(line.keyIndex);
        cachedColumn = -1;
        int nonFullCoachMask = 0;
        int sufficientCoachMask = 0;
        int totalFreeCount = 0;
        for (int coachIndex = 0; coachIndex < header.getCoachCount(); coachIndex++) {
            int freeCount = header.getClassIndex(coachIndex) == classIndex && (excludedCoachMask & 1 << coachIndex) == 0
                    ? readFreeSeats(coachIndex, line)
                    : 0;
            if (freeCount >= line.seatCount) {
                if (takeAdjacentSeats(coachIndex, line)) {
                    return true;
                }
                sufficientCoachMask |= 1 << coachIndex;
            }
            nonFullCoachMask |= freeCount > 0 ? 1 << coachIndex : 0;
            totalFreeCount += freeCount;
        }
        if (totalFreeCount < line.seatCount) {
            return false;
        }
        takeLowestSeats(sufficientCoachMask != 0 ? sufficientCoachMask : nonFullCoachMask, line);
        return true;
    }

    private int readFreeSeats(int coachIndex, Line line) {
        StoredDeparture departure = departures.get(line.keyIndex);
        int seatNumber = departure.getHeader().getFirstSeatNumber(coachIndex);
        int remainingCount = departure.getHeader().getSeatCount(coachIndex);
        int shift = seatNumber % Long.SIZE;
        int freeCount = 0;
        for (int wordIndex = 0; wordIndex < WORDS_PER_COACH; wordIndex++, remainingCount -= Long.SIZE) {
            long word = 0;
            if (remainingCount > 0) {
                int column = seatNumber / Long.SIZE + wordIndex;
                int bitCount = Math.min(remainingCount, Long.SIZE);
                word = readColumn(departure, column, line) >>> shift;
                if (shift + bitCount > Long.SIZE) {
                    word |= readColumn(departure, column + 1, line) << -shift;
                }
                word &= -1L >>> -bitCount;
            }
            freeSeats[coachIndex * WORDS_PER_COACH + wordIndex] = word;
            freeCount += Long.bitCount(word);
        }
        return freeCount;
    }

    private long readColumn(StoredDeparture departure, int column, Line line) {
        if (column != cachedColumn) {
            cachedColumn = column;
            cachedSeats = departure.getSeats().getUnrestrictedFreeSeats(column, line.fromStop, line.toStop);
        }
        return cachedSeats;
    }

    private boolean takeAdjacentSeats(int coachIndex, Line line) {
        for (int wordIndex = 0; wordIndex < WORDS_PER_COACH; wordIndex++) {
            int index = coachIndex * WORDS_PER_COACH + wordIndex;
            long word = freeSeats[index];
            long nextWord = wordIndex + 1 < WORDS_PER_COACH ? freeSeats[index + 1] : 0;
            long runStarts = word;
            for (int shift = 1; shift < line.seatCount && runStarts != 0; shift++) {
                runStarts &= word >>> shift | nextWord << (Long.SIZE - shift);
            }
            if (runStarts != 0) {
                int firstSeat = index * Long.SIZE + Long.numberOfTrailingZeros(runStarts);
                for (int position = 0; position < line.seatCount; position++) {
                    line.seats[position] = (char) (firstSeat + position);
                }
                return true;
            }
        }
        return false;
    }

    private void takeLowestSeats(int coachMask, Line line) {
        int takenCount = 0;
        for (int remaining = coachMask; takenCount < line.seatCount; remaining &= remaining - 1) {
            int firstIndex = Integer.numberOfTrailingZeros(remaining) * WORDS_PER_COACH;
            for (int index = firstIndex; index < firstIndex + WORDS_PER_COACH; index++) {
                for (long word = freeSeats[index]; word != 0 && takenCount < line.seatCount; word &= word - 1) {
                    line.seats[takenCount++] = (char) (index * Long.SIZE + Long.numberOfTrailingZeros(word));
                }
            }
        }
    }
}
