package io.cinnabar.replica.request;

/** Accepts each positive number at most once, in any order. One that is {@link #CAPACITY} behind may be refused. */
final class DuplicateFilter {
    static final int CAPACITY = 1024;

    /** The highest accepted number of each residue. */
    private final long[] highestNumbers = new long[CAPACITY];

    boolean tryAccept(long number) {
        int index = Math.floorMod(number, CAPACITY);
        boolean isNew = number > highestNumbers[index];
        if (isNew) {
            highestNumbers[index] = number;
        }
        return isNew;
    }
}
