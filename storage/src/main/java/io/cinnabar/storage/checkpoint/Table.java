package io.cinnabar.storage.checkpoint;

import java.util.Arrays;

/** Rows of 64-bit columns in one array, so that a million rows cost the garbage collector one object. */
final class Table {
    private final int columnCount;
    private long[] words;
    private int rowCount;

    /** Creates an empty table. */
    Table(int columnCount, int initialRowCapacity) {
        this.columnCount = columnCount;
        this.words = new long[columnCount * initialRowCapacity];
    }

    /** Creates a table of the rows in {@code words}. */
    Table(int columnCount, long[] words) {
        this.columnCount = columnCount;
        this.words = words;
        this.rowCount = words.length / columnCount;
    }

    static long packInts(int high, int low) {
        return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns the backing array, of which {@link #getWordCount} words are in use. */
    long[] getWords() {
        return words;
    }

    int getWordCount() {
        return rowCount * columnCount;
    }

    long get(int row, int column) {
        return words[row * columnCount + column];
    }

    int getHighInt(int row, int column) {
        return (int) (words[row * columnCount + column] >>> Integer.SIZE);
    }

    int getLowInt(int row, int column) {
        return (int) words[row * columnCount + column];
    }

    void set(int row, int column, long value) {
        words[row * columnCount + column] = value;
    }

    /** Appends a row, all of whose columns the caller must set, and returns its index. */
    int addRow() {
        if (getWordCount() == words.length) {
            words = Arrays.copyOf(words, Math.max(columnCount, Math.multiplyExact(2, words.length)));
        }
        return rowCount++;
    }

    void truncate(int newRowCount) {
        rowCount = newRowCount;
    }

    Table copy() {
        return new Table(columnCount, Arrays.copyOf(words, getWordCount()));
    }

    /** Returns the row whose first column is {@code value}, or -1. That column must be in ascending order. */
    int findRow(long value) {
        int row = findFirstRowAfter(value) - 1;
        return row >= 0 && words[row * columnCount] == value ? row : -1;
    }

    /** Returns the number of rows whose first column is at most {@code value}. */
    int findFirstRowAfter(long value) {
        int low = 0;
        int high = rowCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (words[middle * columnCount] <= value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
