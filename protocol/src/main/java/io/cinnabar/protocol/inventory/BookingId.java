package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.TimedIds;
import java.util.HexFormat;
import java.util.UUID;

/** A client-chosen id, unique among the bookings of each departure. Ordered as an unsigned 128-bit number. */
public record BookingId(long high, long low) implements Comparable<BookingId> {
    /** Returns a {@link TimedIds timed} id, under which a booking can be created for {@link TimedIds#DEFAULT_LIFETIME}. */
    public static BookingId createTimed() {
        return from(TimedIds.create(TimedIds.DEFAULT_LIFETIME));
    }

    /** Returns an opaque id, which never expires, and so takes memory for months. Prefer {@link #createTimed}. */
    public static BookingId createRandom() {
        return from(UUID.randomUUID());
    }

    public static BookingId from(UUID uuid) {
        return new BookingId(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
    }

    /** Parses 32 hexadecimal digits, ignoring hyphens, so a UUID is valid. */
    public static BookingId parse(String text) {
        String digits = text.replace("-", "");
        if (digits.length() != 32 || !digits.chars().allMatch(HexFormat::isHexDigit)) {
            throw new IllegalArgumentException("booking id=%s is not a UUID or 32 hexadecimal digits".formatted(text));
        }
        return new BookingId(
                HexFormat.fromHexDigitsToLong(digits, 0, 16), HexFormat.fromHexDigitsToLong(digits, 16, 32));
    }

    static BookingId read(ByteReader reader) {
        return new BookingId(reader.readLong(), reader.readLong());
    }

    void write(ByteWriter writer) {
        writer.writeLong(high).writeLong(low);
    }

    long getPartMask() {
        return 1L << Parts.getBookingPart(high, low);
    }

    @Override
    public int compareTo(BookingId other) {
        return high == other.high ? Long.compareUnsigned(low, other.low) : Long.compareUnsigned(high, other.high);
    }

    /** Returns the id in the form of a UUID. */
    @Override
    public String toString() {
        return new UUID(high, low).toString();
    }
}
