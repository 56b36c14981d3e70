package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import java.util.Optional;

/** Finds the departure that a segment holds. On the wire it is a {@link Query.GetDeparture}. */
public record DepartureLookup(long segmentKey) implements Operation<Optional<DepartureId>> {
    @Override
    public boolean isCommand() {
        return false;
    }

    @Override
    public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
        int offset = Envelope.begin(writer, 1);
        Envelope.writeKey(writer, segmentKey, Parts.HEADER_MASK);
        Envelope.end(Opcode.GET_DEPARTURE.write(writer), offset);
    }

    @Override
    public Optional<DepartureId> decodeResult(ByteReader reader) {
        Result<Departure> result = ResultCodec.readResult(reader, Departure::read);
        return result.isAccepted() ? Optional.of(result.getValue().definition().id()) : Optional.empty();
    }
}
