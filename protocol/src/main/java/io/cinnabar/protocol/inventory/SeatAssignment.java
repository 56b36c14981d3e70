package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Varints;
import java.util.List;

/** The new seats of one line, in the indexes of the definition of a {@link Command.ReseatDeparture}. */
public record SeatAssignment(BookingId id, int expectedVersion, int lineNumber, List<Seat> seats) {
    public SeatAssignment {
        Limits.checkRange("expectedVersion", expectedVersion, 1, Integer.MAX_VALUE);
        Limits.checkRange("lineNumber", lineNumber, 0, Limits.MAX_LINES_PER_BOOKING - 1);
        Limits.checkRange("seat count", seats.size(), 1, Limits.MAX_BOOKED_SEATS_PER_DEPARTURE);
        seats = List.copyOf(seats);
    }

    void write(ByteWriter writer) {
        id.write(writer);
        Varints.write(writer, expectedVersion);
        Seat.writeAll(writer.writeByte(lineNumber).writeByte(seats.size()), seats);
    }

    public static SeatAssignment read(ByteReader reader) {
        try {
            return new SeatAssignment(
                    BookingId.read(reader),
                    Varints.readInRange(reader, "expectedVersion", 1, Integer.MAX_VALUE),
                    reader.readUnsignedByte(),
                    Seat.readAll(reader, reader.readUnsignedByte()));
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException("invalid seat assignment: " + e.getMessage());
        }
    }
}
