package io.cinnabar.client.named;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Opcode;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Checksums of requests as the caller states them, so they depend on no definition and no state. The cluster stores them
 * for weeks, across upgrades, so the encoding cannot change.
 */
final class Fingerprints {
    private Fingerprints() {}

    /** {@code command} must contain no resolved names. */
    static int computeForCommand(Command<?> command) {
        return computeChecksum(encodeCommand(command));
    }

    static int computeForHold(BookingId id, List<NamedLineRequest> lines, int holdMillis) {
        return computeChecksum(encodeSale(Opcode.HOLD, id, lines).writeInt(holdMillis));
    }

    static int computeForBuy(BookingId id, List<NamedLineRequest> lines, byte[] details) {
        return computeChecksum(encodeSale(Opcode.BUY, id, lines).writeBytes(details));
    }

    static int computeForExchange(NamedExchange exchange) {
        ByteWriter writer = encodeCommand(exchange.removal()).writeList(exchange.lines(), Fingerprints::writeLine);
        byte[] details = exchange.details();
        return computeChecksum(details == null ? writer : writer.writeSizedBytes(details));
    }

    static int computeForBlock(DepartureId departure, List<NamedSeat> seats, boolean blocked) {
        return computeChecksum(new ByteWriter()
                .writeEnum(Opcode.SET_SEATS_BLOCKED)
                .writeLong(departure.getSegmentKey())
                .writeBoolean(blocked)
                .writeList(seats, Fingerprints::writeSeat));
    }

    private static ByteWriter encodeCommand(Command<?> command) {
        ByteWriter writer = new ByteWriter();
        command.encode(writer, 0, 0, 0);
        return writer;
    }

    private static ByteWriter encodeSale(Opcode opcode, BookingId id, List<NamedLineRequest> lines) {
        return new ByteWriter()
                .writeEnum(opcode)
                .writeLong(id.high())
                .writeLong(id.low())
                .writeList(lines, Fingerprints::writeLine);
    }

    private static void writeLine(NamedLineRequest line, ByteWriter writer) {
        writer.writeLong(line.toRange().toDepartureId().getSegmentKey());
        writeOptional(writer, line.from());
        writeOptional(writer, line.to());
        writeOptional(writer, line.travelClass());
        writeOptional(writer, line.seatCount());
        writer.writeBoolean(line.seats() != null);
        if (line.seats() != null) {
            writer.writeList(line.seats(), Fingerprints::writeSeat);
        }
    }

    private static void writeSeat(NamedSeat seat, ByteWriter writer) {
        writer.writeString(seat.coach()).writeString(seat.seat());
    }

    private static void writeOptional(ByteWriter writer, @Nullable Object value) {
        writer.writeBoolean(value != null);
        if (value != null) {
            writer.writeString(value.toString());
        }
    }

    private static int computeChecksum(ByteWriter writer) {
        CRC32C checksum = new CRC32C();
        checksum.update(writer.getArray(), 0, writer.getLength());
        return (int) checksum.getValue();
    }
}
