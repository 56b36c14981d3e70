package io.cinnabar.inventory.state;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.event.CallerRuns;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.NameTable;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Varints;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Limits;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A reusable working copy of one booking. {@link BookingReader} fills it from the shares that the booking's departures
 * store, a command changes it, and {@link BookingWriter} writes it back. Departures are identified by key index.
 */
public final class BookingDraft {
    /** In place of an expiry time: the booking is purchased. */
    public static final long SOLD = 0;

    /** In the year 2109. */
    public static final long MAX_EXPIRY_TIME = (1L << 42) - 1;

    private final Line[] lines = new Line[Limits.MAX_LINES_PER_BOOKING];

    /** By line number: a removed line whose number an added one has taken. */
    private final Line[] replacedLines = new Line[Limits.MAX_LINES_PER_BOOKING];

    private final byte[] sellerName = new byte[CallerRuns.MAX_NAME_BYTES];
    private int sellerLength;

    long idHigh;
    long idLow;
    int version;
    long expiryTime;
    int retentionSeconds;
    long detailsId;
    int detailsLength;
    int lineMask;

    /** The time of the purchase in seconds since the epoch, as 32 bits; 0 for a hold, and before format version 7. */
    long saleSeconds;

    // The line numbers that changed since the booking was read.
    int removedLineMask;
    int addedLineMask;

    /** The key indexes whose segments stored a share when the booking was read. */
    int shareMask;

    /** The share of each key index in {@link #shareMask}. */
    final int[] shares = new int[Envelope.MAX_KEY_COUNT];

    /** The reference as it was read. It may list departures that have been retired since the last change. */
    final long[] referenceSegmentKeys = new long[Limits.MAX_DEPARTURES_PER_BOOKING];

    final int[] referenceCoachMasks = new int[Limits.MAX_DEPARTURES_PER_BOOKING];
    int referenceKeyCount;

    public BookingDraft() {
        Arrays.setAll(lines, lineNumber -> new Line());
        Arrays.setAll(replacedLines, lineNumber -> new Line());
    }

    /** Starts a purchased booking at version 0, with no lines or details. */
    public void reset(long newIdHigh, long newIdLow) {
        idHigh = newIdHigh;
        idLow = newIdLow;
        version = 0;
        expiryTime = SOLD;
        detailsId = 0;
        detailsLength = 0;
        lineMask = 0;
        removedLineMask = 0;
        addedLineMask = 0;
        saleSeconds = 0;
        sellerLength = 0;
        shareMask = 0;
        referenceKeyCount = 0;
    }

    public BookingId getId() {
        return new BookingId(idHigh, idLow);
    }

    public void setVersion(int newVersion) {
        version = newVersion;
    }

    public int getVersion() {
        return version;
    }

    public boolean isHeld() {
        return expiryTime != SOLD;
    }

    /** Returns the expiry time of a hold, or {@link #SOLD}. */
    public long getExpiryTime() {
        return expiryTime;
    }

    public void setHeld(long newExpiryTime, int holdMillis) {
        expiryTime = newExpiryTime;
        retentionSeconds = Math.ceilDiv(Math.max(holdMillis, Limits.MIN_EXPIRED_HOLD_RETENTION_MILLIS), 1000);
    }

    /** Returns for how long a hold is remembered after its expiry. */
    public int getRetentionSeconds() {
        return retentionSeconds;
    }

    public void setPurchased() {
        expiryTime = SOLD;
    }

    /** Returns the id of the details, or 0 if they are empty. */
    public long getDetailsId() {
        return detailsId;
    }

    public void setDetails(long id, int length) {
        detailsId = id;
        detailsLength = length;
    }

    /** Reports that the shares that were read give up the details. Each stands for an equal part of their bytes. */
    void releaseDetails(ExecutionContext context) {
        if (detailsLength > 0) {
            // An old entry leaves a retired departure's share until the next sweep, whatever the reference lists.
            boolean isLastReference =
                    !hasRetiredDeparture() && Rules.forEntry(context).hasDepartureStates();
            context.releaseDetails(
                    detailsId, detailsLength * Integer.bitCount(shareMask) / referenceKeyCount, isLastReference);
        }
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
        addLine(lineNumber, line);
        return lineNumber;
    }

    /** Copies {@code line} to an unused line number. */
    public void addLine(int lineNumber, Line line) {
        if ((removedLineMask & 1 << lineNumber) != 0) {
            replacedLines[lineNumber].copyFrom(lines[lineNumber]);
        }
        addedLineMask |= 1 << lineNumber;
        setLine(lineNumber, line);
    }

    public void setLine(int lineNumber, Line line) {
        lines[lineNumber].copyFrom(line);
        lineMask |= 1 << lineNumber;
    }

    /** Removes lines; {@link #getLine} still returns them until the next {@link #addLine}. */
    public void removeLines(int mask) {
        lineMask &= ~mask;
        removedLineMask |= mask;
    }

    /** Returns a line of {@link #removedLineMask} as it was. */
    Line getRemovedLine(int lineNumber) {
        return (addedLineMask & 1 << lineNumber) != 0 ? replacedLines[lineNumber] : lines[lineNumber];
    }

    void setSaleTime(long logTime) {
        saleSeconds = Math.min(logTime / 1000, Integer.toUnsignedLong(-1));
    }

    /** Sets the name of the token that creates the booking. */
    void setSeller(byte[] caller) {
        int offset = CallerNames.getNameOffset(caller);
        sellerLength = caller.length - offset;
        System.arraycopy(caller, offset, sellerName, 0, sellerLength);
    }

    public boolean hasSeller(byte[] caller) {
        return Arrays.equals(sellerName, 0, sellerLength, caller, CallerNames.getNameOffset(caller), caller.length);
    }

    boolean hasAnySeller() {
        return sellerLength > 0;
    }

    void clearSeller() {
        sellerLength = 0;
    }

    void loadSeller(Image image, int nameNumber) {
        sellerLength = NameTable.copyName(image, nameNumber, sellerName);
    }

    /** Returns the seller's number in the {@link NameTable} of {@code image}. */
    int storeSeller(Image image) {
        return NameTable.internName(image, sellerName, sellerLength);
    }

    void writeSeller(ByteWriter target) {
        target.writeByte(sellerLength).writeBytes(sellerName, 0, sellerLength);
    }

    /** Returns whether a seller or a time of sale is recorded. */
    public boolean hasSale() {
        return saleSeconds != 0 || sellerLength > 0;
    }

    /** Writes the encoding of {@link io.cinnabar.protocol.inventory.Sale}. */
    public void writeSale(ByteWriter target) {
        Varints.write(target, saleSeconds);
        writeSeller(target);
    }

    public int getShareMask() {
        return shareMask;
    }

    public boolean hasShare(int keyIndex) {
        return (shareMask & 1 << keyIndex) != 0;
    }

    void addShare(int keyIndex) {
        shareMask |= 1 << keyIndex;
    }

    public boolean hasRetiredDeparture() {
        return Integer.bitCount(shareMask) < referenceKeyCount;
    }

    /** Returns a bit per key index that has a line. */
    public int getKeyMask() {
        return getKeyMask(lineMask);
    }

    /** Is {@link #getKeyMask()} for only the lines whose number is in {@code selectedLineMask}. */
    public int getKeyMask(int selectedLineMask) {
        int keyMask = 0;
        for (int remaining = lineMask & selectedLineMask; remaining != 0; remaining &= remaining - 1) {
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
            seatCount += line.keyIndex == keyIndex ? line.countTickets() : 0;
        }
        return seatCount;
    }

    /** Returns the keys of the reference in their stored order. */
    public List<BookingReference.Key> listReferenceKeys() {
        return IntStream.range(0, referenceKeyCount)
                .mapToObj(index -> new BookingReference.Key(referenceSegmentKeys[index], referenceCoachMasks[index]))
                .toList();
    }

    public void addReferenceKey(long segmentKey, int coachMask) {
        referenceSegmentKeys[referenceKeyCount] = segmentKey;
        referenceCoachMasks[referenceKeyCount++] = coachMask;
    }

    /** Puts a key of the reference in three words: the halves of its segment key, and its coach mask. Returns their end. */
    int packReferenceKey(int index, int[] words, int wordIndex) {
        words[wordIndex] = (int) referenceSegmentKeys[index];
        words[wordIndex + 1] = (int) (referenceSegmentKeys[index] >>> Integer.SIZE);
        words[wordIndex + 2] = referenceCoachMasks[index];
        return wordIndex + 3;
    }

    static long unpackSegmentKey(int[] words, int wordIndex) {
        return Integer.toUnsignedLong(words[wordIndex]) | (long) words[wordIndex + 1] << Integer.SIZE;
    }

    /** Takes the version, reference and seller of {@code source}. */
    void copyReference(BookingDraft source) {
        version = source.version;
        sellerLength = source.sellerLength;
        System.arraycopy(source.sellerName, 0, sellerName, 0, sellerLength);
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
