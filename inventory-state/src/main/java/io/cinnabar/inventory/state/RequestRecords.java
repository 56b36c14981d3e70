package io.cinnabar.inventory.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinnabar.engine.deduplication.IdOrigin;
import io.cinnabar.engine.image.Image;
import io.cinnabar.protocol.CommandFingerprints;

/**
 * The accepted requests with a caller's key that declared a departure. Records are appended to a {@link PageList}, as
 * {@link RingCounts} describes. From format version 8 a rejected request can have one too. The ring is counted, indexed and discarded with the {@link UsedIds}.
 *
 * <pre>
 * 0  u64  a 61-bit hash of the request id, above the 2 bits of its {@link IdOrigin} and a flag for a sale
 * 8  u64  the request's fingerprint
 * </pre>
 */
final class RequestRecords {
    // In the block of the ForwardTable.
    private static final int COUNT_OFFSET = 32;
    private static final int PAGES_OFFSET = 36;

    static final int RECORD_BYTES = 16;
    private static final int FINGERPRINT_OFFSET = 8;
    private static final int RECORDS_PER_PAGE = PageList.PAGE_BYTES / RECORD_BYTES;
    private static final long FLAGS_MASK = 7;

    /** The request created a booking whose id is the request id. */
    private static final long SALE_FLAG = 1;

    private static final int ORIGIN_SHIFT = 1;

    /** The seed separates a request id from an equal booking id, which has an entry in the same index. */
    private static final Hasher64 HASHER = Hashing.komihash5_0(1);

    private final StoredDeparture departure;
    private final HistoryIndex historyIndex;

    RequestRecords(StoredDeparture departure, HistoryIndex historyIndex) {
        this.departure = departure;
        this.historyIndex = historyIndex;
    }

    int getCount() {
        return RingCounts.getEntryCount(getStoredCount());
    }

    KeyUse findUse(long idHigh, long idLow, IdOrigin origin, long fingerprint) {
        if (getStoredCount() == 0) {
            return KeyUse.NONE;
        }
        long idHash = hashId(idHigh, idLow);
        HashIndex index = historyIndex.open();
        KeyUse use = KeyUse.NONE;
        for (int value = index.findFirst(UsedIds.hashEntry(idHash)); value != HashIndex.END; value = index.findNext()) {
            if ((value & HistoryIndex.REQUEST_FLAG) != 0) {
                use = use.combineWith(matchRecord(value & ~HistoryIndex.REQUEST_FLAG, idHash, origin, fingerprint));
            }
        }
        return use;
    }

    void addRecord(long idHigh, long idLow, IdOrigin origin, long fingerprint, boolean isBookingId) {
        Image image = departure.image;
        departure.forwards.createBlock();
        int storedCount = getStoredCount();
        int recordIndex = RingCounts.getNextPosition(storedCount, departure.rules);
        boolean overwrites = recordIndex < getCount();
        if (!overwrites && recordIndex % RECORDS_PER_PAGE == 0) {
            PageList.addPage(image, getPagesField());
        }
        int record = PageList.getPage(image, getPagesField(), recordIndex / RECORDS_PER_PAGE)
                + recordIndex % RECORDS_PER_PAGE * RECORD_BYTES;
        if (overwrites) {
            historyIndex.remove(hashRecord(record), record | HistoryIndex.REQUEST_FLAG);
        }
        image.putLong(
                record,
                hashId(idHigh, idLow) | (long) origin.getBits() << ORIGIN_SHIFT | (isBookingId ? SALE_FLAG : 0));
        image.putLong(record + FINGERPRINT_OFFSET, fingerprint);
        setStoredCount(RingCounts.increment(storedCount, departure.rules));
        historyIndex.add(hashRecord(record), record | HistoryIndex.REQUEST_FLAG);
    }

    void clear() {
        if (getStoredCount() > 0) {
            PageList.clear(departure.image, getPagesField());
            setStoredCount(0);
        }
    }

    void addAllTo(HashIndex.Builder index) {
        int count = getCount();
        for (int first = 0; first < count; first += RECORDS_PER_PAGE) {
            int page = PageList.getPage(departure.image, getPagesField(), first / RECORDS_PER_PAGE);
            int end = page + Math.min(count - first, RECORDS_PER_PAGE) * RECORD_BYTES;
            departure.image.loadBlock(page, PageList.PAGE_BYTES);
            for (int record = page; record < end; record += RECORD_BYTES) {
                index.add(hashRecord(record), record | HistoryIndex.REQUEST_FLAG);
            }
        }
    }

    private KeyUse matchRecord(int record, long idHash, IdOrigin origin, long fingerprint) {
        long head = departure.image.getLong(record);
        if ((head & ~FLAGS_MASK) != idHash || !origin.findsRecord((int) (head >>> ORIGIN_SHIFT) & IdOrigin.BITS_MASK)) {
            return KeyUse.NONE;
        }
        if (CommandFingerprints.isSameRequest(departure.image.getLong(record + FINGERPRINT_OFFSET), fingerprint)) {
            return KeyUse.SAME_REQUEST;
        }
        return (head & SALE_FLAG) != 0 ? KeyUse.OTHER_SALE : KeyUse.OTHER_REQUEST;
    }

    private long hashRecord(int record) {
        return UsedIds.hashEntry(departure.image.getLong(record));
    }

    private static long hashId(long idHigh, long idLow) {
        return HASHER.hashLongLongToLong(idHigh, idLow) & ~FLAGS_MASK;
    }

    private int getPagesField() {
        return departure.forwards.getBlock() + PAGES_OFFSET;
    }

    private int getStoredCount() {
        return departure.forwards.isEmpty() ? 0 : departure.image.getInt(departure.forwards.getBlock() + COUNT_OFFSET);
    }

    private void setStoredCount(int storedCount) {
        departure.image.putInt(departure.forwards.getBlock() + COUNT_OFFSET, storedCount);
    }
}
