package io.cinnabar.inventory.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.Prefetcher;
import io.cinnabar.engine.partition.KeyedHash;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.Limits;

/**
 * The booking ids that a departure has used. Entries are appended to a {@link PageList}, as
 * {@link RingCounts} describes. An entry is a u64: a 61-bit fingerprint, above 3 bits that count the booking's other
 * departures.
 *
 * <p>From {@link FormatVersion#V4}, purchases have a second ring, so that abandoned holds cannot overwrite them. A
 * ring is an offset, from which its fields are as far as the first ring's are from the {@link RootLayout root}.
 *
 * <p>From {@link FormatVersion#V5}, a first ring that an earlier version began is not overwritten, because it may have
 * purchases. When it is full it becomes a third, frozen ring, and holds start a new one.
 *
 * <p>From {@link FormatVersion#V7}, a timed id is in {@link TimedUsedIds} instead, unless a retirement or an eviction adds it.
 *
 * <p>From {@link FormatVersion#V8}, the lowest bit of a fingerprint may be inverted: see {@link #NOT_DERIVED_FLAG}.
 */
final class UsedIds {
    static final int NOT_FOUND = -1;

    /**
     * In the attributes of a new entry, beside the count of other departures: the entry is no evidence that a request with a
     * derived id was applied. Either a caller chose the id, or the request has one of the {@link RequestRecords}.
     */
    static final int NOT_DERIVED_FLAG = Limits.MAX_DEPARTURES_PER_BOOKING;

    /** In the block of the {@link ForwardTable}. */
    private static final int PURCHASE_RING_OFFSET = 12;

    private static final int FROZEN_RING_OFFSET = 16;

    /** In the stored count of a first ring that has never had a purchase. */
    private static final int HOLDS_ONLY_FLAG = 1 << 30;

    private static final int CAPACITY = Limits.MAX_USED_IDS;
    private static final int ENTRIES_PER_PAGE = PageList.PAGE_BYTES / Long.BYTES;
    private static final long COUNT_MASK = Limits.MAX_DEPARTURES_PER_BOOKING - 1;
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final StoredDeparture departure;
    private final HistoryIndex historyIndex;
    private final TimedUsedIds timedIds;

    UsedIds(StoredDeparture departure, HistoryIndex historyIndex) {
        this.departure = departure;
        this.historyIndex = historyIndex;
        timedIds = new TimedUsedIds(departure, historyIndex);
    }

    /** It needs no secret: a client that knows an id well enough to compute a collision can send that id itself. */
    static long computeFingerprint(long idHigh, long idLow) {
        return HASHER.hashLongLongToLong(idHigh, idLow) & ~COUNT_MASK;
    }

    /** Loads the line that the next purchase writes. {@code block} is that of the {@link ForwardTable}, and is loaded. */
    static void prefetchPurchaseEnd(Image image, int block, Prefetcher prefetcher) {
        if (block != Image.NULL) {
            image.prefetchForWrite(
                    image.getInt(block + PURCHASE_RING_OFFSET + RootLayout.NEXT_USED_ID_OFFSET), prefetcher);
        }
    }

    static long hashEntry(long entry) {
        return KeyedHash.permuteKey(entry & ~(COUNT_MASK | NOT_DERIVED_FLAG));
    }

    /** Includes the {@link RequestRecords} and {@link TimedUsedIds}, as {@link #clear} and {@link #addAllTo} do. */
    int getCount() {
        return getRingCount(departure.root)
                + getPurchaseCount()
                + getFrozenCount()
                + departure.requests.getCount()
                + timedIds.getCount();
    }

    int countOpaqueRecords() {
        return getCount() - timedIds.getCount();
    }

    long measureOpaqueBytes() {
        return (long) (getRingCount(departure.root) + getPurchaseCount() + getFrozenCount()) * Long.BYTES
                + (long) departure.requests.getCount() * RequestRecords.RECORD_BYTES;
    }

    /** Returns the highest number of other departures in an entry for the id, or {@link #NOT_FOUND}. */
    int findOtherKeyCount(long idHigh, long idLow) {
        return findOtherKeyCount(idHigh, idLow, departure.rules.engine().hasIdOrigins());
    }

    /** Returns whether the id has an entry without {@link #NOT_DERIVED_FLAG}. */
    boolean containsUnflagged(long idHigh, long idLow) {
        return findOtherKeyCount(idHigh, idLow, /* includesFlagged= */ false) != NOT_FOUND;
    }

    private int findOtherKeyCount(long idHigh, long idLow, boolean includesFlagged) {
        if (getStoredCount(departure.root) == 0 && getPurchaseCount() == 0 && timedIds.getCount() == 0) {
            return NOT_FOUND;
        }
        long fingerprint = computeFingerprint(idHigh, idLow);
        HashIndex index = historyIndex.open();
        long comparedBits = ~(includesFlagged ? COUNT_MASK | NOT_DERIVED_FLAG : COUNT_MASK);
        int otherKeyCount = NOT_FOUND;
        // Ignoring the entry of an expired id keeps the result independent of when its chunk is freed.
        int ignoredFlags = HistoryIndex.FORWARD_FLAG
                | HistoryIndex.REQUEST_FLAG
                | (TimedIds.isExpired(idHigh, departure.logTime) ? HistoryIndex.TIMED_FLAG : 0);
        // The maximum does not depend on the order of the index, which differs between replicas.
        for (int value = index.findFirst(hashEntry(fingerprint)); value != HashIndex.END; value = index.findNext()) {
            if ((value & ignoredFlags) == 0) {
                long entry = departure.image.getLong(value & ~HistoryIndex.TIMED_FLAG);
                if (((entry ^ fingerprint) & comparedBits) == 0) {
                    otherKeyCount = Math.max(otherKeyCount, (int) (entry & COUNT_MASK));
                }
            }
        }
        return otherKeyCount;
    }

    /** Adds the id of a hold. */
    void add(long idHigh, long idLow, int attributes) {
        if (departure.rules.freezesMixedRing() && getFlags(departure.root) == 0) {
            separateHolds();
        }
        addToRing(departure.root, idHigh, idLow, attributes);
    }

    /** Adds the id of a purchased booking that the departure no longer has. */
    void addPurchase(long idHigh, long idLow, int attributes) {
        if (departure.rules.hasPurchaseRing()) {
            departure.forwards.createBlock();
            addToRing(getPurchaseRing(), idHigh, idLow, attributes);
        } else if (getStoredCount(departure.root) >= CAPACITY / 2 || findOtherKeyCount(idHigh, idLow) < attributes) {
            add(idHigh, idLow, attributes);
        }
    }

    /** Adds a timed id that has not expired. */
    void addTimed(long idHigh, long idLow, int otherKeyCount) {
        timedIds.addEntry(computeFingerprint(idHigh, idLow) | otherKeyCount, idHigh);
    }

    /** Frees the entries of expired timed ids. */
    void sweep() {
        if (timedIds.getCount() > 0) {
            timedIds.freeExpiredChunks(departure.logTime);
            historyIndex.dropIfOversized();
        }
    }

    void clear() {
        timedIds.freeExpiredChunks(Long.MAX_VALUE);
        clearRing(departure.root);
        if (getPurchaseCount() > 0) {
            clearRing(getPurchaseRing());
        }
        if (getFrozenCount() > 0) {
            clearRing(getFrozenRing());
        }
        departure.requests.clear();
        historyIndex.drop();
    }

    void addAllTo(HashIndex.Builder index) {
        indexRing(departure.root, index);
        if (getPurchaseCount() > 0) {
            indexRing(getPurchaseRing(), index);
        }
        if (getFrozenCount() > 0) {
            indexRing(getFrozenRing(), index);
        }
        departure.requests.addAllTo(index);
        timedIds.addAllTo(index);
    }

    /** Freezes the first ring if it is full, and flags it if it is then empty. No entry moves, so the index stays valid. */
    private void separateHolds() {
        Image image = departure.image;
        int ring = departure.root;
        if (getStoredCount(ring) >= CAPACITY) {
            departure.forwards.createBlock();
            int pagesField = ring + RootLayout.USED_ID_PAGES_OFFSET;
            image.putInt(getFrozenRing() + RootLayout.USED_ID_PAGES_OFFSET, image.getInt(pagesField));
            image.putInt(pagesField, Image.NULL);
            setCountField(getFrozenRing(), CAPACITY);
        } else if (getStoredCount(ring) > 0) {
            return;
        }
        setCountField(ring, HOLDS_ONLY_FLAG);
    }

    private void addToRing(int ring, long idHigh, long idLow, int attributes) {
        Image image = departure.image;
        int storedCount = getStoredCount(ring);
        int pagesField = ring + RootLayout.USED_ID_PAGES_OFFSET;
        int offset = image.getInt(ring + RootLayout.NEXT_USED_ID_OFFSET);
        int position = RingCounts.getNextPosition(storedCount, departure.rules);
        boolean overwrites = position < RingCounts.getEntryCount(storedCount);
        if (position % ENTRIES_PER_PAGE == 0) {
            offset = overwrites
                    ? PageList.getPage(image, pagesField, position / ENTRIES_PER_PAGE)
                    : PageList.addPage(image, pagesField);
        }
        if (overwrites) {
            historyIndex.remove(hashEntry(image.getLong(offset)), offset);
        }
        long entry = computeFingerprint(idHigh, idLow) ^ attributes;
        image.putLong(offset, entry);
        image.putInt(ring + RootLayout.NEXT_USED_ID_OFFSET, offset + Long.BYTES);
        setCountField(ring, getFlags(ring) | RingCounts.increment(storedCount, departure.rules));
        historyIndex.add(hashEntry(entry), offset);
    }

    private void clearRing(int ring) {
        PageList.clear(departure.image, ring + RootLayout.USED_ID_PAGES_OFFSET);
        setCountField(ring, 0);
    }

    private void indexRing(int ring, HashIndex.Builder index) {
        Image image = departure.image;
        int count = getRingCount(ring);
        for (int first = 0; first < count; first += ENTRIES_PER_PAGE) {
            int page = PageList.getPage(image, ring + RootLayout.USED_ID_PAGES_OFFSET, first / ENTRIES_PER_PAGE);
            int end = page + Math.min(count - first, ENTRIES_PER_PAGE) * Long.BYTES;
            image.loadBlock(page, PageList.PAGE_BYTES);
            for (int offset = page; offset < end; offset += Long.BYTES) {
                index.add(hashEntry(image.getLong(offset)), offset);
            }
        }
    }

    private int getPurchaseRing() {
        return departure.forwards.getBlock() + PURCHASE_RING_OFFSET;
    }

    private int getPurchaseCount() {
        return departure.forwards.isEmpty() ? 0 : getRingCount(getPurchaseRing());
    }

    private int getFrozenRing() {
        return departure.forwards.getBlock() + FROZEN_RING_OFFSET;
    }

    private int getFrozenCount() {
        return departure.forwards.isEmpty() ? 0 : getRingCount(getFrozenRing());
    }

    private int getRingCount(int ring) {
        return RingCounts.getEntryCount(getStoredCount(ring));
    }

    private int getStoredCount(int ring) {
        return departure.image.getInt(ring + RootLayout.USED_ID_COUNT_OFFSET) & ~HOLDS_ONLY_FLAG;
    }

    private int getFlags(int ring) {
        return departure.image.getInt(ring + RootLayout.USED_ID_COUNT_OFFSET) & HOLDS_ONLY_FLAG;
    }

    private void setCountField(int ring, int field) {
        departure.image.putInt(ring + RootLayout.USED_ID_COUNT_OFFSET, field);
    }
}
