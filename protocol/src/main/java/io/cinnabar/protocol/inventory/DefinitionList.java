package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ScanPage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of the keys of the stored definitions, in the order of {@link Query.ListDepartures}. It omits departures
 * whose scheduled run is outside {@code startTime..endTime}, which are in milliseconds and inclusive.
 */
public record DefinitionList(long cursor, long startTime, long endTime) implements Operation<DefinitionList.Page> {
    /** {@code nextCursor} is null on the last page. */
    public record Page(List<DefinitionKey> keys, @Nullable Long nextCursor) {}

    @Override
    public boolean isCommand() {
        return false;
    }

    @Override
    public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
        int offset = Envelope.begin(writer, 1);
        Envelope.writeKey(writer, cursor, Parts.HEADER_MASK);
        Envelope.end(Opcode.LIST_DEFINITIONS.write(writer).writeLong(startTime).writeLong(endTime), offset);
    }

    @Override
    public Page decodeResult(ByteReader reader) {
        boolean hasNextPage = reader.readBoolean();
        long nextKey = reader.readLong();
        return new Page(ScanPage.readRows(reader, DefinitionList::readSegment), hasNextPage ? nextKey : null);
    }

    private static List<DefinitionKey> readSegment(ByteReader reader) {
        return reader.getRemaining() == 0 ? List.of() : List.of(new DefinitionKey(reader.readLong(), reader.readInt()));
    }
}
