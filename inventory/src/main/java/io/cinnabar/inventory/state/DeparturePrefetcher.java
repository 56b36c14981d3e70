package io.cinnabar.inventory.state;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.Prefetcher;
import io.cinnabar.engine.partition.KeyedHash;
import io.cinnabar.engine.partition.RequestGroup;
import io.cinnabar.engine.partition.Segment;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads the memory that a group of requests will access, one level of references at a time: roots and index groups;
 * then slots, queues and the seats that a request names; then extensions; then the seats that a booking has. It only predicts, because
 * earlier requests of the group have yet to run.
 */
public final class DeparturePrefetcher {
    /** In place of a class index. */
    public static final int NAMED_SEATS = -1;

    private static final int MAX_ACCESS_COUNT = 2 * RequestGroup.MAX_COUNT;
    private static final int ROOT_LINE_COUNT = 3;

    /** A search for the best available seats mostly ends within this many columns. */
    private static final int SEARCHED_COLUMN_COUNT = 3;

    /** What one request does on one departure. Filling it stores no reference, which would cost a barrier. */
    private static final class Access {
        final HashIndex bookingIndex = new HashIndex(RootLayout.BOOKING_INDEX_NUMBER);
        final HashIndex historyIndex = new HashIndex(RootLayout.HISTORY_INDEX_NUMBER);
        int kind;
        int partitionNumber;
        int root;
        long logTime;
        long bookingHash;
        long historyHash;
        int fromStop;
        int toStop;
        int classIndex;
        char firstSeat;
        boolean hasDueHolds;
        int share;
        int expiredShare;
    }

    // The kinds of access.
    private static final int SALE = 0;
    private static final int LOOKUP = 1;
    private static final int REMOVAL = 2;
    private static final int COUNT = 3;

    private final Access[] accesses = new Access[MAX_ACCESS_COUNT];
    private final StoredDeparture departure = new StoredDeparture();
    private final BookingDraft booking = new BookingDraft();
    private @Nullable RequestGroup group;
    private Prefetcher prefetcher = new Prefetcher();
    private int accessCount;

    public DeparturePrefetcher() {
        Arrays.setAll(accesses, index -> new Access());
    }

    public void begin(RequestGroup newGroup) {
        group = newGroup;
        prefetcher = newGroup.getPrefetcher();
        accessCount = 0;
    }

    public void addSale(Segment segment, long logTime, long idHigh, long idLow, Line line, int classIndex) {
        Access access = addAccess(segment, logTime, SALE);
        if (access != null) {
            addBookingId(access, segment, idHigh, idLow);
            addUsedId(access, segment, idHigh, idLow);
            access.fromStop = line.fromStop;
            access.toStop = line.toStop;
            access.classIndex = classIndex;
            access.firstSeat = line.seats[0];
        }
    }

    public void addLookup(Segment segment, long logTime, long idHigh, long idLow, boolean freesSeats) {
        Access access = addAccess(segment, logTime, freesSeats ? REMOVAL : LOOKUP);
        if (access != null) {
            addBookingId(access, segment, idHigh, idLow);
            if (freesSeats) {
                addUsedId(access, segment, idHigh, idLow);
            }
        }
    }

    public void addCount(Segment segment, long logTime, int fromStop, int toStop) {
        Access access = addAccess(segment, logTime, COUNT);
        if (access != null) {
            access.fromStop = fromStop;
            access.toStop = toStop;
        }
    }

    /** Loads all levels but the last, which the caller's prefetcher then has. */
    public void finish() {
        prefetcher.load();
        for (int index = 0; index < accessCount; index++) {
            addSecondLevel(accesses[index]);
        }
        prefetcher.load();
        for (int index = 0; index < accessCount; index++) {
            addThirdLevel(accesses[index]);
        }
        prefetcher.load();
        for (int index = 0; index < accessCount; index++) {
            addFourthLevel(accesses[index]);
        }
    }

    private @Nullable Access addAccess(Segment segment, long logTime, int kind) {
        int root = segment.getRoot();
        if (root == Image.NULL || accessCount == MAX_ACCESS_COUNT) {
            return null;
        }
        Access access = accesses[accessCount++];
        access.kind = kind;
        access.partitionNumber = segment.getPartitionNumber();
        access.root = root;
        access.logTime = logTime;
        access.share = Image.NULL;
        access.expiredShare = Image.NULL;
        Image image = segment.getImage();
        if (kind == COUNT) {
            image.prefetch(root, prefetcher);
        } else {
            image.prefetchForWrite(root, prefetcher);
        }
        for (int line = 1; line < (kind == LOOKUP ? ROOT_LINE_COUNT - 1 : ROOT_LINE_COUNT); line++) {
            image.prefetch(root + line * Image.LINE_BYTES, prefetcher);
        }
        return access;
    }

    private void addBookingId(Access access, Segment segment, long idHigh, long idLow) {
        access.bookingHash = KeyedHash.hashId(idHigh, idLow);
        access.bookingIndex.wrap(segment);
        access.bookingIndex.prefetch(access.bookingHash, prefetcher);
    }

    private void addUsedId(Access access, Segment segment, long idHigh, long idLow) {
        access.historyHash = UsedIds.hashEntry(UsedIds.computeFingerprint(idHigh, idLow));
        access.historyIndex.wrap(segment);
        access.historyIndex.prefetch(access.historyHash, prefetcher);
    }

    private void addSecondLevel(Access access) {
        Image image = Objects.requireNonNull(group).getImage(access.partitionNumber);
        int root = access.root;
        if (access.kind != COUNT || TimeQueue.isDue(image, root + RootLayout.EXPIRY_QUEUE_OFFSET, access.logTime)) {
            addOffset(image, TimeQueue.getBlock(image, root + RootLayout.EXPIRY_QUEUE_OFFSET));
        }
        access.hasDueHolds = access.kind != COUNT
                && (TimeQueue.isDue(image, root + RootLayout.DISCARD_QUEUE_OFFSET, access.logTime)
                        || TimeQueue.isDue(image, root + RootLayout.EXPIRY_QUEUE_OFFSET, access.logTime));
        if (access.hasDueHolds) {
            addOffset(image, TimeQueue.getBlock(image, root + RootLayout.DISCARD_QUEUE_OFFSET));
        }
        if (access.kind == COUNT) {
            if (select(image, access)) {
                addColumns(access, 0, departure.getHeader().getColumnCount());
            }
            return;
        }
        if (access.kind != LOOKUP) {
            addOffset(image, image.getInt(root + RootLayout.NEXT_USED_ID_OFFSET));
        }
        if (access.kind == SALE) {
            addOffset(image, SlotPool.locatePrediction(image, root + RootLayout.BOOKING_POOL_OFFSET));
            if (select(image, access)) {
                addSaleColumns(access);
            }
            return;
        }
        if (access.bookingIndex.exists()) {
            access.share = access.bookingIndex.findFirst(access.bookingHash);
            addOffset(image, access.share);
        }
        if (access.kind == REMOVAL && access.historyIndex.exists()) {
            addOffset(image, access.historyIndex.findFirst(access.historyHash));
        }
    }

    private void addThirdLevel(Access access) {
        Image image = Objects.requireNonNull(group).getImage(access.partitionNumber);
        access.expiredShare = addDueSlot(image, access.root + RootLayout.EXPIRY_QUEUE_OFFSET, access.logTime);
        if (access.kind != COUNT) {
            TimeQueue.prefetchEntries(
                    image, access.root + RootLayout.EXPIRY_QUEUE_OFFSET, access.hasDueHolds, prefetcher);
        }
        if (access.hasDueHolds) {
            addDueSlot(image, access.root + RootLayout.DISCARD_QUEUE_OFFSET, access.logTime);
            TimeQueue.prefetchEntries(image, access.root + RootLayout.DISCARD_QUEUE_OFFSET, true, prefetcher);
        }
        if (access.kind == SALE) {
            addOffset(image, SlotPool.predictSlot(image, access.root + RootLayout.BOOKING_POOL_OFFSET));
        } else if (access.share != Image.NULL) {
            addOffset(image, ShareCodec.getExtension(image, access.share));
        }
    }

    private void addFourthLevel(Access access) {
        if (access.kind == REMOVAL && access.share != Image.NULL) {
            addShareColumn(access, access.share);
        }
        if (access.hasDueHolds && access.expiredShare != Image.NULL) {
            addShareColumn(access, access.expiredShare);
        }
    }

    private void addShareColumn(Access access, int share) {
        Image image = Objects.requireNonNull(group).getImage(access.partitionNumber);
        if (SlotPool.getKind(image, share) != 0 && select(image, access)) {
            departure.getBookings().read(share, booking);
            Line line = booking.getFirstLine(booking.getLineMask());
            access.fromStop = line.fromStop;
            access.toStop = line.toStop;
            addSeatColumn(access, line.seats[0]);
        }
    }

    private int addDueSlot(Image image, int queue, long logTime) {
        int slot = TimeQueue.isDue(image, queue, logTime) ? TimeQueue.getFirstSlot(image, queue) : Image.NULL;
        addOffset(image, slot);
        return slot;
    }

    private void addSaleColumns(Access access) {
        DepartureHeader header = departure.getHeader();
        if (access.classIndex == NAMED_SEATS) {
            addSeatColumn(access, access.firstSeat);
            return;
        }
        for (int coachIndex = 0; coachIndex < header.getCoachCount(); coachIndex++) {
            if (header.getClassIndex(coachIndex) == access.classIndex) {
                int column = header.getFirstSeatNumber(coachIndex) / Long.SIZE;
                addColumns(access, column, Math.min(column + SEARCHED_COLUMN_COUNT, header.getColumnCount()));
                return;
            }
        }
    }

    private void addSeatColumn(Access access, char seat) {
        if (departure.getHeader().hasSeat(seat)) {
            int column = departure.getHeader().getSeatNumber(seat) / Long.SIZE;
            addColumns(access, column, column + 1);
        }
    }

    private void addColumns(Access access, int firstColumn, int endColumn) {
        departure.getSeats().prefetch(firstColumn, endColumn, access.fromStop, access.toStop, prefetcher);
    }

    private void addOffset(Image image, int offset) {
        if (offset != Image.NULL) {
            image.prefetchForWrite(offset, prefetcher);
        }
    }

    private boolean select(Image image, Access access) {
        return departure
                .bindRoot(image, access.root, access.logTime, FormatVersion.CURRENT)
                .exists();
    }
}
