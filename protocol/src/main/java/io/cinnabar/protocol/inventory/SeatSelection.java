package io.cinnabar.protocol.inventory;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Keeps the first of the groups of seats with the most preferred properties, among the ranges that it is offered. An
 * offer takes time linear in its range.
 */
final class SeatSelection {
    private final BitSet eligible;
    private final int seatCount;
    private final SeatScores scores;
    private final int[] countsByScore;
    private int[] bestSeats = {};
    private int bestScore = -1;

    SeatSelection(BitSet eligible, int seatCount, SeatScores scores) {
        this.eligible = eligible;
        this.seatCount = seatCount;
        this.scores = scores;
        countsByScore = new int[scores.getMaxScore() + 1];
    }

    /** Considers every group of adjacent seats in a range whose seats are all eligible. */
    void considerRun(int start, int end) {
        if (end - start < seatCount) {
            return;
        }
        int bestStart = -1;
        int totalScore = scores.sumScores(start, start + seatCount - 1);
        for (int first = start; first + seatCount <= end && !isOptimal(); first++) {
            totalScore += scores.getScore(first + seatCount - 1);
            if (totalScore > bestScore) {
                bestScore = totalScore;
                bestStart = first;
            }
            totalScore -= scores.getScore(first);
        }
        if (bestStart >= 0) {
            bestSeats = IntStream.range(bestStart, bestStart + seatCount).toArray();
        }
    }

    /** Considers the eligible seats of a range that have the most preferred properties, and among those the lowest. */
    void considerRange(int start, int end) {
        if (end - start < seatCount) {
            return;
        }
        Arrays.fill(countsByScore, 0);
        for (int number = start; number < end; number++) {
            if (eligible.get(number)) {
                countsByScore[scores.getScore(number)]++;
            }
        }
        int missingCount = seatCount;
        int totalScore = 0;
        for (int score = scores.getMaxScore(); score >= 0; score--) {
            countsByScore[score] = Math.min(countsByScore[score], missingCount);
            missingCount -= countsByScore[score];
            totalScore += score * countsByScore[score];
        }
        if (missingCount == 0 && totalScore > bestScore) {
            bestScore = totalScore;
            bestSeats = takeCountedSeats(start);
        }
    }

    boolean isEmpty() {
        return bestSeats.length == 0;
    }

    boolean isOptimal() {
        return bestScore == seatCount * scores.getMaxScore();
    }

    int[] getSeats() {
        return bestSeats;
    }

    /** Returns, of each score, the first {@link #countsByScore} eligible seats from {@code start}. */
    private int[] takeCountedSeats(int start) {
        int[] seats = new int[seatCount];
        for (int number = start, takenCount = 0; takenCount < seatCount; number++) {
            if (eligible.get(number) && countsByScore[scores.getScore(number)]-- > 0) {
                seats[takenCount++] = number;
            }
        }
        return seats;
    }
}
