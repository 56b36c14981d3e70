package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Varints;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;

/**
 * A booking id and the keys that a request for the booking declares, so that no global index is needed.
 *
 * @param keys one per departure; the constructor sorts them by segment key
 */
public record BookingReference(BookingId id, List<Key> keys) {
    /** The first character of the text form: its format version, which also keeps it from looking like an option. */
    private static final String TEXT_PREFIX = "R";

    /** A departure's segment and the coaches in it; bit {@code i} of {@code coachMask} is coach index {@code i}. */
    public record Key(long segmentKey, int coachMask) {}

    public BookingReference {
        Limits.checkRange("key count", keys.size(), 1, Limits.MAX_DEPARTURES_PER_BOOKING);
        keys = keys.size() == 1 ? List.copyOf(keys) : sortKeys(keys);
    }

    /**
     * Refers to a booking by its id and one of its departures. If the booking has other departures, a request with
     * this reference is rejected with {@link Rejection.Cause#STALE_REFERENCE}, which carries the full reference.
     */
    public BookingReference(BookingId id, DepartureId departure) {
        this(id, List.of(new Key(departure.getSegmentKey(), Parts.ALL_COACHES)));
    }

    /** Parses the result of {@link #toString}. */
    public static BookingReference parse(String text) {
        if (!text.startsWith(TEXT_PREFIX)) {
            throw new IllegalArgumentException(
                    "booking reference=%s does not start with %s".formatted(text, TEXT_PREFIX));
        }
        try {
            ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(text.substring(TEXT_PREFIX.length())));
            BookingReference reference = read(reader);
            reader.requireEnd();
            return reference;
        } catch (MalformedMessageException | IllegalArgumentException e) {
            throw new IllegalArgumentException("booking reference=%s is malformed".formatted(text), e);
        }
    }

    static BookingReference read(ByteReader reader) {
        return readKeys(reader, BookingId.read(reader));
    }

    static BookingReference readKeys(ByteReader reader, BookingId id) {
        Key[] keys = new Key[reader.readUnsignedByte()];
        for (int index = 0; index < keys.length; index++) {
            keys[index] = new Key(reader.readLong(), (int) Varints.read(reader));
        }
        return new BookingReference(id, List.of(keys));
    }

    void write(ByteWriter writer) {
        id.write(writer);
        writeKeys(writer);
    }

    void writeKeys(ByteWriter writer) {
        writer.writeByte(keys.size());
        for (Key key : keys) {
            Varints.write(writer.writeLong(key.segmentKey), Integer.toUnsignedLong(key.coachMask));
        }
    }

    private static List<Key> sortKeys(List<Key> keys) {
        Key[] sorted = keys.toArray(new Key[0]);
        Arrays.sort(sorted, Comparator.comparingLong(Key::segmentKey));
        for (int index = 1; index < sorted.length; index++) {
            if (sorted[index].segmentKey == sorted[index - 1].segmentKey) {
                throw new IllegalArgumentException(
                        "keys contains segmentKey=%x twice".formatted(sorted[index].segmentKey));
            }
        }
        return List.of(sorted);
    }

    /** Returns a URL-safe text form, about 36 characters long for one departure. */
    @Override
    public String toString() {
        ByteWriter writer = new ByteWriter();
        write(writer);
        return TEXT_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(writer.finish());
    }
}
