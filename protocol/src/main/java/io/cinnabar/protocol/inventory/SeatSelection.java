package io.cinnabar.protocol.inventory;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Keeps the first of the groups of seats with the most preferred properties, among the ranges that it is offered. */
final class SeatSelection {
    private final BitSet eligible;
    private final int seatCount;
    private final List<BitSet> preferred;
    private int[] bestSeats = {};
    private int bestScore = -1;

    SeatSelection(BitSet eligible, int seatCount, List<BitSet> preferred) {
        this.eligible = eligible;
        this.seatCount = seatCount;
        this.preferred = preferred;
    }

    /** Considers the eligible seats of a range that have the most preferred properties, and among those the lowest. */
    void considerRange(int start, int end) {
        int[] seats = new int[seatCount];
        int takenCount = 0;
        int totalScore = 0;
        for (int score = preferred.size(); score >= 0 && takenCount < seatCount; score--) {
            for (int number = eligible.nextSetBit(start);
                    number >= 0 && number < end && takenCount < seatCount;
                    number = eligible.nextSetBit(number + 1)) {
                if (countPreferred(number) == score) {
                    seats[takenCount++] = number;
                    totalScore += score;
                }
            }
        }
        if (takenCount == seatCount && totalScore > bestScore) {
            Arrays.sort(seats);
            bestSeats = seats;
            bestScore = totalScore;
        }
    }

    boolean isEmpty() {
        return bestSeats.length == 0;
    }

    boolean isOptimal() {
        return bestScore == seatCount * preferred.size();
    }

    int[] getSeats() {
        return bestSeats;
    }

    private int countPreferred(int number) {
        int count = 0;
        for (int index = 0; index < preferred.size(); index++) {
            count += preferred.get(index).get(number) ? 1 : 0;
        }
        return count;
    }
}
