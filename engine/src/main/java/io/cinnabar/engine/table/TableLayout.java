package io.cinnabar.engine.table;

import io.cinnabar.protocol.Bytes;

/** Guesses the boundaries of records in a copy of a part, which need not be a {@link RecordTable}. */
public final class TableLayout {
    public static final int NOT_A_RECORD = -1;
    public static final int MIN_RECORD_BYTES = Records.RECORD_HEADER_BYTES;

    private TableLayout() {}

    /** Returns the end, at most {@code partEnd}, of the table's header or record that starts at {@code offset}. */
    public static int findRecordEnd(byte[] array, int partOffset, int partEnd, int offset) {
        if (partEnd - offset < MIN_RECORD_BYTES || Bytes.getInt(array, partOffset) >= 0) {
            return NOT_A_RECORD;
        }
        int length = offset == partOffset
                ? RecordTable.HEADER_BYTES
                : Bytes.getUnsignedShort(array, offset) & (Records.REMOVED_FLAG - 1);
        return length < MIN_RECORD_BYTES || length > partEnd - offset ? NOT_A_RECORD : offset + length;
    }
}
