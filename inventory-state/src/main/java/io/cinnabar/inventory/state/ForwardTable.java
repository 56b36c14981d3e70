package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.KeyedHash;
import io.cinnabar.protocol.inventory.Limits;
import java.time.Duration;
import java.util.function.IntPredicate;

/**
 * For each booking whose departures changed, its reference after that change. Forwards are {@link ForwardCodec records} of a {@link SlotPool}.
 * The table's block also has the fields of the purchases' {@link UsedIds}, for which the root has no room.
 *
 * <pre>
 * block       0 the pool, 12 i32 the slot index after the last eviction or 0, 16 i64 when a sweep next scans the table,
 *             24, 40 and 56 the ring of purchases, 44 and 60 the frozen ring, 32 and 36 the {@link RequestRecords},
 *             28, 48 and 52 the {@link TimedUsedIds}
 * </pre>
 */
final class ForwardTable {
    static final int NOT_FOUND = Image.NULL;

    private static final int EVICTION_INDEX_OFFSET = SlotPool.FIELDS_BYTES;
    private static final int SCAN_TIME_OFFSET = 16;
    private static final long MIN_SCAN_INTERVAL_MILLIS = Duration.ofDays(1).toMillis();
    private static final long NO_SCAN_TIME = Long.MAX_VALUE;

    private final StoredDeparture departure;
    private final HistoryIndex historyIndex;
    private final ForwardCodec codec;

    ForwardTable(StoredDeparture departure, HistoryIndex historyIndex) {
        this.departure = departure;
        this.historyIndex = historyIndex;
        codec = new ForwardCodec(departure);
    }

    int getSlotCount() {
        return isEmpty() ? 0 : SlotPool.getUsedCount(departure.image, getBlock());
    }

    boolean isEmpty() {
        return getBlock() == Image.NULL;
    }

    boolean hasEvicted() {
        return !isEmpty() && departure.image.getInt(getBlock() + EVICTION_INDEX_OFFSET) != 0;
    }

    /** Returns whether a used id without a forward may belong to a booking that has moved. */
    boolean mayLackForward() {
        return hasEvicted() || (departure.rules.hasPurchaseRing() && isScanDue());
    }

    /** Returns the forward of the draft's id, or {@link #NOT_FOUND}. */
    int find(BookingDraft booking) {
        int forward = findStored(booking);
        return forward != NOT_FOUND && departure.logTime < codec.getDiscardTime(forward) ? forward : NOT_FOUND;
    }

    boolean isByRetirement(int forward) {
        return codec.isByRetirement(forward);
    }

    /** Replaces the draft's version, reference and seller by those of {@code forward}. */
    void read(int forward, BookingDraft booking) {
        codec.read(forward, booking);
    }

    /** Stores the draft's version and reference, in place of an earlier forward of its id. */
    void write(BookingDraft booking, boolean isByCommand) {
        Image image = departure.image;
        long discardTime = departure.logTime + Limits.FORWARD_RETENTION_MILLIS;
        int replacedForward = findStored(booking);
        boolean evictsIfFull = !isEmpty() && !departure.rules.hasPurchaseRing();
        createBlock();
        if (image.getLong(getBlock() + SCAN_TIME_OFFSET) == NO_SCAN_TIME) {
            image.putLong(getBlock() + SCAN_TIME_OFFSET, discardTime);
        }
        if (replacedForward != NOT_FOUND) {
            remove(replacedForward);
        } else if (getSlotCount() >= Limits.MAX_FORWARD_BYTES / SlotPool.SLOT_BYTES
                || (evictsIfFull && image.isFull())) {
            evictForward();
        } else if (image.isExhausted(departure.rules.engine()) && departure.rules.hasPurchaseRing()) {
            // Only a retirement gets here, which cannot be refused, and which has recorded the id.
            markEvicted();
            return;
        }
        int forward = codec.write(getBlock(), booking, isByCommand, discardTime);
        historyIndex.add(SlotPool.hashId(image, forward), forward | HistoryIndex.FORWARD_FLAG);
    }

    /** Discards the forwards that a retirement wrote. Every issued reference of those bookings lists their other keys. */
    void discardRetirementForwards() {
        if (!isEmpty()) {
            removeIf(codec::isByRetirement);
        }
    }

    /** Also sweeps the {@link UsedIds}, which share the block. */
    void sweep() {
        departure.usedIds.sweep();
        if (!isEmpty() && !departure.exists() && departure.rules.engine().hasTimedIds()) {
            freeBlockIfUnused();
        }
        if (isScanDue()) {
            if (departure.rules.hasPurchaseRing()) {
                markEvicted();
            }
            departure.image.putLong(getBlock() + SCAN_TIME_OFFSET, departure.logTime + MIN_SCAN_INTERVAL_MILLIS);
            removeIf(forward -> departure.logTime >= codec.getDiscardTime(forward));
        }
    }

    void addAllTo(HashIndex.Builder index) {
        if (!isEmpty()) {
            SlotPool.indexHeads(departure.image, getBlock(), HistoryIndex.FORWARD_FLAG, index);
        }
    }

    void createBlock() {
        if (isEmpty()) {
            Image image = departure.image;
            image.putInt(departure.root + RootLayout.FORWARDS_OFFSET, image.allocate(Image.LINE_BYTES));
            image.putLong(getBlock() + SCAN_TIME_OFFSET, NO_SCAN_TIME);
        }
    }

    private boolean isScanDue() {
        return !isEmpty() && departure.logTime >= departure.image.getLong(getBlock() + SCAN_TIME_OFFSET);
    }

    private void markEvicted() {
        if (!hasEvicted()) {
            departure.image.putInt(getBlock() + EVICTION_INDEX_OFFSET, 1);
        }
    }

    private int findStored(BookingDraft booking) {
        if (getSlotCount() == 0) {
            return NOT_FOUND;
        }
        HashIndex index = historyIndex.open();
        long hash = KeyedHash.hashId(booking.idHigh, booking.idLow);
        for (int value = index.findFirst(hash); value != HashIndex.END; value = index.findNext()) {
            int forward = value & ~HistoryIndex.FORWARD_FLAG;
            if (forward != value && SlotPool.hasId(departure.image, forward, booking.idHigh, booking.idLow)) {
                return forward;
            }
        }
        return NOT_FOUND;
    }

    /** Goes round the slots, and so mostly removes the oldest forward. */
    private void evictForward() {
        Image image = departure.image;
        int slotIndex = image.getInt(getBlock() + EVICTION_INDEX_OFFSET);
        int slot;
        do {
            slotIndex %= SlotPool.getCapacity(image, getBlock());
            slot = SlotPool.getSlot(image, getBlock(), slotIndex++);
        } while (SlotPool.getKind(image, slot) == 0);
        image.putInt(getBlock() + EVICTION_INDEX_OFFSET, slotIndex);
        long idHigh = SlotPool.getIdHigh(image, slot);
        long idLow = SlotPool.getIdLow(image, slot);
        remove(slot);
        if (departure.rules.hasPurchaseRing()) {
            // The forward may have been the only record of a Buy.
            departure.usedIds.addPurchase(idHigh, idLow, Limits.MAX_DEPARTURES_PER_BOOKING - 1);
        }
    }

    private void removeIf(IntPredicate predicate) {
        Image image = departure.image;
        SlotPool.forEachHead(image, getBlock(), forward -> {
            if (predicate.test(forward)) {
                remove(forward);
            }
        });
        freeBlockIfUnused();
    }

    private void freeBlockIfUnused() {
        Image image = departure.image;
        if (getSlotCount() == 0 && (departure.usedIds.getCount() == 0 || !departure.rules.hasPurchaseRing())) {
            image.free(getBlock(), Image.LINE_BYTES);
            image.putInt(departure.root + RootLayout.FORWARDS_OFFSET, Image.NULL);
        }
    }

    private void remove(int forward) {
        Image image = departure.image;
        historyIndex.remove(SlotPool.hashId(image, forward), forward | HistoryIndex.FORWARD_FLAG);
        SlotPool.freeExtensions(image, getBlock(), codec.getExtension(forward));
        SlotPool.free(image, getBlock(), forward);
    }

    int getBlock() {
        return departure.image.getInt(departure.root + RootLayout.FORWARDS_OFFSET);
    }
}
