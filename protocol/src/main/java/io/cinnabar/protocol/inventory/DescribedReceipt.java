package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Varints;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Receipt} with names in place of indexes, which stays meaningful after a definition is replaced or retired.
 *
 * @param reference null if the booking no longer exists, unless release 0.1 ended it
 */
public record DescribedReceipt(
        @Nullable BookingReference reference,
        BookingStatus status,
        int version,
        long expiryTime,
        List<Line> addedLines) {
    /** A line on the departure of the request's line with the same index. */
    public record Line(int lineNumber, Call from, Call to, List<SeatLabels> seats, LineTerms terms) {
        public Line(int lineNumber, Call from, Call to, List<SeatLabels> seats) {
            this(lineNumber, from, to, seats, LineTerms.NONE);
        }

        public Line withTerms(LineTerms newTerms) {
            return newTerms.equals(terms) ? this : new Line(lineNumber, from, to, seats, newTerms);
        }
    }

    /** A stop, with its departure time at the start of a line and its arrival time at the end. */
    public record Call(String code, String name, @Nullable Instant time) {}

    /** A seat with its coach and class. */
    public record SeatLabels(String coach, String seat, String travelClass) {}

    /** Follows the status. Serialized by ordinal. */
    private enum Form {
        WITHOUT_REFERENCE,
        FULL,
        /** The reference lacks the booking id. A seat has an empty coach, and no class, if both are those of the seat before. */
        COMPACT
    }

    /** In a line number: the terms follow the seats. Only format version 7 has terms. */
    private static final int TERMS_FLAG = 0x80;

    private static final Form[] FORMS = Form.values();

    /** Clients of release 0.2.0 cannot read it if {@code isCompact}. */
    public void write(ByteWriter writer, boolean isCompact) {
        writer.writeEnum(status);
        if (reference == null) {
            writer.writeEnum(Form.WITHOUT_REFERENCE);
        } else if (isCompact) {
            reference.writeKeys(writer.writeEnum(Form.COMPACT));
        } else {
            reference.write(writer.writeEnum(Form.FULL));
        }
        Varints.write(writer, version);
        Varints.write(writer, expiryTime);
        writer.writeByte(addedLines.size());
        for (Line line : addedLines) {
            boolean hasTerms = !line.terms.equals(LineTerms.NONE);
            writer.writeByte(hasTerms ? line.lineNumber | TERMS_FLAG : line.lineNumber);
            writeCall(writer, line.from);
            writeCall(writer, line.to);
            writeSeats(writer, line.seats, isCompact);
            if (hasTerms) {
                line.terms.write(writer);
            }
        }
    }

    static DescribedReceipt read(ByteReader reader, BookingId id) {
        BookingStatus status = BookingStatus.read(reader);
        BookingReference reference = switch (reader.readEnum(FORMS)) {
            case WITHOUT_REFERENCE -> null;
            case FULL -> BookingReference.read(reader);
            case COMPACT -> BookingReference.readKeys(reader, id);
        };
        int version = (int) Varints.read(reader);
        long expiryTime = Varints.read(reader);
        List<Line> lines = new ArrayList<>();
        for (int lineCount = reader.readUnsignedByte(); lineCount > 0; lineCount--) {
            int lineNumber = reader.readUnsignedByte();
            Call from = readCall(reader);
            Call to = readCall(reader);
            List<SeatLabels> seats = readSeats(reader);
            LineTerms terms = (lineNumber & TERMS_FLAG) == 0 ? LineTerms.NONE : LineTerms.read(reader);
            lines.add(new Line(lineNumber & ~TERMS_FLAG, from, to, seats, terms));
        }
        return new DescribedReceipt(reference, status, version, expiryTime, lines);
    }

    /** Returns the reference in a receipt that is not compact, whose lines may be cut off, or null unless it has version 1. */
    public static @Nullable BookingReference readFirstReference(ByteReader reader) {
        BookingStatus.read(reader);
        BookingReference reference = reader.readBoolean() ? BookingReference.read(reader) : null;
        return Varints.read(reader) == 1 ? reference : null;
    }

    private static void writeSeats(ByteWriter writer, List<SeatLabels> seats, boolean isCompact) {
        writer.writeByte(seats.size());
        String previousCoach = "";
        for (SeatLabels seat : seats) {
            boolean isSameCoach = isCompact && seat.coach.equals(previousCoach);
            DefinitionCodec.writeText(writer, isSameCoach ? "" : seat.coach);
            DefinitionCodec.writeText(writer, seat.seat);
            if (!isSameCoach) {
                DefinitionCodec.writeText(writer, seat.travelClass);
            }
            previousCoach = seat.coach;
        }
    }

    private static List<SeatLabels> readSeats(ByteReader reader) {
        List<SeatLabels> seats = new ArrayList<>();
        for (int seatCount = reader.readUnsignedByte(); seatCount > 0; seatCount--) {
            String coach = DefinitionCodec.readText(reader);
            String seat = DefinitionCodec.readText(reader);
            if (coach.isEmpty() && !seats.isEmpty()) {
                SeatLabels previous = seats.get(seats.size() - 1);
                seats.add(new SeatLabels(previous.coach, seat, previous.travelClass));
            } else {
                seats.add(new SeatLabels(coach, seat, DefinitionCodec.readText(reader)));
            }
        }
        return seats;
    }

    private static void writeCall(ByteWriter writer, Call call) {
        DefinitionCodec.writeText(writer, call.code);
        DefinitionCodec.writeText(writer, call.name);
        Varints.write(writer, call.time == null ? 0 : call.time.toEpochMilli() + 1);
    }

    private static Call readCall(ByteReader reader) {
        String code = DefinitionCodec.readText(reader);
        String name = DefinitionCodec.readText(reader);
        long time = Varints.read(reader);
        return new Call(code, name, time == 0 ? null : Instant.ofEpochMilli(time - 1));
    }
}
