package io.cinnabar.protocol.events;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import java.util.Comparator;
import java.util.HexFormat;

/**
 * A position in the stream of events: after the first {@code ordinal} events of the log entry at {@code index}.
 *
 * <p>A restore or a forced vote reuses indexes, so a cursor also has the entry's log time, which identifies its history.
 * The order ignores {@code logTime}.
 */
public record EventCursor(long index, int ordinal, long logTime) {
    /** The ordinal after all events of an entry. */
    public static final int END_OF_ENTRY = Integer.MAX_VALUE;

    /** Precedes the first entry. */
    public static final EventCursor ORIGIN = createAfterEntry(0, 0);

    public static final int ENCODED_BYTES = 2 * Long.BYTES + Integer.BYTES;

    public static final Comparator<EventCursor> ORDER =
            Comparator.comparingLong(EventCursor::index).thenComparingInt(EventCursor::ordinal);

    /** Matches the result of {@link #toString}. */
    public static final String TEXT_PATTERN = "[0-9a-f]{12}-[0-7][0-9a-f]{7}-[0-9a-f]{12}";

    private static final HexFormat HEX = HexFormat.of();
    private static final int WIDE_FIELD_DIGITS = 12;

    public static EventCursor createAfterEntry(long index, long logTime) {
        return new EventCursor(index, END_OF_ENTRY, logTime);
    }

    /** Parses the result of {@link #toString}. */
    public static EventCursor parse(String text) {
        if (!text.matches(TEXT_PATTERN)) {
            throw new IllegalArgumentException(
                    "cursor=%s is not the cursor of an event, a page or an export".formatted(text));
        }
        String[] fields = text.split("-", -1);
        return new EventCursor(
                HexFormat.fromHexDigitsToLong(fields[0]),
                HexFormat.fromHexDigits(fields[1]),
                HexFormat.fromHexDigitsToLong(fields[2]));
    }

    public static EventCursor read(ByteReader reader) {
        return new EventCursor(reader.readLong(), reader.readInt(), reader.readLong());
    }

    public ByteWriter write(ByteWriter writer) {
        return writer.writeLong(index).writeInt(ordinal).writeLong(logTime);
    }

    public boolean isBefore(EventCursor other) {
        return index < other.index || (index == other.index && ordinal < other.ordinal);
    }

    /** Returns whether no log can contain both cursors, since log time never decreases along a log. */
    public boolean contradicts(EventCursor other) {
        return index == other.index
                ? logTime != other.logTime
                : (logTime != other.logTime && (index < other.index) != (logTime < other.logTime));
    }

    /** Returns a text of fixed length, which sorts as the cursors do. */
    @Override
    public String toString() {
        return HEX.toHexDigits(index, WIDE_FIELD_DIGITS) + "-" + HEX.toHexDigits(ordinal) + "-"
                + HEX.toHexDigits(logTime, WIDE_FIELD_DIGITS);
    }
}
