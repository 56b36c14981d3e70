package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import java.util.HexFormat;
import java.util.List;

/** {@code tag} is a hash of the definition, status, delay, cancellation, quotas and blocked seats, and of whether sales are open. */
public record TaggedDeparture(long tag, List<Seat> blockedSeats, Departure departure) {
    public String formatTag() {
        return HexFormat.of().toHexDigits(tag);
    }

    static TaggedDeparture read(ByteReader reader) {
        return new TaggedDeparture(
                reader.readLong(), Seat.readAll(reader, reader.readUnsignedShort()), Departure.read(reader));
    }
}
