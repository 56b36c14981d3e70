package io.cinnabar.protocol.inventory;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** How many of a line's preferred properties each seat has. Building it takes a few steps for each property and 64 seats. */
final class SeatScores {
    /** Bit {@code b} of a seat's score is the seat's bit in {@code digits[b]}. */
    private final BitSet[] digits;

    private final int maxScore;

    /** @param preferred the seats that have each property */
    SeatScores(List<BitSet> preferred) {
        maxScore = preferred.size();
        digits = new BitSet[Integer.SIZE - Integer.numberOfLeadingZeros(maxScore)];
        Arrays.setAll(digits, unused -> new BitSet());
        for (BitSet seats : preferred) {
            BitSet carry = seats;
            for (BitSet digit : digits) {
                BitSet nextCarry = (BitSet) digit.clone();
                nextCarry.and(carry);
                digit.xor(carry);
                carry = nextCarry;
            }
        }
    }

    int getMaxScore() {
        return maxScore;
    }

    int getScore(int number) {
        int score = 0;
        for (int bit = 0; bit < digits.length; bit++) {
            score |= digits[bit].get(number) ? 1 << bit : 0;
        }
        return score;
    }

    int sumScores(int start, int end) {
        int sum = 0;
        for (int number = start; number < end; number++) {
            sum += getScore(number);
        }
        return sum;
    }
}
