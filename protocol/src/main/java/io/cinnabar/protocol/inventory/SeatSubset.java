package io.cinnabar.protocol.inventory;

import java.util.AbstractList;
import java.util.BitSet;
import java.util.List;
import java.util.RandomAccess;

/** The labels of some seats of a coach, in the coach's order. Immutable. */
final class SeatSubset extends AbstractList<String> implements RandomAccess {
    private final List<String> seatLabels;
    private final BitSet indexSet;

    /** Unsigned and ascending. */
    private final byte[] indexes;

    SeatSubset(List<String> seatLabels, BitSet indexSet) {
        this.seatLabels = seatLabels;
        this.indexSet = indexSet;
        indexes = new byte[indexSet.cardinality()];
        int count = 0;
        for (int index = indexSet.nextSetBit(0); index >= 0; index = indexSet.nextSetBit(index + 1)) {
            indexes[count++] = (byte) index;
        }
    }

    /** Returns the seat indexes of a value of {@link Coach#seatProperties}. The caller must not change them. */
    static BitSet getIndexes(List<String> propertySeats) {
        return ((SeatSubset) propertySeats).indexSet;
    }

    boolean isSubsetOf(List<String> coachSeatLabels) {
        return seatLabels.equals(coachSeatLabels);
    }

    @Override
    public String get(int index) {
        return seatLabels.get(Byte.toUnsignedInt(indexes[index]));
    }

    @Override
    public int size() {
        return indexes.length;
    }
}
