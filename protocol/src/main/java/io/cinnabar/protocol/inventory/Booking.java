package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Varints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A live hold or a purchased booking.
 *
 * @param expiryTime the log time in milliseconds at which a hold expires; 0 if purchased
 * @param lines in order of line number
 * @param details empty for a hold, and after erasure
 * @param disruptedLineNumbers the lines whose departure, or whose first or last stop, is cancelled, in ascending order
 */
public record Booking(
        BookingReference reference,
        BookingStatus status,
        int version,
        long expiryTime,
        List<BookedLine> lines,
        byte[] details,
        Sale sale,
        List<Integer> disruptedLineNumbers) {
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
