package io.cinnabar.client.named;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.CommandFingerprints;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.SaleOptions;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * {@link CommandFingerprints Fingerprints} of requests as the caller states them, so they depend on no definition and no state.
 * The cluster stores them for months, across upgrades, so the encoding cannot change. The extension covers the whole
 * request; the checksum omits the order of line numbers, and the list to which a command belongs.
 */
final class Fingerprints {
    static final int NO_LIST_HASH = 0;

    private Fingerprints() {}

    /** {@code command} must contain no resolved names. */
    static long computeForCommand(Command<?> command) {
        return computeFingerprint(encodeCommand(command));
    }

    /** {@code listHash} is from {@link #computeListHash}, or {@link #NO_LIST_HASH}. */
    static long computeForDepartureCommand(Command.DepartureCommand command, int listHash) {
        ByteWriter writer = encodeCommand(command);
        int checksum = computeChecksum(writer);
        return addExtension(checksum, writer.writeInt(listHash));
    }

    static int computeListHash(List<? extends Command<?>> commands) {
        ByteWriter writer = new ByteWriter();
        commands.forEach(command -> command.encode(writer, 0, 0, 0));
        return CommandFingerprints.computeExtension(writer);
    }

    static long computeForHold(BookingId id, List<NamedLineRequest> lines, int holdMillis) {
        return computeFingerprint(encodeSale(Opcode.HOLD, id, lines).writeInt(holdMillis));
    }

    static long computeForBuy(BookingId id, List<NamedLineRequest> lines, byte[] details) {
        return computeFingerprint(encodeSale(Opcode.BUY, id, lines).writeBytes(details));
    }

    static long computeForExchange(NamedExchange exchange) {
        ByteWriter writer = encodeCommand(exchange.removal()).writeList(exchange.lines(), Fingerprints::writeLine);
        byte[] details = exchange.details();
        int checksum = computeChecksum(details == null ? writer : writer.writeSizedBytes(details));
        return addExtension(
                checksum, writer.writeList(exchange.lineOrder(), (lineNumber, target) -> target.writeInt(lineNumber)));
    }

    static long computeForAmendment(
            BookingReference reference,
            int expectedVersion,
            Set<Integer> lineNumbers,
            List<NamedLineRequest> lines,
            byte @Nullable [] details) {
        ByteWriter writer = encodeSale(Opcode.AMEND, reference.id(), lines)
                .writeString(reference.toString())
                .writeInt(expectedVersion)
                .writeList(new TreeSet<>(lineNumbers), (lineNumber, target) -> target.writeInt(lineNumber));
        return computeFingerprint(details == null ? writer : writer.writeSizedBytes(details));
    }

    static long computeForBlock(
            DepartureId departure, List<NamedSeat> seats, boolean blocked, Precondition precondition) {
        ByteWriter writer = Opcode.SET_SEATS_BLOCKED
                .write(new ByteWriter())
                .writeLong(departure.getSegmentKey())
                .writeBoolean(blocked)
                .writeList(seats, Fingerprints::writeSeat);
        if (!precondition.equals(Precondition.NONE)) {
            precondition.write(writer);
        }
        return computeFingerprint(writer);
    }

    static long computeForCancellation(
            DepartureId departure, List<String> stops, boolean cancelled, Precondition precondition) {
        ByteWriter writer = Opcode.SET_CANCELLED
                .write(new ByteWriter())
                .writeLong(departure.getSegmentKey())
                .writeBoolean(cancelled)
                .writeList(stops, (stop, target) -> target.writeString(stop));
        precondition.write(writer);
        return computeFingerprint(writer);
    }

    private static ByteWriter encodeCommand(Command<?> command) {
        ByteWriter writer = new ByteWriter();
        command.encode(writer, 0, 0, 0);
        return writer;
    }

    private static ByteWriter encodeSale(Opcode opcode, BookingId id, List<NamedLineRequest> lines) {
        return opcode.write(new ByteWriter())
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
        SaleOptions options = line.toOptions();
        boolean hasOptions = !options.equals(SaleOptions.NONE);
        writer.writeByte((line.seats() == null ? 0 : 1) | (hasOptions ? 2 : 0));
        if (hasOptions) {
            options.write(writer);
        }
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

    private static long computeFingerprint(ByteWriter request) {
        return addExtension(computeChecksum(request), request);
    }

    private static long addExtension(int checksum, ByteWriter request) {
        return CommandFingerprints.packFingerprint(checksum, CommandFingerprints.computeExtension(request));
    }

    private static int computeChecksum(ByteWriter writer) {
        CRC32C checksum = new CRC32C();
        checksum.update(writer.getArray(), 0, writer.getLength());
        return (int) checksum.getValue();
    }
}
