package io.cinnabar.inventory.state;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.image.Image;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.Limits;

/**
 * What the departures remember of bookings that they no longer have, in their {@link UsedIds} and {@link ForwardTable}.
 * A hold expires without a command, so its id is recorded when it is created. That of a purchased booking is recorded
 * when the booking is cancelled or the departure is retired. Entries before {@link FormatVersion#V3} neither read nor
 * write a history.
 */
public final class BookingHistory {
    /** What became of a booking that none of the searched departures has. */
    public enum Outcome {
        UNKNOWN,
        /** It has ended, and the searched departures include all that it last had. */
        ENDED,
        /** It has ended, or its forward was evicted or has expired; departures that were not searched may have its details. */
        PARTLY_KNOWN,
        /** The draft has the seller of a forward, and its later reference and version, with a departure that was not searched. */
        MOVED
    }

    private final DeclaredDepartures departures;
    private final BookingDraft scratch = new BookingDraft();

    public BookingHistory(DeclaredDepartures departures) {
        this.departures = departures;
    }

    /** Searches the declared departures in {@code keyMask} for the draft's id. */
    public Outcome findOutcome(BookingDraft booking, int keyMask) {
        if (!departures.getRules().hasBookingHistory()) {
            return Outcome.UNKNOWN;
        }
        int maxOtherKeyCount = UsedIds.NOT_FOUND;
        boolean hasEvicted = false;
        booking.version = 0;
        for (int remaining = keyMask; remaining != 0; remaining &= remaining - 1) {
            StoredDeparture departure = departures.get(Integer.numberOfTrailingZeros(remaining));
            if (departure.root == Image.NULL) {
                continue;
            }
            scratch.version = 0;
            hasEvicted |= departure.forwards.mayLackForward();
            maxOtherKeyCount =
                    Math.max(maxOtherKeyCount, departure.usedIds.findOtherKeyCount(booking.idHigh, booking.idLow));
            int forward = departure.forwards.find(booking);
            if (forward != ForwardTable.NOT_FOUND) {
                departure.forwards.read(forward, scratch);
            } else if (!departure.exists() && readUnsweptShare(departure.getBookings(), booking)) {
                maxOtherKeyCount = Math.max(maxOtherKeyCount, scratch.referenceKeyCount - 1);
                scratch.version = scratch.referenceKeyCount > 1 ? scratch.version : 0;
            }
            // The latest forward decides, so that following references cannot run in a cycle.
            if (scratch.version > booking.version) {
                booking.copyReference(scratch);
            }
        }
        if (booking.version != 0 && !isReferenceDeclared(booking, keyMask)) {
            return Outcome.MOVED;
        }
        if (booking.version == 0 && maxOtherKeyCount == UsedIds.NOT_FOUND) {
            return Outcome.UNKNOWN;
        }
        return !hasEvicted && (booking.version != 0 || maxOtherKeyCount < Integer.bitCount(keyMask))
                ? Outcome.ENDED
                : Outcome.PARTLY_KNOWN;
    }

    /**
     * For a booking that had exactly the first {@code keyCount} declared departures at some time, and whose outcome there is
     * {@link Outcome#UNKNOWN}: returns whether it has ended. That holds if its id has expired, and no forward can be lost.
     */
    public boolean hasEndedWithoutRecord(BookingDraft booking, int keyCount) {
        long logTime = departures.getLogTime();
        long earliestCreationTime = TimedIds.getExpiryTime(booking.idHigh) - TimedIds.MAX_LIFETIME.toMillis();
        if (!isTimed(booking)
                || !TimedIds.isExpired(booking.idHigh, logTime)
                || logTime >= earliestCreationTime + Limits.FORWARD_RETENTION_MILLIS) {
            return false;
        }
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            StoredDeparture departure = departures.get(keyIndex);
            if (departure.root != Image.NULL && departure.forwards.mayLackForward()) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether one declared departure has a share, a used id or a forward with the id. */
    public boolean isIdUsed(int keyIndex, long idHigh, long idLow) {
        StoredDeparture departure = departures.get(keyIndex);
        scratch.reset(idHigh, idLow);
        return departure.root != Image.NULL
                && (departure.getBookings().find(idHigh, idLow) != BookingTable.NOT_FOUND
                        || departure.usedIds.findOtherKeyCount(idHigh, idLow) != UsedIds.NOT_FOUND
                        || departure.forwards.find(scratch) != ForwardTable.NOT_FOUND);
    }

    /** Is {@link #isIdUsed}, but leaves out the bookings that are known not to come from a key of {@code caller}. */
    public boolean isIdUsedByFormerKey(int keyIndex, long idHigh, long idLow, byte[] caller) {
        StoredDeparture departure = departures.get(keyIndex);
        if (departure.root == Image.NULL) {
            return false;
        }
        scratch.reset(idHigh, idLow);
        int share = departure.getBookings().find(idHigh, idLow);
        int forward = departure.forwards.find(scratch);
        if (share != BookingTable.NOT_FOUND) {
            departure.getBookings().read(share, scratch);
        } else if (forward != ForwardTable.NOT_FOUND) {
            departure.forwards.read(forward, scratch);
        } else {
            return departure.usedIds.containsUnflagged(idHigh, idLow);
        }
        return !scratch.hasAnySeller() || scratch.hasSeller(caller);
    }

    /** Returns whether a command left a forward with the draft's id, and a seller other than {@code caller}, on one departure. */
    public boolean hasForeignForward(int keyIndex, BookingDraft booking, byte[] caller) {
        StoredDeparture departure = departures.get(keyIndex);
        int forward = departure.root == Image.NULL ? ForwardTable.NOT_FOUND : departure.forwards.find(booking);
        if (forward == ForwardTable.NOT_FOUND || departure.forwards.isByRetirement(forward)) {
            return false;
        }
        departure.forwards.read(forward, scratch);
        return !scratch.hasSeller(caller);
    }

    /** Records the change of a booking that now has the departures in {@code keyMask}, and its next reference. */
    void recordChange(BookingDraft booking, int keyMask) {
        int oldKeyMask = booking.shareMask;
        if (keyMask == oldKeyMask || !departures.getRules().hasBookingHistory()) {
            return;
        }
        int allKeysMask = keyMask | oldKeyMask;
        int otherKeyCount = Integer.bitCount(allKeysMask) - 1;
        boolean isTimed = isTimed(booking);
        for (int remaining = allKeysMask; remaining != 0; remaining &= remaining - 1) {
            StoredDeparture departure = departures.get(Integer.numberOfTrailingZeros(remaining));
            if (isTimed && (keyMask == 0 || oldKeyMask == 0)) {
                recordTimedId(departure.usedIds, booking, keyMask != 0, otherKeyCount);
            } else if (keyMask == 0) {
                recordEnd(departure.usedIds, booking, otherKeyCount);
            } else if (oldKeyMask == 0) {
                if (booking.isHeld()) {
                    departure.usedIds.add(booking.idHigh, booking.idLow, getAttributes(booking, otherKeyCount));
                }
            } else if (booking.hasShare(departure.keyIndex)
                    || departure.forwards.find(booking) != ForwardTable.NOT_FOUND) {
                // A departure that the booking returns to must not keep its older forward.
                departure.forwards.write(booking, true);
            } else if (booking.isHeld()
                    && departure.usedIds.findOtherKeyCount(booking.idHigh, booking.idLow) == UsedIds.NOT_FOUND) {
                recordAddedDeparture(departure.usedIds, booking);
            }
        }
    }

    /** A departure that a hold gains needs its id, as those with which it was created. */
    private void recordAddedDeparture(UsedIds usedIds, BookingDraft hold) {
        if (isTimed(hold)) {
            recordTimedId(usedIds, hold, false, hold.referenceKeyCount - 1);
        } else {
            usedIds.add(hold.idHigh, hold.idLow, getAttributes(hold, hold.referenceKeyCount - 1));
        }
    }

    /** No command can create a booking with an expired id, so that id needs no entry. */
    private void recordTimedId(UsedIds usedIds, BookingDraft booking, boolean isNew, int otherKeyCount) {
        boolean needsEntry = isNew
                ? booking.isHeld()
                : !TimedIds.isExpired(booking.idHigh, departures.getLogTime())
                        && usedIds.findOtherKeyCount(booking.idHigh, booking.idLow) < otherKeyCount;
        if (needsEntry) {
            usedIds.addTimed(booking.idHigh, booking.idLow, otherKeyCount);
        }
    }

    private boolean isTimed(BookingDraft booking) {
        return TimedIds.isTimed(booking.idHigh)
                && departures.getRules().engine().hasTimedIds();
    }

    /** A released hold has no entry only if an older release created it, or its entry was overwritten. */
    private void recordEnd(UsedIds usedIds, BookingDraft booking, int otherKeyCount) {
        if (!booking.isHeld()) {
            usedIds.addPurchase(booking.idHigh, booking.idLow, getAttributes(booking, otherKeyCount));
        } else if (usedIds.findOtherKeyCount(booking.idHigh, booking.idLow) == UsedIds.NOT_FOUND) {
            usedIds.add(booking.idHigh, booking.idLow, getAttributes(booking, otherKeyCount));
        }
    }

    /** A booking has had a seller since the version in which a sale under a key began to leave a record. */
    private int getAttributes(BookingDraft booking, int otherKeyCount) {
        return booking.hasAnySeller() && departures.getRules().engine().hasIdOrigins()
                ? otherKeyCount | UsedIds.NOT_DERIVED_FLAG
                : otherKeyCount;
    }

    /** Reads a purchased share of a retired departure whose history lacks it, because nothing has written since. */
    private boolean readUnsweptShare(BookingTable table, BookingDraft booking) {
        int share = table.find(booking.idHigh, booking.idLow);
        if (share == BookingTable.NOT_FOUND || !table.isPurchased(share)) {
            return false;
        }
        table.read(share, scratch);
        scratch.clearSeller(); // As in the forward that the sweep will write.
        return true;
    }

    private boolean isReferenceDeclared(BookingDraft booking, int keyMask) {
        for (int index = 0; index < booking.referenceKeyCount; index++) {
            int keyIndex = departures.findKeyIndex(booking.referenceSegmentKeys[index]);
            if (keyIndex < 0 || (keyMask & 1 << keyIndex) == 0) {
                return false;
            }
        }
        return true;
    }
}
