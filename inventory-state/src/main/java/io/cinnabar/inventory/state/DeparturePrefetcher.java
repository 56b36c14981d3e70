package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.Prefetcher;
import io.cinnabar.engine.partition.IndexBuffer;
import io.cinnabar.engine.partition.KeyedHash;
import io.cinnabar.engine.partition.RequestGroup;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.TimedIds;
import java.util.Arrays;

/**
 * Loads the memory that a group of requests will access, one level of references at a time: roots and index groups;
 * then slots, queues and the seats that a request names; then extensions and the seats that a booking has. It only
 * predicts, because earlier requests of the group have yet to run.
 *
 * <p>Each kind of access has its own list and loops, so no branch depends on the mix of requests.
 */
public final class DeparturePrefetcher {
    /** In place of a class index. */
    public static final int NAMED_SEATS = -1;

    private static final int MAX_ACCESS_COUNT = 2 * RequestGroup.MAX_COUNT;

    /** A search for the best available seats mostly ends within this many columns. */
    private static final int SEARCHED_COLUMN_COUNT = 3;

    /** What one request does on one departure. Filling it stores no reference, which would cost a barrier. */
    private static final class Access {
        final IndexBuffer bookingIndex = new IndexBuffer();
        final IndexBuffer historyIndex = new IndexBuffer();
        int partitionNumber;
        int root;
        long logTime;
        long bookingHash;
        long historyHash;
        int fromStop;
        int toStop;
        int classIndex;
        char firstSeat;
        boolean isExtended;
        boolean hasTimedId;
        int historyBlock;
        int share;
        int expiredShare;
        int forgottenShare;
    }

    /** Accesses by their index. */
    private static final class AccessList {
        final int[] indexes = new int[MAX_ACCESS_COUNT + 1];
        int count;

        void addIf(boolean condition, int index) {
            indexes[count] = index;
            count += condition ? 1 : 0;
        }
    }

    private final Access[] accesses = new Access[MAX_ACCESS_COUNT];
    private final AccessList sales = new AccessList();
    private final AccessList lookups = new AccessList();
    private final AccessList removals = new AccessList();

    /** The removals that read or write a used id. */
    private final AccessList endings = new AccessList();

    private final AccessList counts = new AccessList();

    /** The accesses of commands that will find holds to expire or to forget. */
    private final AccessList expiries = new AccessList();

    private int accessCount;

    public DeparturePrefetcher() {
        Arrays.setAll(accesses, index -> new Access());
    }

    public void addSale(
            Segment segment,
            long logTime,
            long idHigh,
            long idLow,
            Line line,
            int classIndex,
            boolean isExtended,
            Prefetcher prefetcher) {
        if (canAdd(segment)) {
            Access access = addAccess(segment, logTime, sales, prefetcher);
            addBookingId(access, segment, idHigh, idLow, prefetcher);
            addUsedId(access, segment, idHigh, idLow, prefetcher);
            access.fromStop = line.fromStop;
            access.toStop = line.toStop;
            access.classIndex = classIndex;
            access.isExtended = isExtended;
            access.firstSeat = line.seats[0];
        }
    }

    public void addLookup(
            Segment segment, long logTime, long idHigh, long idLow, boolean freesSeats, Prefetcher prefetcher) {
        if (canAdd(segment)) {
            removals.addIf(freesSeats, accessCount);
            Access access = addAccess(segment, logTime, lookups, prefetcher);
            addBookingId(access, segment, idHigh, idLow, prefetcher);
            // The end of a booking whose id has expired leaves no history.
            boolean readsHistory = freesSeats && !(TimedIds.isTimed(idHigh) && TimedIds.isExpired(idHigh, logTime));
            endings.addIf(readsHistory, accessCount - 1);
            if (readsHistory) {
                addUsedId(access, segment, idHigh, idLow, prefetcher);
            }
        }
    }

    public void addCount(Segment segment, long logTime, int fromStop, int toStop, Prefetcher prefetcher) {
        if (canAdd(segment)) {
            Access access = addAccess(segment, logTime, counts, prefetcher);
            access.fromStop = fromStop;
            access.toStop = toStop;
        }
    }

    /** Loads all levels but the last, which the group's prefetcher then has, and forgets the accesses. */
    public void finish(RequestGroup group) {
        group.getPrefetcher().load();
        addQueues(group, sales);
        addQueues(group, lookups);
        addSaleTargets(group);
        addShares(group);
        addUsedIds(group);
        addCountedColumns(group);
        group.getPrefetcher().load();
        addSaleSuccessors(group);
        addShareSuccessors(group);
        addDueShares(group);
        addHistoryEnds(group, sales);
        addHistoryEnds(group, endings);
        group.getPrefetcher().load();
        addFreedSeats(group);
        addExpiredSeats(group);
        accessCount = 0;
        sales.count = 0;
        lookups.count = 0;
        removals.count = 0;
        endings.count = 0;
        counts.count = 0;
        expiries.count = 0;
    }

    private boolean canAdd(Segment segment) {
        return segment.getRoot() != Image.NULL && accessCount < MAX_ACCESS_COUNT;
    }

    private Access addAccess(Segment segment, long logTime, AccessList list, Prefetcher prefetcher) {
        list.addIf(true, accessCount);
        Access access = accesses[accessCount++];
        access.partitionNumber = segment.getPartitionNumber();
        access.root = segment.getRoot();
        access.logTime = logTime;
        Image image = segment.getImage();
        image.prefetchForWrite(access.root, prefetcher);
        image.prefetch(access.root + Image.LINE_BYTES, prefetcher);
        image.prefetch(access.root + 2 * Image.LINE_BYTES, prefetcher);
        return access;
    }

    private static void addBookingId(Access access, Segment segment, long idHigh, long idLow, Prefetcher prefetcher) {
        access.bookingHash = KeyedHash.hashId(idHigh, idLow);
        segment.wrapIndex(RootLayout.BOOKING_INDEX_NUMBER, access.bookingIndex);
        HashIndex.prefetch(access.bookingIndex, access.bookingHash, prefetcher);
    }

    private static void addUsedId(Access access, Segment segment, long idHigh, long idLow, Prefetcher prefetcher) {
        access.hasTimedId = TimedIds.isTimed(idHigh);
        access.historyHash = UsedIds.hashEntry(UsedIds.computeFingerprint(idHigh, idLow));
        segment.wrapIndex(RootLayout.HISTORY_INDEX_NUMBER, access.historyIndex);
        HashIndex.prefetch(access.historyIndex, access.historyHash, prefetcher);
    }

    // An offset of NULL is that of the image's header, which is loaded already, so these methods need no test for it.

    private void addQueues(RequestGroup group, AccessList list) {
        for (int number = 0; number < list.count; number++) {
            Access access = accesses[list.indexes[number]];
            Image image = group.getImage(access.partitionNumber);
            int expiryQueue = access.root + RootLayout.EXPIRY_QUEUE_OFFSET;
            int discardQueue = access.root + RootLayout.DISCARD_QUEUE_OFFSET;
            image.prefetchForWrite(TimeQueue.getBlock(image, expiryQueue), group.getPrefetcher());
            if (TimeQueue.isDue(image, expiryQueue, access.logTime)
                    || TimeQueue.isDue(image, discardQueue, access.logTime)) {
                expiries.addIf(true, list.indexes[number]);
                image.prefetchForWrite(TimeQueue.getBlock(image, discardQueue), group.getPrefetcher());
            }
        }
    }

    private void addSaleTargets(RequestGroup group) {
        Prefetcher prefetcher = group.getPrefetcher();
        for (int number = 0; number < sales.count; number++) {
            Access access = accesses[sales.indexes[number]];
            Image image = group.getImage(access.partitionNumber);
            int root = access.root;
            addHistoryBlock(access, image, prefetcher);
            if (!access.hasTimedId) {
                image.prefetchForWrite(image.getInt(root + RootLayout.NEXT_USED_ID_OFFSET), prefetcher);
            }
            image.prefetchForWrite(SlotPool.locatePrediction(image, root + RootLayout.BOOKING_POOL_OFFSET), prefetcher);
            image.prefetch(HashIndex.predictValue(access.historyIndex, access.historyHash, prefetcher), prefetcher);
            image.prefetch(HashIndex.predictValue(access.bookingIndex, access.bookingHash, prefetcher), prefetcher);
            boolean isNamed = access.classIndex == NAMED_SEATS;
            int column = isNamed
                    ? DepartureHeader.predictColumn(image, root, access.firstSeat)
                    : DepartureHeader.predictClassColumn(image, root, access.classIndex);
            SeatMatrix.prefetch(
                    image,
                    root,
                    column,
                    isNamed ? 1 : SEARCHED_COLUMN_COUNT,
                    access.fromStop,
                    access.toStop,
                    prefetcher);
        }
    }

    private void addShares(RequestGroup group) {
        for (int number = 0; number < lookups.count; number++) {
            Access access = accesses[lookups.indexes[number]];
            access.share = HashIndex.predictValue(access.bookingIndex, access.bookingHash, group.getPrefetcher());
            group.getImage(access.partitionNumber).prefetchForWrite(access.share, group.getPrefetcher());
        }
    }

    private void addUsedIds(RequestGroup group) {
        Prefetcher prefetcher = group.getPrefetcher();
        for (int number = 0; number < endings.count; number++) {
            Access access = accesses[endings.indexes[number]];
            Image image = group.getImage(access.partitionNumber);
            addHistoryBlock(access, image, prefetcher);
            image.prefetch(HashIndex.predictValue(access.historyIndex, access.historyHash, prefetcher), prefetcher);
        }
    }

    private static void addHistoryBlock(Access access, Image image, Prefetcher prefetcher) {
        access.historyBlock = image.getInt(access.root + RootLayout.FORWARDS_OFFSET);
        image.prefetchForWrite(access.historyBlock, prefetcher);
    }

    /** Loads where each access of {@code list} appends its used id. */
    private void addHistoryEnds(RequestGroup group, AccessList list) {
        for (int number = 0; number < list.count; number++) {
            Access access = accesses[list.indexes[number]];
            Image image = group.getImage(access.partitionNumber);
            if (access.hasTimedId) {
                TimedUsedIds.prefetchEnd(image, access.historyBlock, group.getPrefetcher());
            } else if (list == endings) {
                UsedIds.prefetchPurchaseEnd(image, access.historyBlock, group.getPrefetcher());
            }
        }
    }

    private void addCountedColumns(RequestGroup group) {
        for (int number = 0; number < counts.count; number++) {
            Access access = accesses[counts.indexes[number]];
            Image image = group.getImage(access.partitionNumber);
            int queue = access.root + RootLayout.EXPIRY_QUEUE_OFFSET;
            if (TimeQueue.isDue(image, queue, access.logTime)) {
                image.prefetch(TimeQueue.getBlock(image, queue), group.getPrefetcher());
            }
            SeatMatrix.prefetch(
                    image, access.root, 0, Integer.MAX_VALUE, access.fromStop, access.toStop, group.getPrefetcher());
        }
    }

    private void addSaleSuccessors(RequestGroup group) {
        for (int number = 0; number < sales.count; number++) {
            Access access = accesses[sales.indexes[number]];
            Image image = group.getImage(access.partitionNumber);
            access.share = SlotPool.predictSlot(image, access.root + RootLayout.BOOKING_POOL_OFFSET, access.isExtended);
            image.prefetchForWrite(access.share, group.getPrefetcher());
            TimeQueue.prefetchEnd(image, access.root + RootLayout.EXPIRY_QUEUE_OFFSET, group.getPrefetcher());
        }
    }

    private void addShareSuccessors(RequestGroup group) {
        for (int number = 0; number < lookups.count; number++) {
            Access access = accesses[lookups.indexes[number]];
            Image image = group.getImage(access.partitionNumber);
            if (access.share != HashIndex.END) {
                image.prefetchForWrite(BookingRecordCodec.getExtension(image, access.share), group.getPrefetcher());
            }
            TimeQueue.prefetchEnd(image, access.root + RootLayout.EXPIRY_QUEUE_OFFSET, group.getPrefetcher());
        }
    }

    private void addDueShares(RequestGroup group) {
        for (int number = 0; number < expiries.count; number++) {
            Access access = accesses[expiries.indexes[number]];
            Image image = group.getImage(access.partitionNumber);
            int discardQueue = access.root + RootLayout.DISCARD_QUEUE_OFFSET;
            access.expiredShare = TimeQueue.prefetchFirst(
                    image, access.root + RootLayout.EXPIRY_QUEUE_OFFSET, access.logTime, group.getPrefetcher());
            access.forgottenShare = TimeQueue.prefetchFirst(image, discardQueue, access.logTime, group.getPrefetcher());
            TimeQueue.prefetchEnd(image, discardQueue, group.getPrefetcher());
        }
    }

    private void addFreedSeats(RequestGroup group) {
        for (int number = 0; number < removals.count; number++) {
            Access access = accesses[removals.indexes[number]];
            addShareSeats(group, access, access.share);
        }
    }

    private void addExpiredSeats(RequestGroup group) {
        for (int number = 0; number < expiries.count; number++) {
            Access access = accesses[expiries.indexes[number]];
            addShareSeats(group, access, access.expiredShare);
            if (access.forgottenShare != Image.NULL) {
                Image image = group.getImage(access.partitionNumber);
                HashIndex.prefetch(
                        access.bookingIndex, SlotPool.hashId(image, access.forgottenShare), group.getPrefetcher());
                image.prefetch(BookingRecordCodec.getExtension(image, access.forgottenShare), group.getPrefetcher());
            }
        }
    }

    private static void addShareSeats(RequestGroup group, Access access, int share) {
        Image image = group.getImage(access.partitionNumber);
        if (share != Image.NULL && SlotPool.getKind(image, share) != 0) {
            BookingRecordCodec.prefetchSeats(image, access.root, share, group.getPrefetcher());
        }
    }
}
