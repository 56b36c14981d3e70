package io.cinnabar.timetable.match;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.DepartureDefinition;

/**
 * Who owns one {@link Field} of a departure.
 *
 * @param feedHash of the value that the feed and the flags last gave; {@link #UNKNOWN_HASH}, or that of a {@link V1Record}
 * @param appliedHash of the value that the departure had when an import last saw it
 */
public record Ownership(boolean isManual, long feedHash, long appliedHash) {
    public static final long UNKNOWN_HASH = 0;

    /** A value that has changed since the last import becomes the operator's, unless it is the feed's. */
    Ownership observeValue(long hash) {
        return hash == appliedHash ? this : new Ownership(hash != feedHash, feedHash, hash);
    }

    /** Returns whether {@code field} of {@code feed}, which has {@code hash}, is what the feed last gave. */
    public boolean isFeedUnchanged(Field field, DepartureDefinition feed, long hash) {
        return feedHash == hash || (feedHash == (int) feedHash && feedHash == field.computeV1Hash(feed));
    }

    void write(ByteWriter writer) {
        writer.writeBoolean(isManual).writeLong(feedHash).writeLong(appliedHash);
    }

    static Ownership read(ByteReader reader) {
        return new Ownership(reader.readBoolean(), reader.readLong(), reader.readLong());
    }
}
