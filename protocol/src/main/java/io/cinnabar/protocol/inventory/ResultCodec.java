package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Varints;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Decodes results. A receipt is stored for retries, so it omits whatever the request already says:
 *
 * <pre>
 * u8 status, varint version, varint expiryTime if held
 * if the booking still exists: a varint coach mask per declared key, 0 for a departure that is not in the booking
 * per added line: u8 lineNumber, u8 seat count if it is a whole compartment, u16 seats if best-available
 * </pre>
 */
final class ResultCodec {
    private ResultCodec() {}

    static <T> Result<T> readResult(ByteReader reader, Function<ByteReader, T> valueDecoder) {
        return reader.readBoolean()
                ? new Result.Accepted<>(valueDecoder.apply(reader))
                : new Result.Rejected<>(Rejection.read(reader));
    }

    static Receipt readReceipt(ByteReader reader, Command.BookingCommand command) {
        BookingStatus status = BookingStatus.read(reader);
        int version = (int) Varints.read(reader);
        long expiryTime = status == BookingStatus.HELD ? Varints.read(reader) : 0;
        BookingReference reference = status == BookingStatus.HELD || status == BookingStatus.PURCHASED
                ? readReference(reader, command)
                : ((Command.BookingUpdate) command).reference();
        List<LineRequest> lines = command.lines();
        BookedLine[] addedLines = new BookedLine[lines.size()];
        for (int index = 0; index < addedLines.length; index++) {
            LineRequest line = lines.get(index);
            int lineNumber = reader.readUnsignedByte();
            List<Seat> seats = line instanceof LineRequest.NamedSeats named
                    ? named.seats()
                    : Seat.readAll(reader, readSeatCount(reader, line));
            addedLines[index] = new BookedLine(
                    lineNumber,
                    line.departure(),
                    line.fromStop(),
                    line.toStop(),
                    seats,
                    line.definitionHash(),
                    line.options().toTerms(line.seatCount()));
        }
        return new Receipt(reference, status, version, expiryTime, List.of(addedLines));
    }

    private static int readSeatCount(ByteReader reader, LineRequest line) {
        if (line.options().criteria().wholeCompartment()) {
            return reader.readUnsignedByte();
        }
        return line.options().withoutSeat() ? 0 : line.seatCount();
    }

    private static BookingReference readReference(ByteReader reader, Command.BookingCommand command) {
        DeclaredKeys declaredKeys = command.collectKeys();
        if (declaredKeys.getCount() == 1) {
            BookingReference.Key key =
                    new BookingReference.Key(declaredKeys.getSegmentKey(0), (int) Varints.read(reader));
            return new BookingReference(command.getBookingId(), List.of(key));
        }
        List<BookingReference.Key> keys = new ArrayList<>(declaredKeys.getCount());
        for (int index = 0; index < declaredKeys.getCount(); index++) {
            int coachMask = (int) Varints.read(reader);
            if (coachMask != 0) {
                keys.add(new BookingReference.Key(declaredKeys.getSegmentKey(index), coachMask));
            }
        }
        return new BookingReference(command.getBookingId(), keys);
    }
}
