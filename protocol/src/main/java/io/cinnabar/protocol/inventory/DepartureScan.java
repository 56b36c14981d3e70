package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ScanPage;

/** Reads one {@link ScanPage} of the departures that match {@code filter}. */
public record DepartureScan(DepartureFilter filter, long scanId, int pageIndex)
        implements Operation<ScanPage<DepartureSummary>> {
    @Override
    public boolean isCommand() {
        return false;
    }

    @Override
    public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
        int offset = Envelope.begin(writer, 1);
        Envelope.writeKey(writer, scanId, Parts.BOOKING_PARTS_MASK);
        filter.write(Opcode.SCAN_DEPARTURES.write(writer));
        Envelope.end(writer.writeInt(pageIndex), offset);
    }

    @Override
    public ScanPage<DepartureSummary> decodeResult(ByteReader reader) {
        return ScanPage.read(reader, DeparturePage::readSegment);
    }
}
