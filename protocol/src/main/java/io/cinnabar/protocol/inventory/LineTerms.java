package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a booked line has beyond its seats.
 *
 * @param quota the name of its quota, or null
 * @param withoutSeatCount its tickets if it has no seats, and otherwise 0
 */
public record LineTerms(@Nullable String quota, int withoutSeatCount) {
    public static final LineTerms NONE = new LineTerms(null, 0);

    /** The coach mask of a line without seats. A mask of 0 would mean that its booking lacks the departure. */
    public static final int WITHOUT_SEAT_COACH_MASK = 1;

    public void write(ByteWriter writer) {
        DefinitionCodec.writeText(writer, quota == null ? "" : quota);
        writer.writeByte(withoutSeatCount);
    }

    static LineTerms read(ByteReader reader) {
        String quota = DefinitionCodec.readText(reader);
        return new LineTerms(quota.isEmpty() ? null : quota, reader.readUnsignedByte());
    }
}
