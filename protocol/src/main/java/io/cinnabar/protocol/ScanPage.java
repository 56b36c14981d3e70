package io.cinnabar.protocol;

import io.cinnabar.protocol.events.EventCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The reply to one read of a snapshot scan, which visits every segment at one log index. Such a read has one key, a random
 * id of the scan, and ends with the i32 index of a page. Index 0 starts the scan, and all reads go to one replica.
 *
 * <pre>
 * result  u8 {@link Status}, the cursor, then per segment or part of one: i32 length, the state machine's result
 * </pre>
 *
 * @param cursor after the events of the snapshot's last entry, if the status is {@link Status#MORE} or {@link Status#LAST}
 */
public record ScanPage<T>(Status status, EventCursor cursor, List<T> rows) {
    /** In place of a page's index: ends the scan, and so frees its snapshot. The status is {@link Status#EXPIRED}. */
    public static final int END_INDEX = -1;

    /** Sent by ordinal. */
    public enum Status {
        /** The page is not ready. Repeat the read. */
        PENDING,
        /** The page with the next index follows. */
        MORE,
        LAST,
        /** The replica no longer has the scan. Start another. */
        EXPIRED
    }

    /** {@code rowDecoder} is that of {@link #readRows}. */
    public static <T> ScanPage<T> read(ByteReader reader, Function<ByteReader, List<T>> rowDecoder) {
        return new ScanPage<>(reader.readEnum(Status.values()), EventCursor.read(reader), readRows(reader, rowDecoder));
    }

    /** Reads sized results to the end of {@code reader}. {@code rowDecoder} returns the rows of one segment. */
    public static <T> List<T> readRows(ByteReader reader, Function<ByteReader, List<T>> rowDecoder) {
        List<T> rows = new ArrayList<>();
        while (reader.getRemaining() > 0) {
            int length = reader.readInt();
            ByteReader result = new ByteReader(reader.getArray(), reader.skip(length), length);
            ResultCode.read(result);
            rows.addAll(rowDecoder.apply(result));
        }
        return List.copyOf(rows);
    }
}
