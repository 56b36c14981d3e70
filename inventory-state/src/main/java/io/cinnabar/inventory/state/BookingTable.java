package io.cinnabar.inventory.state;

import io.cinnabar.engine.details.DetailsConsumer;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.KeyedHash;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Parts;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.agrona.collections.IntHashSet;

/**
 * A departure's {@link BookingRecordCodec shares} of bookings, each identified by its head slot. The table keeps its index, the
 * queues of holds and the counts of details in step with them. Except for expiry, the caller marks the seats.
 */
public final class BookingTable {
    public static final int NOT_FOUND = Image.NULL;

    private final StoredDeparture departure;
    private final BookingRecordCodec codec;
    private final BookingDraft expiredHold;
    private final EventEmitter events;
    private final HashIndex index = new HashIndex(RootLayout.BOOKING_INDEX_NUMBER);
    private final TimeQueue expiryQueue;
    private final TimeQueue discardQueue;
    private final IntConsumer seatIgnorer = this::ignoreSeats;

    BookingTable(StoredDeparture departure, Scratch scratch) {
        this.departure = departure;
        codec = scratch.codec;
        expiredHold = scratch.booking;
        events = scratch.events;
        expiryQueue = new TimeQueue(
                departure,
                RootLayout.EXPIRY_QUEUE_OFFSET,
                (share, time) -> getKind(share) == BookingRecordCodec.HELD
                        ? BookingRecordCodec.getExpiryTime(departure.image, share)
                        : TimeQueue.NOT_QUEUED);
        discardQueue = new TimeQueue(departure, RootLayout.DISCARD_QUEUE_OFFSET, (share, time) -> time);
    }

    /** Returns the purchased, held or remembered share with the id, or {@link #NOT_FOUND}. The segment must exist. */
    public int find(long idHigh, long idLow) {
        Image image = departure.image;
        index.wrap(departure.getSegment());
        if (!index.exists()) {
            if (SlotPool.getUsedCount(image, getPool()) == 0) {
                return NOT_FOUND;
            }
            buildIndex();
        }
        int share = index.findFirst(KeyedHash.hashId(idHigh, idLow));
        while (share != HashIndex.END && !SlotPool.hasId(image, share, idHigh, idLow)) {
            share = index.findNext();
        }
        return share != HashIndex.END && isRemembered(share) ? share : NOT_FOUND;
    }

    /** Replaces the draft by the booking of {@code share}, with only the lines on this departure. */
    public void read(int share, BookingDraft booking) {
        codec.read(departure.image, share, departure.key, departure.keyIndex, booking);
        booking.shares[departure.keyIndex] = share;
    }

    /** Adds the share's lines to the draft and returns their coach mask if it lists {@code otherKey}, or returns 0. */
    int readLinesIfLinked(int share, long otherKey, BookingDraft booking) {
        booking.shares[departure.keyIndex] = share;
        return codec.readLinesIfLinked(departure.image, share, otherKey, departure.keyIndex, booking);
    }

    public long getIdHigh(int share) {
        return SlotPool.getIdHigh(departure.image, share);
    }

    public long getIdLow(int share) {
        return SlotPool.getIdLow(departure.image, share);
    }

    public boolean isPurchased(int share) {
        return getKind(share) == BookingRecordCodec.PURCHASED;
    }

    /** Returns whether the share is purchased, or a hold that has not expired. */
    public boolean isLive(int share) {
        return isPurchased(share) || departure.logTime < BookingRecordCodec.getExpiryTime(departure.image, share);
    }

    /** Returns whether the share is live, or an expired hold that is not yet forgotten. */
    public boolean isRemembered(int share) {
        return isPurchased(share) || departure.logTime < BookingRecordCodec.getDiscardTime(departure.image, share);
    }

    public boolean hasLiveShare() {
        return SlotPool.findHead(departure.image, getPool(), this::isLive) != Image.NULL;
    }

    /** Visits all shares in storage order, which no reply may depend on. It includes forgotten holds. */
    public void forEachShare(IntConsumer consumer) {
        SlotPool.forEachHead(departure.image, getPool(), consumer);
    }

    /** Is {@link #forEachShare} from {@code position}, until {@code visitor} refuses a share. Returns that one's position, or -1. */
    public int visitShares(int position, IntPredicate visitor) {
        return SlotPool.visitHeads(departure.image, getPool(), position, visitor);
    }

    public void listDetails(DetailsConsumer consumer) {
        Image image = departure.image;
        forEachShare(share -> {
            int length = BookingRecordCodec.getDetailsLength(image, share);
            if (length > 0) {
                consumer.accept(BookingRecordCodec.getDetailsId(image, share), length);
            }
        });
    }

    /** The limit of releases 0.1.x was per booking part and in other units, so it does not bind their entries. */
    boolean hasCapacityForShare() {
        int usedCount = SlotPool.getUsedCount(departure.image, getPool());
        return !departure.isImageFullFor(PageList.PAGE_BYTES)
                && (usedCount < Limits.MAX_BOOKING_BYTES / SlotPool.SLOT_BYTES
                        || !departure.rules.limitsBookingBytes());
    }

    /** Returns whether the draft's booking part has room for {@code newLength} bytes in place of {@code oldLength}. */
    boolean hasCapacityForDetails(BookingDraft booking, int oldLength, int newLength) {
        int addedBytes = getCountedBytes(newLength) - getCountedBytes(oldLength);
        return addedBytes <= 0
                || departure.image.getInt(locateDetailsBytes(booking.idHigh, booking.idLow)) + addedBytes
                        <= Limits.MAX_DETAILS_BYTES_PER_PART;
    }

    /** Stores the draft, whose id is not in the table, and returns its share. A hold may have expired. */
    int insert(BookingDraft booking) {
        Image image = departure.image;
        int share = SlotPool.allocateHead(image, getPool(), booking.idHigh, booking.idLow);
        writeShare(share, booking, 0);
        if (booking.isHeld() && booking.expiryTime > departure.logTime) {
            expiryQueue.add(share, booking.expiryTime);
        } else if (booking.isHeld()) {
            rememberHold(share);
        }
        index.wrap(departure.getSegment());
        if (index.canHold(SlotPool.getUsedCount(image, getPool()))) {
            index.add(KeyedHash.hashId(booking.idHigh, booking.idLow), share);
        } else if (index.exists()) {
            buildIndex();
        }
        return share;
    }

    /** Replaces a live share by the draft. */
    public void update(int share, BookingDraft booking) {
        Image image = departure.image;
        long oldExpiryTime = getExpiryTime(share);
        int oldDetailsLength = BookingRecordCodec.getDetailsLength(image, share);
        SlotPool.freeExtensions(image, getPool(), BookingRecordCodec.getExtension(image, share));
        writeShare(share, booking, oldDetailsLength);
        if (booking.expiryTime == oldExpiryTime) {
            return;
        }
        if (booking.isHeld() && booking.expiryTime > oldExpiryTime && departure.rules.postponesExpiryInPlace()) {
            // An extension is admitted at the memory limit, so it must not grow the queue.
            expiryQueue.postpone(booking.expiryTime);
        } else {
            if (booking.isHeld()) {
                // Adding first keeps the queue's block.
                expiryQueue.add(share, booking.expiryTime);
            }
            expiryQueue.remove(share, oldExpiryTime);
        }
    }

    /** Removes a live share. */
    void remove(int share) {
        Image image = departure.image;
        long expiryTime = getExpiryTime(share);
        countDetails(share, BookingRecordCodec.getDetailsLength(image, share), 0);
        if (expiryTime != BookingDraft.SOLD) {
            BookingRecordCodec.markExpired(image, share);
            expiryQueue.remove(share, expiryTime);
        }
        freeShare(share);
    }

    /** Frees the seats of the holds that have expired, and the slots of those that are forgotten. */
    void expireHolds() {
        long logTime = departure.logTime;
        while (discardQueue.isDue(logTime)) {
            freeShare(discardQueue.poll(logTime));
        }
        for (int share = expiryQueue.poll(logTime); share != Image.NULL; share = expiryQueue.poll(logTime)) {
            read(share, expiredHold);
            departure.getSeats().setOccupied(expiredHold, false);
            events.emitRemoval(EventType.BOOKING_EXPIRED, expiredHold, departure);
            if (isRemembered(share)) {
                rememberHold(share);
            } else {
                freeShare(share);
            }
        }
    }

    /** Frees the pages that the shares no longer need. Purchased shares may move. */
    void compactPool() {
        Image image = departure.image;
        if (!departure.rules.compactsBookingPools()
                || PoolCompaction.countSurplusPages(image, getPool()) == 0
                || image.isExhausted(departure.rules.engine())) {
            return;
        }
        PoolCompaction compaction = new PoolCompaction(image, getPool());
        // A stale entry still reads its slot.
        expiryQueue.forEachEntry(compaction::pinSlot);
        discardQueue.forEachEntry(compaction::pinSlot);
        index.wrap(departure.getSegment());
        compaction.freeSurplusPages((oldHead, newHead) -> {
            if (index.exists()) {
                long hash = SlotPool.hashId(image, newHead);
                index.remove(hash, oldHead);
                index.add(hash, newHead);
            }
        });
    }

    /** Makes the matrix report the seats of the holds that expire up to {@code time} as free. It writes no state. */
    public void ignoreHolds(long time) {
        expiryQueue.forEachDue(time, seatIgnorer);
    }

    /** Removes all shares, as their departure retires. */
    void clear() {
        forEachShare(share -> {
            if (getKind(share) != BookingRecordCodec.EXPIRED) {
                read(share, expiredHold);
                events.emitRemoval(
                        isLive(share) ? EventType.BOOKING_RETIRED : EventType.BOOKING_EXPIRED, expiredHold, departure);
            }
        });
        expiryQueue.clear();
        discardQueue.clear();
        SlotPool.clear(departure.image, getPool());
        departure.image.clearBytes(
                departure.root + RootLayout.DETAILS_BYTES_OFFSET, Parts.BOOKING_PART_COUNT * Integer.BYTES);
        index.drop(departure.getSegment());
    }

    /** Counts the tickets in the holds of {@code caller}, but for {@code excluded}. It requires that no hold has expired. */
    public int countHeldSeats(byte[] caller, BookingDraft excluded) {
        int[] count = {0};
        forEachHold(Long.MAX_VALUE, hold -> {
            if (hold.hasSeller(caller) && (hold.idHigh != excluded.idHigh || hold.idLow != excluded.idLow)) {
                count[0] += hold.countSeats(departure.keyIndex);
            }
        });
        return count[0];
    }

    /** Passes the lines of the holds that have expired, but still occupy their seats. It writes no state. */
    void forEachExpiredLine(Consumer<Line> consumer) {
        forEachHold(departure.logTime, hold -> {
            for (int remaining = hold.lineMask; remaining != 0; remaining &= remaining - 1) {
                consumer.accept(hold.getFirstLine(remaining));
            }
        });
    }

    /** Passes each hold that expires up to {@code time} once, although a reused slot has several entries in the queue. */
    private void forEachHold(long time, Consumer<BookingDraft> consumer) {
        if (expiryQueue.isDue(time)) {
            IntHashSet shares = new IntHashSet();
            expiryQueue.forEachDue(time, share -> {
                if (shares.add(share)) {
                    read(share, expiredHold);
                    consumer.accept(expiredHold);
                }
            });
        }
    }

    private void ignoreSeats(int share) {
        read(share, expiredHold);
        for (int remaining = expiredHold.lineMask; remaining != 0; remaining &= remaining - 1) {
            departure.getSeats().ignoreSeats(expiredHold.getFirstLine(remaining));
        }
    }

    private void rememberHold(int share) {
        BookingRecordCodec.markExpired(departure.image, share);
        discardQueue.add(share, BookingRecordCodec.getDiscardTime(departure.image, share));
    }

    private void writeShare(int share, BookingDraft booking, int oldDetailsLength) {
        codec.write(departure.image, getPool(), share, departure.key, departure.keyIndex, booking);
        countDetails(share, oldDetailsLength, booking.detailsLength);
    }

    private void freeShare(int share) {
        Image image = departure.image;
        index.wrap(departure.getSegment());
        if (index.exists()) {
            index.remove(SlotPool.hashId(image, share), share);
        }
        SlotPool.freeExtensions(image, getPool(), BookingRecordCodec.getExtension(image, share));
        SlotPool.free(image, getPool(), share);
    }

    void buildIndex() {
        int usedCount = SlotPool.getUsedCount(departure.image, getPool());
        SlotPool.indexHeads(departure.image, getPool(), 0, index.rebuild(departure.getSegment(), usedCount));
    }

    private void countDetails(int share, int oldLength, int newLength) {
        if (oldLength != newLength) {
            departure.image.addInt(
                    locateDetailsBytes(getIdHigh(share), getIdLow(share)),
                    getCountedBytes(newLength) - getCountedBytes(oldLength));
        }
    }

    private int locateDetailsBytes(long idHigh, long idLow) {
        int partIndex = Parts.getBookingPart(idHigh, idLow) - Parts.FIRST_BOOKING_PART;
        return departure.root + RootLayout.DETAILS_BYTES_OFFSET + partIndex * Integer.BYTES;
    }

    private long getExpiryTime(int share) {
        return isPurchased(share) ? BookingDraft.SOLD : BookingRecordCodec.getExpiryTime(departure.image, share);
    }

    private int getKind(int share) {
        return SlotPool.getKind(departure.image, share);
    }

    private int getPool() {
        return departure.root + RootLayout.BOOKING_POOL_OFFSET;
    }

    private static int getCountedBytes(int detailsLength) {
        return detailsLength == 0 ? 0 : Integer.BYTES + detailsLength;
    }
}
