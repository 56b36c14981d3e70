package io.cinnabar.inventory.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.KeyedHash;
import io.cinnabar.protocol.inventory.Limits;

/**
 * The booking ids that a departure has used. Entries are appended to a {@link PageList}, and overwrite the oldest at
 * {@link Limits#MAX_USED_IDS}. An entry is a u64: a 61-bit fingerprint, above 3 bits that count the booking's other
 * departures. Once the ring is full, the stored count is the limit plus the position of the oldest entry.
 */
final class UsedIds {
    static final int NOT_FOUND = -1;

    private static final int CAPACITY = Limits.MAX_USED_IDS;
    private static final int ENTRIES_PER_PAGE = PageList.PAGE_BYTES / Long.BYTES;
    private static final long COUNT_MASK = Limits.MAX_DEPARTURES_PER_BOOKING - 1;
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final StoredDeparture departure;
    private final HistoryIndex historyIndex;

    UsedIds(StoredDeparture departure, HistoryIndex historyIndex) {
        this.departure = departure;
        this.historyIndex = historyIndex;
    }

    /** It needs no secret: a client that knows an id well enough to compute a collision can send that id itself. */
    static long computeFingerprint(long idHigh, long idLow) {
        return HASHER.hashLongLongToLong(idHigh, idLow) & ~COUNT_MASK;
    }

    static long hashEntry(long entry) {
        return KeyedHash.permuteKey(entry & ~COUNT_MASK);
    }

    int getCount() {
        return Math.min(getStoredCount(), CAPACITY);
    }

    /** Returns the highest number of other departures in an entry for the id, or {@link #NOT_FOUND}. */
    int findOtherKeyCount(long idHigh, long idLow) {
        if (getStoredCount() == 0) {
            return NOT_FOUND;
        }
        long fingerprint = computeFingerprint(idHigh, idLow);
        HashIndex index = historyIndex.open();
        int otherKeyCount = NOT_FOUND;
        // The maximum does not depend on the order of the index, which differs between replicas.
        for (int value = index.findFirst(hashEntry(fingerprint)); value != HashIndex.END; value = index.findNext()) {
            if ((value & HistoryIndex.FORWARD_FLAG) == 0) {
                long entry = departure.image.getLong(value);
                if ((entry & ~COUNT_MASK) == fingerprint) {
                    otherKeyCount = Math.max(otherKeyCount, (int) (entry & COUNT_MASK));
                }
            }
        }
        return otherKeyCount;
    }

    void add(long idHigh, long idLow, int otherKeyCount) {
        Image image = departure.image;
        int storedCount = getStoredCount();
        int offset = image.getInt(departure.root + RootLayout.NEXT_USED_ID_OFFSET);
        if (storedCount % ENTRIES_PER_PAGE == 0) {
            offset = storedCount < CAPACITY
                    ? PageList.addPage(image, getPagesField())
                    : PageList.getPage(image, getPagesField(), (storedCount - CAPACITY) / ENTRIES_PER_PAGE);
        }
        if (storedCount >= CAPACITY) {
            historyIndex.remove(hashEntry(image.getLong(offset)), offset);
        }
        long entry = computeFingerprint(idHigh, idLow) | otherKeyCount;
        image.putLong(offset, entry);
        image.putInt(departure.root + RootLayout.NEXT_USED_ID_OFFSET, offset + Long.BYTES);
        setStoredCount(storedCount + 1 == 2 * CAPACITY ? CAPACITY : storedCount + 1);
        historyIndex.add(hashEntry(entry), offset);
    }

    /** Adds an id that may have an entry already, which suffices while it is far from being overwritten. */
    void renew(long idHigh, long idLow, int otherKeyCount) {
        if (getStoredCount() >= CAPACITY / 2 || findOtherKeyCount(idHigh, idLow) < otherKeyCount) {
            add(idHigh, idLow, otherKeyCount);
        }
    }

    void clear() {
        PageList.clear(departure.image, getPagesField());
        setStoredCount(0);
        historyIndex.drop();
    }

    void addAllTo(HashIndex.Builder index) {
        Image image = departure.image;
        int count = getCount();
        for (int first = 0; first < count; first += ENTRIES_PER_PAGE) {
            int page = PageList.getPage(image, getPagesField(), first / ENTRIES_PER_PAGE);
            int end = page + Math.min(count - first, ENTRIES_PER_PAGE) * Long.BYTES;
            image.loadBlock(page, PageList.PAGE_BYTES);
            for (int offset = page; offset < end; offset += Long.BYTES) {
                index.add(hashEntry(image.getLong(offset)), offset);
            }
        }
    }

    private int getStoredCount() {
        return departure.image.getInt(departure.root + RootLayout.USED_ID_COUNT_OFFSET);
    }

    private void setStoredCount(int storedCount) {
        departure.image.putInt(departure.root + RootLayout.USED_ID_COUNT_OFFSET, storedCount);
    }

    private int getPagesField() {
        return departure.root + RootLayout.USED_ID_PAGES_OFFSET;
    }
}
