package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Varints;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Encodes the fields that several {@link Command}s have. */
final class RequestCodec {
    private RequestCodec() {}

    static ByteWriter writeBookingFields(ByteWriter writer, Command.BookingUpdate update) {
        update.getBookingId().write(writer);
        Varints.write(writer, update.expectedVersion());
        return writer;
    }

    static void writeLineChange(
            ByteWriter writer, Command.BookingUpdate update, Set<Integer> lineNumbers, DeclaredKeys keys) {
        writeLineMask(writeBookingFields(writer, update), lineNumbers);
        writeLines(writer.writeByte(update.reference().keys().size()), update.lines(), keys);
    }

    static void writeOptionalDetails(ByteWriter writer, byte @Nullable [] details) {
        writer.writeBoolean(details != null);
        if (details != null) {
            writer.writeBytes(details);
        }
    }

    static void writeImportConditions(
            ByteWriter writer, String source, DepartureState expectedState, boolean requiresEmpty) {
        DefinitionCodec.writeText(writer, source);
        expectedState.write(writer);
        writer.writeBoolean(requiresEmpty);
    }

    static void writeLineMask(ByteWriter writer, Set<Integer> lineNumbers) {
        long lineMask = 0;
        if (!lineNumbers.equals(Command.ALL_LINES)) {
            for (int lineNumber : lineNumbers) {
                lineMask |= 1L << lineNumber;
            }
        }
        Varints.write(writer, lineMask);
    }

    /**
     * Writes a u8 count, and for each line: u8 flags and key index, i32 definitionHash if flagged, u8 fromStop, u8 toStop,
     * u8 seatCount, then u8 classIndex or u16 seats, and the options if flagged.
     */
    static void writeLines(ByteWriter writer, List<LineRequest> lines, DeclaredKeys keys) {
        writer.writeByte(lines.size());
        for (int index = 0; index < lines.size(); index++) {
            LineRequest line = lines.get(index);
            boolean hasOptions = !line.options().equals(SaleOptions.NONE);
            boolean hasHash = line.definitionHash() != DepartureDefinition.ANY_HASH;
            writer.writeByte(keys.indexOf(line.departure().getSegmentKey())
                    | (line instanceof LineRequest.BestAvailable ? LineRequest.BEST_AVAILABLE_FLAG : 0)
                    | (hasOptions ? LineRequest.OPTIONS_FLAG : 0)
                    | (hasHash ? LineRequest.DEFINITION_HASH_FLAG : 0));
            if (hasHash) {
                writer.writeInt(line.definitionHash());
            }
            writer.writeByte(line.fromStop()).writeByte(line.toStop()).writeByte(line.seatCount());
            if (line instanceof LineRequest.NamedSeats named) {
                Seat.writeAll(writer, named.seats());
            } else {
                writer.writeByte(((LineRequest.BestAvailable) line).classIndex());
            }
            if (hasOptions) {
                line.options().write(writer);
            }
        }
    }
}
