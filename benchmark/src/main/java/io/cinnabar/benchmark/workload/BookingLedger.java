package io.cinnabar.benchmark.workload;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.agrona.collections.IntArrayList;

/**
 * The bookings of one {@link Seller}, in primitive arrays that the garbage collector need not trace.
 *
 * <p>A slot is five words: a header (state, party size, line count, whether it began as a hold, generation, expiry of its id), three departure indexes, and three
 * {@linkplain PackedLine lines}. Only the seller's thread writes. Headers are published with release semantics, so
 * another thread has read a consistent slot if the header is the same before and after.
 */
final class BookingLedger {
    private static final int DEPARTURE_BITS = 21;

    static final int MAX_DEPARTURE_COUNT = 1 << DEPARTURE_BITS;

    private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int SLOT_WORD_COUNT = 2 + WorkloadSettings.MAX_LINE_COUNT;
    private static final int CHUNK_BITS = 16;
    private static final int MAX_CHUNK_COUNT = 4096;
    private static final int STATE_MASK = 3;
    private static final int PARTY_SIZE_SHIFT = 2;
    private static final int PARTY_SIZE_MASK = 7;
    private static final int LINE_COUNT_SHIFT = 5;
    private static final int LINE_COUNT_MASK = 3;
    private static final int HOLD_FLAG = 1 << 7;
    private static final int GENERATION_SHIFT = 8;
    private static final int EXPIRY_SHIFT = 32;

    private final long[][] chunks = new long[MAX_CHUNK_COUNT][];
    private final IntArrayList freeSlots = new IntArrayList();
    private volatile int slotCount;

    /** What the generator knows about a booking. */
    enum State {
        FREE,
        /** Being held, held, or being purchased. */
        PENDING,
        /** Its purchase was acknowledged, and no cancellation can have been applied. */
        PURCHASED,
        /** A cancellation is in flight, or a purchase or cancellation has an unknown outcome. */
        UNCERTAIN;

        private static final State[] VALUES = values();
    }

    static State getState(long header) {
        return State.VALUES[(int) header & STATE_MASK];
    }

    static int getPartySize(long header) {
        return ((int) header >>> PARTY_SIZE_SHIFT) & PARTY_SIZE_MASK;
    }

    static int getLineCount(long header) {
        return ((int) header >>> LINE_COUNT_SHIFT) & LINE_COUNT_MASK;
    }

    /** Returns how often the slot has been freed, which makes the id of each booking in it unique. */
    static int getGeneration(long header) {
        return (int) header >>> GENERATION_SHIFT;
    }

    /** Returns when the booking's id expires, or 0 if it is opaque. */
    static long getIdExpirySeconds(long header) {
        return header >>> EXPIRY_SHIFT;
    }

    static int getPurchasedVersion(long header) {
        return (header & HOLD_FLAG) != 0 ? 2 : 1;
    }

    int allocateSlot(int partySize, int lineCount, boolean isHold, long idExpirySeconds) {
        int slot = freeSlots.isEmpty() ? appendSlot() : freeSlots.removeAt(freeSlots.size() - 1);
        int shape = (partySize << PARTY_SIZE_SHIFT) | (lineCount << LINE_COUNT_SHIFT) | (isHold ? HOLD_FLAG : 0);
        setHeader(slot, getHeader(slot) | (idExpirySeconds << EXPIRY_SHIFT) | shape | State.PENDING.ordinal());
        VarHandle.storeStoreFence(); // The header changes before the other words do.
        getChunk(slot)[getOffset(slot) + 1] = 0;
        return slot;
    }

    void freeSlot(int slot) {
        setHeader(slot, Integer.toUnsignedLong((getGeneration(getHeader(slot)) + 1) << GENERATION_SHIFT));
        freeSlots.addInt(slot);
    }

    int getSlotCount() {
        return slotCount;
    }

    long getHeader(int slot) {
        return (long) WORD.getAcquire(getChunk(slot), getOffset(slot));
    }

    void setState(int slot, State state) {
        setHeader(slot, (getHeader(slot) & ~STATE_MASK) | state.ordinal());
    }

    /** Returns the departure of a line; that of line 0 is the booking's home. */
    int getDeparture(int slot, int lineIndex) {
        long departures = (long) WORD.getAcquire(getChunk(slot), getOffset(slot) + 1);
        return (int) (departures >>> (lineIndex * DEPARTURE_BITS)) & (MAX_DEPARTURE_COUNT - 1);
    }

    /** Sets a line's departure, once after {@link #allocateSlot}. */
    void setDeparture(int slot, int lineIndex, int departure) {
        getChunk(slot)[getOffset(slot) + 1] |= (long) departure << (lineIndex * DEPARTURE_BITS);
    }

    long getLine(int slot, int lineIndex) {
        return getChunk(slot)[getOffset(slot) + 2 + lineIndex];
    }

    void setLine(int slot, int lineIndex, long line) {
        getChunk(slot)[getOffset(slot) + 2 + lineIndex] = line;
    }

    private int appendSlot() {
        int slot = slotCount;
        if (getOffset(slot) == 0) {
            chunks[slot >>> CHUNK_BITS] = new long[SLOT_WORD_COUNT << CHUNK_BITS];
        }
        slotCount = slot + 1;
        return slot;
    }

    private void setHeader(int slot, long header) {
        WORD.setRelease(getChunk(slot), getOffset(slot), header);
    }

    private long[] getChunk(int slot) {
        return chunks[slot >>> CHUNK_BITS];
    }

    private static int getOffset(int slot) {
        return (slot & ((1 << CHUNK_BITS) - 1)) * SLOT_WORD_COUNT;
    }
}
