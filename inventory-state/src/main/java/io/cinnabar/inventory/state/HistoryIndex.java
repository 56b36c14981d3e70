package io.cinnabar.inventory.state;

/**
 * The one index of a departure's {@link UsedIds} and {@link ForwardTable}. A value is the offset of a used id, that of
 * a forward plus {@link #FORWARD_FLAG}, that of one of the {@link RequestRecords} plus {@link #REQUEST_FLAG}, or
 * that of one of the {@link TimedUsedIds} plus {@link #TIMED_FLAG}.
 */
final class HistoryIndex {
    static final int FORWARD_FLAG = 1;
    static final int REQUEST_FLAG = 2;
    static final int TIMED_FLAG = 4;

    /** An index with room for this many times its entries is rebuilt. */
    private static final int SHRINK_FACTOR = 8;

    /** Bounds the cost of a temporary index, which every request may have to build again. */
    private static final int MAX_TEMPORARY_ENTRY_COUNT = 4096;

    private final HashIndex index = new HashIndex(RootLayout.HISTORY_INDEX_NUMBER);
    private final StoredDeparture departure;

    HistoryIndex(StoredDeparture departure) {
        this.departure = departure;
    }

    /** Returns the index of a history that is not empty. */
    HashIndex open() {
        index.wrap(departure.getSegment());
        if (!index.exists()) {
            build();
        }
        return index;
    }

    /** Follows the addition of an entry to the image. */
    void add(long hash, int value) {
        index.wrap(departure.getSegment());
        if (index.canHold(countEntries())) {
            index.add(hash, value);
        } else if (index.exists()) {
            build();
        }
    }

    void remove(long hash, int value) {
        index.wrap(departure.getSegment());
        if (index.exists()) {
            index.remove(hash, value);
        }
    }

    /** Drops an index that has become far too large. The next search builds another. */
    void dropIfOversized() {
        index.wrap(departure.getSegment());
        if (index.exists() && index.canHold(SHRINK_FACTOR * countEntries())) {
            drop();
        }
    }

    void drop() {
        index.drop(departure.getSegment());
    }

    /** Gives a departure the index that it has after a restart: none if that would be temporary. */
    void restoreDefault() {
        if (isTemporary()) {
            drop();
        } else if (departure.usedIds.getCount() > 0 || countEntries() > MAX_TEMPORARY_ENTRY_COUNT) {
            open();
        }
    }

    /** Retired departures are numerous and rarely requested, so only those with a large history keep an index. */
    private boolean isTemporary() {
        return !departure.exists() && countEntries() <= MAX_TEMPORARY_ENTRY_COUNT;
    }

    private void build() {
        if (isTemporary()) {
            departure.getSegment().markIndexTemporary(RootLayout.HISTORY_INDEX_NUMBER);
        } else {
            departure.getSegment().markIndexPermanent(RootLayout.HISTORY_INDEX_NUMBER);
        }
        HashIndex.Builder builder = index.rebuild(departure.getSegment(), countEntries());
        departure.usedIds.addAllTo(builder);
        departure.forwards.addAllTo(builder);
    }

    private int countEntries() {
        return departure.usedIds.getCount() + departure.forwards.getSlotCount();
    }
}
