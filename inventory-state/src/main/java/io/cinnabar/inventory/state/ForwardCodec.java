package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;

/**
 * The encoding of a forward, as a record of a {@link SlotPool}. A retirement replaces a share by a forward and a used id,
 * so its forward is packed where possible: it omits the departure's own key, which is first in the reference, and has
 * a coach index for each mask. That makes it at least one slot smaller than the share.
 *
 * <pre>
 * state       42 bits of discard time; if INLINE, 2 x 5 of coach index and 10 of version
 * body        32 bits of version, 32 of the first extension; if INLINE, the other departure's segment key
 * extensions  4 bits of key count and, if by a command, 27 of the seller's name number; per departure: the low and high half of its segment key, its coach mask
 *   packed    3 bits of key count modulo 8, 5 for each of the first five coach indexes, and a set sign; per other
 *             departure: the halves of its key; with over five departures, the other coach indexes
 * </pre>
 */
final class ForwardCodec {
    // The kinds. INLINE is a retirement's forward with two departures and no extension.
    private static final int BY_COMMAND = 1;
    private static final int BY_RETIREMENT = 2;
    private static final int INLINE = 3;

    private static final int EXTENSION_OFFSET = SlotPool.BODY_OFFSET + Integer.BYTES;
    private static final int TIME_BITS = 42;
    private static final int COACH_BITS = 5;
    private static final int VERSION_SHIFT = TIME_BITS + 2 * COACH_BITS;
    private static final int COUNT_BITS = 3;
    private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;

    /** The coach indexes in the first word. Before the fifth format version, also the most departures that are packed. */
    private static final int FIRST_WORD_KEY_COUNT = 5;

    private static final int FIRST_WORD_COACH_BITS = FIRST_WORD_KEY_COUNT * COACH_BITS;
    private static final int FIRST_WORD_COACH_MASK = (1 << FIRST_WORD_COACH_BITS) - 1;
    private static final int SELLER_SHIFT = 4;
    private static final int NOT_PACKABLE = -1;
    private static final int MAX_WORD_COUNT = 28;

    private final StoredDeparture departure;
    private final int[] words = new int[MAX_WORD_COUNT];

    ForwardCodec(StoredDeparture departure) {
        this.departure = departure;
    }

    boolean isByRetirement(int forward) {
        return SlotPool.getKind(departure.image, forward) != BY_COMMAND;
    }

    long getDiscardTime(int forward) {
        return getState(forward) & ((1L << (isInline(forward) ? TIME_BITS : SlotPool.KIND_SHIFT)) - 1);
    }

    /** Returns the first extension, or {@link Image#NULL}. */
    int getExtension(int forward) {
        return isInline(forward) ? Image.NULL : departure.image.getInt(forward + EXTENSION_OFFSET);
    }

    /** Replaces the draft's version, reference and seller by those of {@code forward}. A retirement stores no seller. */
    void read(int forward, BookingDraft booking) {
        Image image = departure.image;
        booking.referenceKeyCount = 0;
        booking.clearSeller();
        if (isInline(forward)) {
            long fields = getState(forward) & ((1L << SlotPool.KIND_SHIFT) - 1);
            int coaches = (int) (fields >>> TIME_BITS);
            booking.version = (int) (fields >>> VERSION_SHIFT);
            booking.addReferenceKey(departure.key, unpackCoachMask(coaches, 0));
            booking.addReferenceKey(image.getLong(forward + SlotPool.BODY_OFFSET), unpackCoachMask(coaches, 1));
            return;
        }
        SlotPool.readExtensions(image, getExtension(forward), words);
        booking.version = image.getInt(forward + SlotPool.BODY_OFFSET);
        if (words[0] < 0) {
            int keyCount = ((words[0] - 1) & COUNT_MASK) + 1;
            long coaches = Integer.toUnsignedLong(words[0]) >>> COUNT_BITS & FIRST_WORD_COACH_MASK;
            if (keyCount > FIRST_WORD_KEY_COUNT) {
                coaches |= (long) words[2 * keyCount - 1] << FIRST_WORD_COACH_BITS;
            }
            for (int index = 0; index < keyCount; index++) {
                booking.addReferenceKey(
                        index == 0 ? departure.key : BookingDraft.unpackSegmentKey(words, 2 * index - 1),
                        unpackCoachMask(coaches, index));
            }
            return;
        }
        booking.loadSeller(image, words[0] >>> SELLER_SHIFT);
        for (int index = 0; index < (words[0] & ((1 << SELLER_SHIFT) - 1)); index++) {
            booking.addReferenceKey(BookingDraft.unpackSegmentKey(words, 1 + 3 * index), words[3 + 3 * index]);
        }
    }

    /** Stores the draft's id, version and reference in {@code pool}, and returns the forward. */
    int write(int pool, BookingDraft booking, boolean isByCommand, long discardTime) {
        Image image = departure.image;
        long coaches = isByCommand || !departure.rules.packsForwards() ? NOT_PACKABLE : packCoaches(booking);
        int forward = SlotPool.allocateHead(image, pool, booking.idHigh, booking.idLow);
        long state;
        if (coaches != NOT_PACKABLE
                && booking.referenceKeyCount == 2
                && booking.version >>> (SlotPool.KIND_SHIFT - VERSION_SHIFT) == 0
                && discardTime >>> TIME_BITS == 0) {
            image.putLong(forward + SlotPool.BODY_OFFSET, booking.referenceSegmentKeys[1]);
            state = (long) INLINE << SlotPool.KIND_SHIFT
                    | (long) booking.version << VERSION_SHIFT
                    | coaches << TIME_BITS;
        } else {
            int wordCount = coaches == NOT_PACKABLE ? fillWords(booking) : fillPackedWords(booking, coaches);
            if (isByCommand) {
                words[0] |= booking.storeSeller(image) << SELLER_SHIFT;
            }
            image.putInt(forward + SlotPool.BODY_OFFSET, booking.version);
            image.putInt(forward + EXTENSION_OFFSET, SlotPool.writeExtensions(image, pool, words, wordCount));
            state = (long) (isByCommand ? BY_COMMAND : BY_RETIREMENT) << SlotPool.KIND_SHIFT;
        }
        image.putLong(forward + SlotPool.STATE_OFFSET, state | discardTime);
        return forward;
    }

    private int fillWords(BookingDraft booking) {
        words[0] = booking.referenceKeyCount;
        int wordCount = 1;
        for (int index = 0; index < booking.referenceKeyCount; index++) {
            wordCount = booking.packReferenceKey(index, words, wordCount);
        }
        return wordCount;
    }

    private int fillPackedWords(BookingDraft booking, long coaches) {
        words[0] = Integer.MIN_VALUE
                | ((int) coaches & FIRST_WORD_COACH_MASK) << COUNT_BITS
                | (booking.referenceKeyCount & COUNT_MASK);
        int wordCount = 1;
        for (int index = 1; index < booking.referenceKeyCount; index++) {
            // The next key overwrites the mask.
            wordCount = booking.packReferenceKey(index, words, wordCount) - 1;
        }
        if (booking.referenceKeyCount > FIRST_WORD_KEY_COUNT) {
            words[wordCount++] = (int) (coaches >>> FIRST_WORD_COACH_BITS);
        }
        return wordCount;
    }

    /** Returns the coach index of each departure, or {@link #NOT_PACKABLE}. */
    private long packCoaches(BookingDraft booking) {
        if ((booking.referenceKeyCount > FIRST_WORD_KEY_COUNT && !departure.rules.packsLongForwards())
                || booking.referenceSegmentKeys[0] != departure.key) {
            return NOT_PACKABLE;
        }
        long coaches = 0;
        for (int index = 0; index < booking.referenceKeyCount; index++) {
            int mask = booking.referenceCoachMasks[index];
            if (Integer.bitCount(mask) != 1) {
                return NOT_PACKABLE;
            }
            coaches |= (long) Integer.numberOfTrailingZeros(mask) << (COACH_BITS * index);
        }
        return coaches;
    }

    private static int unpackCoachMask(long coaches, int index) {
        return 1 << ((int) (coaches >>> (COACH_BITS * index)) & ((1 << COACH_BITS) - 1));
    }

    private boolean isInline(int forward) {
        return SlotPool.getKind(departure.image, forward) == INLINE;
    }

    private long getState(int forward) {
        return departure.image.getLong(forward + SlotPool.STATE_OFFSET);
    }
}
