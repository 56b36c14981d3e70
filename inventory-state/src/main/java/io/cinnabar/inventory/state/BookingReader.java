package io.cinnabar.inventory.state;

import io.cinnabar.protocol.ByteWriter;

/** Fills a {@link BookingDraft} from the shares in {@link BookingTable}s. */
public final class BookingReader {
    private final DeclaredDepartures departures;
    private final BookingDraft booking;

    public BookingReader(DeclaredDepartures departures, BookingDraft booking) {
        this.departures = departures;
        this.booking = booking;
    }

    /** If the departure at {@code keyIndex} has the draft's id, replaces the draft by that share and returns true. */
    public boolean readShare(int keyIndex) {
        int share = findShare(keyIndex);
        if (share != BookingTable.NOT_FOUND) {
            departures.get(keyIndex).getBookings().read(share, booking);
        }
        return share != BookingTable.NOT_FOUND;
    }

    /**
     * Adds the lines of the booking's other departures, after {@link #readShare}. Returns false if the request does not
     * declare all of them.
     */
    public boolean readOtherShares() {
        boolean isComplete = true;
        for (int index = 1; index < booking.referenceKeyCount; index++) {
            int keyIndex = departures.findKeyIndex(booking.referenceSegmentKeys[index]);
            isComplete &= keyIndex >= 0;
            int share = keyIndex < 0 ? BookingTable.NOT_FOUND : findShare(keyIndex);
            if (share == BookingTable.NOT_FOUND) {
                continue;
            }
            // A departure may have been retired, loaded again and given an unrelated booking with this id. Every
            // change rewrites all shares, so two shares that list each other belong to the same booking.
            int coachMask = departures
                    .get(keyIndex)
                    .getBookings()
                    .readLinesIfLinked(share, booking.referenceSegmentKeys[0], booking);
            if (coachMask != 0) {
                booking.referenceCoachMasks[index] = coachMask;
            }
        }
        return isComplete;
    }

    /** Appends the details to the result of a read, as a 32-bit length and the bytes. */
    public void readDetails(ByteWriter result) {
        result.writeInt(booking.detailsLength);
        if (booking.detailsLength > 0) {
            departures.getContext().readDetails(booking.detailsId, booking.detailsLength, result);
        }
    }

    private int findShare(int keyIndex) {
        StoredDeparture departure = departures.get(keyIndex);
        return departure.exists()
                ? departure.getBookings().find(booking.idHigh, booking.idLow)
                : BookingTable.NOT_FOUND;
    }
}
