package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import java.util.HexFormat;

/** {@code tag} is a hash of the definition, status, delay and blocked seats, and of whether sales are open. */
public record TaggedDeparture(long tag, Departure departure) {
    public String formatTag() {
        return HexFormat.of().toHexDigits(tag);
    }

    static TaggedDeparture read(ByteReader reader) {
        return new TaggedDeparture(reader.readLong(), Departure.read(reader));
    }
}
