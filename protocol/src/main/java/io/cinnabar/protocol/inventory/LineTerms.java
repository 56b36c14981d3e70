package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a booked line has beyond its seats.
 *
 * @param quota the name of its quota, or null
 * @param withoutSeatCount its tickets if it has no seats, and otherwise 0
 * @param wholeCompartment as in {@link SeatCriteria}, until a seat is cancelled
 */
public record LineTerms(
        @Nullable String quota,
        int withoutSeatCount,
        boolean wholeCompartment,
        @Nullable Gender gender) {
    public static final LineTerms NONE = new LineTerms(null, 0, false, null);

    /** The coach mask of a line without seats. A mask of 0 would mean that its booking lacks the departure. */
    public static final int WITHOUT_SEAT_COACH_MASK = 1;

    /** Returns whether it matters who else is in the line's compartments. */
    public boolean dependsOnCompartment() {
        return wholeCompartment || gender != null;
    }

    public void write(ByteWriter writer) {
        DefinitionCodec.writeText(writer, quota == null ? "" : quota);
        writer.writeByte(withoutSeatCount).writeBoolean(wholeCompartment).writeByte(Gender.toCode(gender));
    }

    static LineTerms read(ByteReader reader) {
        String quota = DefinitionCodec.readText(reader);
        return new LineTerms(
                quota.isEmpty() ? null : quota,
                reader.readUnsignedByte(),
                reader.readBoolean(),
                Gender.fromCode(reader.readUnsignedByte()));
    }
}
