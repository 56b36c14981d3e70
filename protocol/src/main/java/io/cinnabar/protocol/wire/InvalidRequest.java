package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Refusal;

/**
 * A request that no replica would accept. The client fails it and sends the rest of its frame again.
 *
 * @param index of the request in its frame
 * @param refusal {@link Refusal#MALFORMED} or {@link Refusal#FORBIDDEN}
 */
public record InvalidRequest(int index, Refusal refusal, String message) {
    public static InvalidRequest decode(ByteReader reader) {
        return new InvalidRequest(reader.readInt(), reader.readEnum(Refusal.values()), reader.readString());
    }

    public void encode(ByteWriter writer) {
        writer.writeInt(index).writeEnum(refusal).writeString(message);
    }
}
