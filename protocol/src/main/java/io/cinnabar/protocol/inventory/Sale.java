package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Varints;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Who created a booking, and when it was purchased. Releases before 0.3 recorded neither.
 *
 * @param seller the name of the token, or empty
 * @param time the log time in milliseconds, rounded down to a second; 0 for a hold
 */
public record Sale(String seller, long time) {
    public static final Sale UNKNOWN = new Sale("", 0);

    static Sale read(ByteReader reader) {
        long seconds = Varints.read(reader);
        return new Sale(DefinitionCodec.readText(reader), 1000 * seconds);
    }

    public @Nullable String findSeller() {
        return seller.isEmpty() ? null : seller;
    }

    public @Nullable Instant findTime() {
        return time == 0 ? null : Instant.ofEpochMilli(time);
    }
}
