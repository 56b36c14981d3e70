package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import java.util.List;

/** The distinct segments of one request in order of first use, each with the union of its part masks. */
public final class DeclaredKeys {
    /** Pairs of a segment key and a part mask. */
    private final long[] entries;

    private int count;

    DeclaredKeys(int capacity) {
        entries = new long[2 * capacity];
    }

    /** Returns the keys of the reference, if any, followed by those of the lines. */
    static DeclaredKeys collect(Command.BookingCommand command) {
        List<BookingReference.Key> referenceKeys = command instanceof Command.BookingUpdate update
                ? update.reference().keys()
                : List.of();
        List<LineRequest> lines = command.lines();
        long bookingPartMask = command.getBookingId().getPartMask();
        DeclaredKeys keys = new DeclaredKeys(referenceKeys.size() + lines.size());
        for (int index = 0; index < referenceKeys.size(); index++) {
            BookingReference.Key key = referenceKeys.get(index);
            keys.add(key.segmentKey(), bookingPartMask | Parts.toPartMask(key.coachMask()));
        }
        for (int index = 0; index < lines.size(); index++) {
            LineRequest line = lines.get(index);
            int coachMask =
                    line instanceof LineRequest.NamedSeats named ? Seat.getCoachMask(named.seats()) : Parts.ALL_COACHES;
            keys.add(line.departure().getSegmentKey(), bookingPartMask | Parts.toPartMask(coachMask));
        }
        return keys;
    }

    /** Returns the keys of two bookings, each with the parts of both ids. */
    static DeclaredKeys collectPair(BookingReference first, BookingReference second) {
        long bookingPartMask = first.id().getPartMask() | second.id().getPartMask();
        DeclaredKeys keys = new DeclaredKeys(first.keys().size() + second.keys().size());
        for (BookingReference reference : List.of(first, second)) {
            reference
                    .keys()
                    .forEach(key -> keys.add(key.segmentKey(), bookingPartMask | Parts.toPartMask(key.coachMask())));
        }
        return keys;
    }

    static DeclaredKeys createSingle(DepartureId departure, long partMask) {
        DeclaredKeys keys = new DeclaredKeys(1);
        keys.add(departure.getSegmentKey(), partMask);
        return keys;
    }

    /** Returns the keys of a command, followed by that of the import fence. */
    static DeclaredKeys collectFenced(DeclaredKeys commandKeys) {
        DeclaredKeys keys = new DeclaredKeys(commandKeys.count + 1);
        System.arraycopy(commandKeys.entries, 0, keys.entries, 0, 2 * commandKeys.count);
        keys.count = commandKeys.count;
        keys.add(ImportFence.SEGMENT_KEY, Envelope.ALL_PARTS);
        return keys;
    }

    void add(long segmentKey, long partMask) {
        int index = indexOf(segmentKey);
        if (index < 0) {
            index = count++;
            entries[2 * index] = segmentKey;
        }
        entries[2 * index + 1] |= partMask;
    }

    int getCount() {
        return count;
    }

    long getSegmentKey(int index) {
        return entries[2 * index];
    }

    int indexOf(long segmentKey) {
        for (int index = 0; index < count; index++) {
            if (entries[2 * index] == segmentKey) {
                return index;
            }
        }
        return -1;
    }

    /** Starts an envelope with these keys, and returns its offset. */
    int beginEnvelope(ByteWriter writer) {
        int offset = Envelope.begin(writer, count);
        for (int index = 0; index < count; index++) {
            Envelope.writeKey(writer, entries[2 * index], entries[2 * index + 1]);
        }
        return offset;
    }
}
