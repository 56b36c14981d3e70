package io.cinnabar.inventory.state;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Varints;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Parts;
import java.util.Arrays;

/**
 * A reusable working copy of one booking. {@link BookingReader} fills it from the shares that the booking's departures
 * store, a command changes it, and {@link BookingWriter} writes it back. Departures are identified by key index.
 */
public final class BookingDraft {
    private final Line[] lines = new Line[Limits.MAX_LINES_PER_BOOKING];

    long idHigh;
    long idLow;
    int part;
    int version;
    long expiryTime;
    int retentionSeconds;
    int detailsLength;
    int lineMask;

    /** The key indexes whose segments stored a share when the booking was read. */
    int shareMask;

    /** The reference as it was read. It may list departures that have been retired since the last change. */
    final long[] referenceSegmentKeys = new long[Limits.MAX_DEPARTURES_PER_BOOKING];

    final int[] referenceCoachMasks = new int[Limits.MAX_DEPARTURES_PER_BOOKING];
    int referenceKeyCount;

    public BookingDraft() {
        Arrays.setAll(lines, lineNumber -> new Line());
    }

    /** Starts a purchased booking at version 0, with no lines or details. */
    public void reset(long newIdHigh, long newIdLow) {
        idHigh = newIdHigh;
        idLow = newIdLow;
        part = Parts.getBookingPart(newIdHigh, newIdLow);
        version = 0;
        expiryTime = CoachOccupancy.SOLD;
        detailsLength = 0;
        lineMask = 0;
        shareMask = 0;
        referenceKeyCount = 0;
    }

    public int getPart() {
        return part;
    }

    public int getVersion() {
        return version;
    }

    public boolean isHeld() {
        return expiryTime != CoachOccupancy.SOLD;
    }

    /** Returns the expiry time of a hold, or {@link CoachOccupancy#SOLD}. */
    public long getExpiryTime() {
        return expiryTime;
    }

    public void setHeld(long newExpiryTime, int holdMillis) {
        expiryTime = newExpiryTime;
        retentionSeconds = Math.ceilDiv(Math.max(holdMillis, Limits.MIN_EXPIRED_HOLD_RETENTION_MILLIS), 1000);
    }

    public void setPurchased() {
        expiryTime = CoachOccupancy.SOLD;
    }

    public int getDetailsLength() {
        return detailsLength;
    }

    /** Returns a bit per line number in use. */
    public int getLineMask() {
        return lineMask;
    }

    public Line getLine(int lineNumber) {
        return lines[lineNumber];
    }

    /** Returns the line with the lowest number in {@code mask}. */
    public Line getFirstLine(int mask) {
        return lines[Integer.numberOfTrailingZeros(mask)];
    }

    /** Copies {@code line} to the lowest unused line number, and returns that number. */
    public int addLine(Line line) {
        int lineNumber = Integer.numberOfTrailingZeros(~lineMask);
        lines[lineNumber].copyFrom(line);
        lineMask |= 1 << lineNumber;
        return lineNumber;
    }

    /** Removes lines; {@link #getLine} still returns them until the next {@link #addLine}. */
    public void removeLines(int mask) {
        lineMask &= ~mask;
    }

    public int getShareMask() {
        return shareMask;
    }

    public boolean hasRetiredDeparture() {
        return Integer.bitCount(shareMask) < referenceKeyCount;
    }

    /** Returns a bit per key index that has a line. */
    public int getKeyMask() {
        int keyMask = 0;
        for (int remaining = lineMask; remaining != 0; remaining &= remaining - 1) {
            keyMask |= 1 << getFirstLine(remaining).keyIndex;
        }
        return keyMask;
    }

    /** Returns a bit per number of a line on the departure at {@code keyIndex}. */
    public int getLineMask(int keyIndex) {
        int mask = 0;
        for (int remaining = lineMask; remaining != 0; remaining &= remaining - 1) {
            if (getFirstLine(remaining).keyIndex == keyIndex) {
                mask |= Integer.lowestOneBit(remaining);
            }
        }
        return mask;
    }

    public int getCoachMask(int keyIndex) {
        int coachMask = 0;
        for (int remaining = lineMask; remaining != 0; remaining &= remaining - 1) {
            Line line = getFirstLine(remaining);
            coachMask |= line.keyIndex == keyIndex ? line.getCoachMask() : 0;
        }
        return coachMask;
    }

    public int countSeats(int keyIndex) {
        int seatCount = 0;
        for (int remaining = lineMask; remaining != 0; remaining &= remaining - 1) {
            Line line = getFirstLine(remaining);
            seatCount += line.keyIndex == keyIndex ? line.seatCount : 0;
        }
        return seatCount;
    }

    /** Takes the version and reference of {@code source}. */
    void copyReference(BookingDraft source) {
        version = source.version;
        referenceKeyCount = source.referenceKeyCount;
        System.arraycopy(source.referenceSegmentKeys, 0, referenceSegmentKeys, 0, referenceKeyCount);
        System.arraycopy(source.referenceCoachMasks, 0, referenceCoachMasks, 0, referenceKeyCount);
    }

    /** Writes the reference as it was read, in the encoding of {@link BookingReference}. */
    public void writeReference(ByteWriter target) {
        target.writeLong(idHigh).writeLong(idLow).writeByte(referenceKeyCount);
        for (int index = 0; index < referenceKeyCount; index++) {
            Varints.write(
                    target.writeLong(referenceSegmentKeys[index]), Integer.toUnsignedLong(referenceCoachMasks[index]));
        }
    }
}
