package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ScanPage;
import java.util.ArrayList;
import java.util.List;

/** Reads one {@link ScanPage} of all live holds and purchased bookings, without their details. */
public record BookingScan(long scanId, int pageIndex) implements Operation<ScanPage<BookingScan.Row>> {
    /**
     * A booking with only its lines on one departure.
     *
     * @param definition that departure's, as {@link DefinitionCodec} encodes it
     */
    @SuppressWarnings("ArrayRecordComponent") // The rows of a departure share it, and none modifies it.
    public record Row(Booking booking, byte[] definition) {}

    @Override
    public boolean isCommand() {
        return false;
    }

    @Override
    public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
        int offset = Envelope.begin(writer, 1);
        Envelope.writeKey(writer, scanId, Parts.BOOKING_PARTS_MASK);
        Envelope.end(Opcode.SCAN_BOOKINGS.write(writer).writeInt(pageIndex), offset);
    }

    @Override
    public ScanPage<Row> decodeResult(ByteReader reader) {
        return ScanPage.read(reader, BookingScan::readSegment);
    }

    /** A segment's result is empty, or its sized definition, and then each booking followed by its sale. A large one has several. */
    private static List<Row> readSegment(ByteReader reader) {
        List<Row> rows = new ArrayList<>();
        byte[] definition = reader.getRemaining() == 0 ? new byte[0] : reader.readSizedBytes();
        while (reader.getRemaining() > 0) {
            rows.add(new Row(Booking.readWithSale(reader), definition));
        }
        return rows;
    }
}
