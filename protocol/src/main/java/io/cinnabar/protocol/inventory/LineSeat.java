package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;

/** A seat of one line of a booking, by the exact labels that the booking shows. Both are empty for a ticket without a seat. */
public record LineSeat(int lineNumber, String coach, String seat) {
    public LineSeat {
        Limits.checkRange("lineNumber", lineNumber, 0, Limits.MAX_LINES_PER_BOOKING - 1);
        if (!coach.isEmpty() || !seat.isEmpty()) {
            Limits.checkLabel("coach label", coach);
            Limits.checkLabel("seat label", seat);
        }
    }

    /** Creates one of the tickets of a line without seats. */
    public LineSeat(int lineNumber) {
        this(lineNumber, "", "");
    }

    void write(ByteWriter writer) {
        DefinitionCodec.writeText(writer.writeByte(lineNumber), coach);
        DefinitionCodec.writeText(writer, seat);
    }

    public static LineSeat read(ByteReader reader) {
        try {
            return new LineSeat(
                    reader.readUnsignedByte(), DefinitionCodec.readText(reader), DefinitionCodec.readText(reader));
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException("invalid seat of a line: " + e.getMessage());
        }
    }
}
