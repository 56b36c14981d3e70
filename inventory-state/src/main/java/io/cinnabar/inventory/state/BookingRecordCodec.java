package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.Prefetcher;
import io.cinnabar.engine.partition.NameTable;

/**
 * The encoding of a share, which is what one departure stores of a booking, as a record of a {@link SlotPool}. A share is
 * compact if its booking has only line 0, with up to four seats in one coach, and its version and details fit.
 * With a seller or a sale time, it is an {@link AttributedShare} or extended.
 *
 * <pre>
 * state, from bit 0
 *   HELD, EXPIRED        42 bits of expiry time, 17 of retention in seconds
 *   PURCHASED, compact   48 bits of details id, 14 of details length
 *   PURCHASED, extended  62 bits of details id
 * body, from bit 0
 *   compact   0, 10 bits of version, 7 of fromStop, 7 of toStop, 2 of seat count - 1, 5 of coach index, 4 x 8 of seat index
 *   extended  1, 31 bits of version, 32 of the first extension
 * extension words
 *   3 bits of the number of other departures, 6 of line count, 18 of details length,
 *   4 of the seller's name number, 1 that says whether it has a sale time
 *   per other departure: the low and high half of its segment key, its coach mask
 *   per line: u8 line number and flag, u8 fromStop, u8 toStop, u8 seat count; then two packed seats in each word;
 *             its terms, if flagged
 *   the seller's name number, if its 4 bits are all set; the sale time, if it has one
 * </pre>
 */
final class BookingRecordCodec {
    // The kinds. A hold is EXPIRED once the matrix no longer has its seats, which may be long after its expiry time.
    static final int HELD = 1;
    static final int EXPIRED = 2;
    static final int PURCHASED = 3;

    private static final int EXPIRY_BITS = 42;
    private static final int RETENTION_BITS = 17;
    private static final int COMPACT_ID_BITS = 48;
    private static final int COMPACT_LENGTH_BITS = SlotPool.KIND_SHIFT - COMPACT_ID_BITS;
    private static final int COMPACT_VERSION_BITS = 10;
    private static final int MAX_COMPACT_SEATS = 4;
    private static final int STOP_BITS = 7;
    private static final int FROM_STOP_SHIFT = 11;
    private static final int TO_STOP_SHIFT = 18;
    private static final int SEAT_COUNT_SHIFT = 25;
    private static final int COACH_SHIFT = 27;
    private static final long EXTENDED_FLAG = 1;
    private static final int LINE_COUNT_SHIFT = 3;
    private static final int LENGTH_SHIFT = 9;
    private static final int LENGTH_BITS = 18;
    private static final int SELLER_SHIFT = LENGTH_SHIFT + LENGTH_BITS;
    private static final int SELLER_ESCAPE = 15;
    private static final int SALE_TIME_FLAG = Integer.MIN_VALUE;
    private static final int TERMS_FLAG = 0x80;
    private static final int MAX_WORD_COUNT = 147;

    private final int[] words = new int[MAX_WORD_COUNT];

    /** The index in {@link #words} after the lines that were read last. */
    private int linesEndIndex;

    static long getExpiryTime(Image image, int share) {
        return getBits(getState(image, share), 0, EXPIRY_BITS);
    }

    /** Returns the time from which a hold is no longer remembered. */
    static long getDiscardTime(Image image, int share) {
        return getExpiryTime(image, share) + 1000 * getBits(getState(image, share), EXPIRY_BITS, RETENTION_BITS);
    }

    static void markExpired(Image image, int share) {
        image.putLong(
                share + SlotPool.STATE_OFFSET, getState(image, share) ^ (long) (HELD ^ EXPIRED) << SlotPool.KIND_SHIFT);
    }

    /** Returns the first extension, or {@link Image#NULL} for a compact share. */
    static int getExtension(Image image, int share) {
        long body = getBody(image, share);
        return isExtended(body) ? (int) (body >>> Integer.SIZE) : Image.NULL;
    }

    /** Requires an extended share. */
    static void setExtension(Image image, int share, int extension) {
        image.putInt(share + SlotPool.BODY_OFFSET + Integer.BYTES, extension);
    }

    /** Requires a purchased share. */
    static long getDetailsId(Image image, int share) {
        if (AttributedShare.isAttributed(getBody(image, share))) {
            return AttributedShare.getDetailsId(getState(image, share));
        }
        boolean isCompact = getExtension(image, share) == Image.NULL;
        return getBits(getState(image, share), 0, isCompact ? COMPACT_ID_BITS : SlotPool.KIND_SHIFT);
    }

    static int getDetailsLength(Image image, int share) {
        if (SlotPool.getKind(image, share) != PURCHASED) {
            return 0;
        }
        if (AttributedShare.isAttributed(getBody(image, share))) {
            return AttributedShare.getDetailsLength(getState(image, share));
        }
        int extension = getExtension(image, share);
        return extension == Image.NULL
                ? (int) getBits(getState(image, share), COMPACT_ID_BITS, COMPACT_LENGTH_BITS)
                : (int) getBits(image.getInt(extension), LENGTH_SHIFT, LENGTH_BITS);
    }

    /** Loads the part of the seat matrix at {@code root} that the share's first line occupies. */
    static void prefetchSeats(Image image, int root, int share, Prefetcher prefetcher) {
        long body = getBody(image, share);
        int fromStop = (int) getBits(body, FROM_STOP_SHIFT, STOP_BITS);
        int toStop = (int) getBits(body, TO_STOP_SHIFT, STOP_BITS);
        char seat = Line.packSeat((int) body >>> COACH_SHIFT, (int) getBits(body, Integer.SIZE, Byte.SIZE));
        if (AttributedShare.isAttributed(body)) {
            fromStop = AttributedShare.getFromStop(body);
            toStop = AttributedShare.getToStop(body);
            seat = AttributedShare.getFirstSeat(body);
        } else if (isExtended(body)) {
            int extension = getExtension(image, share);
            int wordIndex = 1 + 3 * (int) getBits(image.getInt(extension), 0, LINE_COUNT_SHIFT);
            int lineWord = SlotPool.getExtensionWord(image, extension, wordIndex);
            fromStop = lineWord >>> 8 & 0xFF;
            toStop = lineWord >>> 16 & 0xFF;
            seat = (char) SlotPool.getExtensionWord(image, extension, wordIndex + 1);
        }
        SeatMatrix.prefetch(
                image, root, DepartureHeader.predictColumn(image, root, seat), 1, fromStop, toStop, prefetcher);
    }

    /** Replaces the draft by the share, whose lines get {@code keyIndex}. Its own key is first in the reference. */
    void read(Image image, int share, long segmentKey, int keyIndex, BookingDraft booking) {
        booking.reset(SlotPool.getIdHigh(image, share), SlotPool.getIdLow(image, share));
        if (SlotPool.getKind(image, share) == PURCHASED) {
            booking.setDetails(getDetailsId(image, share), getDetailsLength(image, share));
        } else {
            booking.expiryTime = getExpiryTime(image, share);
            booking.retentionSeconds = (int) getBits(getState(image, share), EXPIRY_BITS, RETENTION_BITS);
        }
        long body = getBody(image, share);
        if (AttributedShare.isAttributed(body)) {
            booking.addReferenceKey(
                    segmentKey, AttributedShare.readBody(image, body, getState(image, share), keyIndex, booking));
        } else if (!isExtended(body)) {
            booking.version = (int) getBits(body, 1, COMPACT_VERSION_BITS);
            booking.addReferenceKey(segmentKey, readCompactLine(body, keyIndex, booking));
        } else {
            booking.version = (int) body >>> 1;
            SlotPool.readExtensions(image, getExtension(image, share), words);
            booking.addReferenceKey(segmentKey, readExtendedLines(keyIndex, booking));
            readSale(image, booking);
            for (int index = 0; index < getOtherKeyCount(); index++) {
                booking.addReferenceKey(getOtherKey(index), words[3 + 3 * index]);
            }
        }
    }

    /** Adds the share's lines to the draft and returns their coach mask if it lists {@code otherKey}, or returns 0. */
    int readLinesIfLinked(Image image, int share, long otherKey, int keyIndex, BookingDraft booking) {
        if (getExtension(image, share) != Image.NULL) {
            SlotPool.readExtensions(image, getExtension(image, share), words);
            for (int index = 0; index < getOtherKeyCount(); index++) {
                if (getOtherKey(index) == otherKey) {
                    return readExtendedLines(keyIndex, booking);
                }
            }
        }
        return 0;
    }

    /** Writes the draft with its lines that have {@code keyIndex} to a head that has no extensions. */
    void write(Image image, int pool, int share, long segmentKey, int keyIndex, BookingDraft booking) {
        int sellerNumber = booking.storeSeller(image);
        boolean isAttributed = sellerNumber != NameTable.NO_NAME || booking.saleSeconds != 0;
        long body = isAttributed ? AttributedShare.packBody(booking, sellerNumber) : AttributedShare.NO_BODY;
        long details = booking.detailsId;
        if (body != AttributedShare.NO_BODY) {
            details = AttributedShare.packState(booking);
        } else if (!isAttributed && isCompact(booking)) {
            body = packCompactBody(booking);
            details |= (long) booking.detailsLength << COMPACT_ID_BITS;
        } else {
            int wordCount = packSale(packWords(segmentKey, keyIndex, booking), sellerNumber, booking);
            int extension = SlotPool.writeExtensions(image, pool, words, wordCount);
            body = (long) extension << Integer.SIZE | (long) booking.version << 1 | EXTENDED_FLAG;
        }
        image.putLong(share + SlotPool.BODY_OFFSET, body);
        image.putLong(
                share + SlotPool.STATE_OFFSET,
                booking.isHeld()
                        ? (long) HELD << SlotPool.KIND_SHIFT
                                | (long) booking.retentionSeconds << EXPIRY_BITS
                                | booking.expiryTime
                        : (long) PURCHASED << SlotPool.KIND_SHIFT | details);
    }

    private static boolean isCompact(BookingDraft booking) {
        return booking.referenceKeyCount == 1
                && booking.lineMask == 1
                && booking.getLine(0).terms == 0
                && booking.version >>> COMPACT_VERSION_BITS == 0
                && booking.detailsId >>> COMPACT_ID_BITS == 0
                && booking.detailsLength >>> COMPACT_LENGTH_BITS == 0
                && booking.getLine(0).seatCount <= MAX_COMPACT_SEATS
                && Integer.bitCount(booking.getLine(0).getCoachMask()) == 1;
    }

    private static long packCompactBody(BookingDraft booking) {
        Line line = booking.getLine(0);
        long body = (long) booking.version << 1
                | (long) line.fromStop << FROM_STOP_SHIFT
                | (long) line.toStop << TO_STOP_SHIFT
                | (line.seatCount - 1L) << SEAT_COUNT_SHIFT
                | (long) Line.getCoachIndex(line.seats[0]) << COACH_SHIFT;
        for (int index = 0; index < line.seatCount; index++) {
            body |= (long) Line.getSeatIndex(line.seats[index]) << (Integer.SIZE + index * Byte.SIZE);
        }
        return body;
    }

    private static int readCompactLine(long body, int keyIndex, BookingDraft booking) {
        Line line = booking.getLine(0);
        int coachIndex = (int) body >>> COACH_SHIFT;
        line.keyIndex = keyIndex;
        line.fromStop = (int) getBits(body, FROM_STOP_SHIFT, STOP_BITS);
        line.toStop = (int) getBits(body, TO_STOP_SHIFT, STOP_BITS);
        line.terms = 0;
        line.seatCount = 1 + (int) getBits(body, SEAT_COUNT_SHIFT, 2);
        for (int index = 0; index < MAX_COMPACT_SEATS; index++) {
            line.seats[index] =
                    Line.packSeat(coachIndex, (int) getBits(body, Integer.SIZE + index * Byte.SIZE, Byte.SIZE));
        }
        booking.lineMask = 1;
        booking.addShare(keyIndex);
        return 1 << coachIndex;
    }

    private int packWords(long segmentKey, int keyIndex, BookingDraft booking) {
        int lineMask = booking.getLineMask(keyIndex);
        words[0] = booking.referenceKeyCount - 1
                | Integer.bitCount(lineMask) << LINE_COUNT_SHIFT
                | booking.detailsLength << LENGTH_SHIFT;
        int wordCount = 1;
        for (int index = 0; index < booking.referenceKeyCount; index++) {
            if (booking.referenceSegmentKeys[index] != segmentKey) {
                wordCount = booking.packReferenceKey(index, words, wordCount);
            }
        }
        for (int remaining = lineMask; remaining != 0; remaining &= remaining - 1) {
            Line line = booking.getFirstLine(remaining);
            words[wordCount++] = Integer.numberOfTrailingZeros(remaining)
                    | (line.terms == 0 ? 0 : TERMS_FLAG)
                    | line.fromStop << 8
                    | line.toStop << 16
                    | line.seatCount << 24;
            for (int index = 0; index < line.seatCount; index += 2) {
                words[wordCount++] =
                        line.seats[index] | (index + 1 < line.seatCount ? line.seats[index + 1] << Character.SIZE : 0);
            }
            if (line.terms != 0) {
                words[wordCount++] = line.terms;
            }
        }
        return wordCount;
    }

    /** Appends to the first {@code wordCount} words, and returns their new count. */
    private int packSale(int wordCount, int sellerNumber, BookingDraft booking) {
        int newCount = wordCount;
        words[0] |= Math.min(sellerNumber, SELLER_ESCAPE) << SELLER_SHIFT;
        if (sellerNumber >= SELLER_ESCAPE) {
            words[newCount++] = sellerNumber;
        }
        if (booking.saleSeconds != 0) {
            words[0] |= SALE_TIME_FLAG;
            words[newCount++] = (int) booking.saleSeconds;
        }
        return newCount;
    }

    /** Follows {@link #readExtendedLines}. */
    private void readSale(Image image, BookingDraft booking) {
        int wordIndex = linesEndIndex;
        int sellerNumber = words[0] >>> SELLER_SHIFT & SELLER_ESCAPE;
        booking.loadSeller(image, sellerNumber == SELLER_ESCAPE ? words[wordIndex++] : sellerNumber);
        booking.saleSeconds = (words[0] & SALE_TIME_FLAG) == 0 ? 0 : Integer.toUnsignedLong(words[wordIndex]);
    }

    private int readExtendedLines(int keyIndex, BookingDraft booking) {
        int coachMask = 0;
        int wordIndex = 1 + 3 * getOtherKeyCount();
        for (long left = getBits(words[0], LINE_COUNT_SHIFT, LENGTH_SHIFT - LINE_COUNT_SHIFT); left > 0; left--) {
            int lineWord = words[wordIndex++];
            int lineNumber = lineWord & (TERMS_FLAG - 1);
            Line line = booking.getLine(lineNumber);
            line.keyIndex = keyIndex;
            line.fromStop = lineWord >>> 8 & 0xFF;
            line.toStop = lineWord >>> 16 & 0xFF;
            line.seatCount = lineWord >>> 24;
            for (int index = 0; index < line.seatCount; index += 2, wordIndex++) {
                line.seats[index] = (char) words[wordIndex];
                line.seats[index + 1] = (char) (words[wordIndex] >>> Character.SIZE);
            }
            line.terms = (lineWord & TERMS_FLAG) == 0 ? 0 : words[wordIndex++];
            booking.lineMask |= 1 << lineNumber;
            coachMask |= line.getCoachMask();
        }
        linesEndIndex = wordIndex;
        booking.addShare(keyIndex);
        return coachMask;
    }

    private int getOtherKeyCount() {
        return (int) getBits(words[0], 0, LINE_COUNT_SHIFT);
    }

    private long getOtherKey(int index) {
        return BookingDraft.unpackSegmentKey(words, 1 + 3 * index);
    }

    private static boolean isExtended(long body) {
        return (body & EXTENDED_FLAG) != 0 && !AttributedShare.isAttributed(body);
    }

    private static long getBody(Image image, int share) {
        return image.getLong(share + SlotPool.BODY_OFFSET);
    }

    private static long getState(Image image, int share) {
        return image.getLong(share + SlotPool.STATE_OFFSET);
    }

    static long getBits(long word, int shift, int bitCount) {
        return (word >>> shift) & ((1L << bitCount) - 1);
    }
}
