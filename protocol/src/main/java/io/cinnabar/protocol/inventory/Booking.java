package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Varints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A live hold or a purchased booking.
 *
 * @param expiryTime the log time in milliseconds at which a hold expires; 0 if purchased
 * @param lines in order of line number
 * @param details empty for a hold, and after erasure
 * @param disruptedLineNumbers the lines whose departure, or whose first or last stop, is cancelled, in ascending order
 * @param boughtSeatCounts by line number, for each line to which a move has given a larger whole compartment; empty in a {@link BookingScan}
 */
public record Booking(
        BookingReference reference,
        BookingStatus status,
        int version,
        long expiryTime,
        List<BookedLine> lines,
        byte[] details,
        Sale sale,
        List<Integer> disruptedLineNumbers,
        Map<Integer, Integer> boughtSeatCounts) {

    /** Creates a booking whose lines have the seats that were bought. */
    public Booking(
            BookingReference reference,
            BookingStatus status,
            int version,
            long expiryTime,
            List<BookedLine> lines,
            byte[] details,
            Sale sale,
            List<Integer> disruptedLineNumbers) {
        this(reference, status, version, expiryTime, lines, details, sale, disruptedLineNumbers, Map.of());
    }

    /** Returns how many of the tickets of {@code line}, or of a part of it, its replacement needs. */
    public int countBoughtTickets(BookedLine line) {
        return boughtSeatCounts.getOrDefault(line.lineNumber(), line.countTickets());
    }

    /** Reads a result that ends with one booking. */
    static Booking readToEnd(ByteReader reader) {
        Booking[] bookings = {readWithSale(reader)};
        readBoughtSeatCounts(reader, bookings);
        return bookings[0];
    }

    /** Reads the end of a result, and replaces the {@code bookings} that it names. */
    static void readBoughtSeatCounts(ByteReader reader, Booking[] bookings) {
        while (reader.getRemaining() > 0) {
            int index = reader.readUnsignedShort();
            Booking old = bookings[index];
            Map<Integer, Integer> counts = new HashMap<>(old.boughtSeatCounts);
            counts.put(reader.readUnsignedByte(), reader.readUnsignedByte());
            bookings[index] = new Booking(
                    old.reference,
                    old.status,
                    old.version,
                    old.expiryTime,
                    old.lines,
                    old.details,
                    old.sale,
                    old.disruptedLineNumbers,
                    Map.copyOf(counts));
        }
    }

    static Booking readWithSale(ByteReader reader) {
        return read(reader).addSale(reader);
    }

    /** Reads all but the sale, the disrupted lines and the terms of the lines, which a replica writes after everything that release 0.2 reads. */
    static Booking read(ByteReader reader) {
        BookingReference reference = BookingReference.read(reader);
        BookingStatus status = BookingStatus.read(reader);
        int version = (int) Varints.read(reader);
        long expiryTime = status == BookingStatus.HELD ? Varints.read(reader) : 0;
        List<BookedLine> lines = new ArrayList<>();
        for (int departureCount = reader.readUnsignedByte(); departureCount > 0; departureCount--) {
            DepartureId departure = DepartureId.read(reader);
            int definitionHash = reader.readInt();
            for (int lineCount = reader.readUnsignedByte(); lineCount > 0; lineCount--) {
                int lineNumber = reader.readUnsignedByte();
                int fromStop = reader.readUnsignedByte();
                int toStop = reader.readUnsignedByte();
                List<Seat> seats = Seat.readAll(reader, reader.readUnsignedByte());
                lines.add(new BookedLine(lineNumber, departure, fromStop, toStop, seats, definitionHash));
            }
        }
        lines.sort(Comparator.comparingInt(BookedLine::lineNumber));
        return new Booking(
                reference,
                status,
                version,
                expiryTime,
                List.copyOf(lines),
                reader.readSizedBytes(),
                Sale.UNKNOWN,
                List.of());
    }

    Booking addSale(ByteReader reader) {
        if (reader.getRemaining() == 0) {
            return this;
        }
        Sale storedSale = Sale.read(reader);
        // The high half marks the lines whose terms follow.
        long masks = Varints.read(reader);
        long lineMask = Integer.toUnsignedLong((int) masks);
        List<BookedLine> completeLines = masks == lineMask
                ? lines
                : lines.stream()
                        .map(line -> (masks >>> (Integer.SIZE + line.lineNumber()) & 1) == 0
                                ? line
                                : line.withTerms(LineTerms.read(reader)))
                        .toList();
        List<Integer> disrupted = lineMask == 0
                ? List.of()
                : BitSet.valueOf(new long[] {lineMask}).stream().boxed().toList();
        return new Booking(reference, status, version, expiryTime, completeLines, details, storedSale, disrupted);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Booking booking
                && reference.equals(booking.reference)
                && status == booking.status
                && version == booking.version
                && expiryTime == booking.expiryTime
                && sale.equals(booking.sale)
                && disruptedLineNumbers.equals(booking.disruptedLineNumbers)
                && boughtSeatCounts.equals(booking.boughtSeatCounts)
                && lines.equals(booking.lines)
                && Arrays.equals(details, booking.details);
    }

    @Override
    public int hashCode() {
        return Objects.hash(reference, version);
    }

    /** Omits the details, which are personal data. */
    @Override
    public String toString() {
        return "Booking[reference=%s, status=%s, version=%d, expiryTime=%d, sale=%s, lines=%s, disruptedLineNumbers=%s, details=%d bytes]"
                .formatted(reference, status, version, expiryTime, sale, lines, disruptedLineNumbers, details.length);
    }
}
