package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import java.util.Optional;

/**
 * Reads a definition, as {@link DefinitionCodec} encodes it, if the state still stores it. Unlike
 * {@link Query.GetDeparture}, it finds that of a departure whose retirement has not yet emitted its events. The key may have
 * {@link DepartureDefinition#ANY_HASH}.
 */
public record DefinitionLookup(DefinitionKey key) implements Operation<Optional<byte[]>> {
    @Override
    public boolean isCommand() {
        return false;
    }

    @Override
    public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
        int offset = Envelope.begin(writer, 1);
        Envelope.writeKey(writer, key.segmentKey(), Parts.HEADER_MASK);
        Envelope.end(Opcode.GET_STORED_DEFINITION.write(writer).writeInt(key.definitionHash()), offset);
    }

    @Override
    public Optional<byte[]> decodeResult(ByteReader reader) {
        return reader.getRemaining() == 0 ? Optional.empty() : Optional.of(reader.readBytes(reader.getRemaining()));
    }
}
