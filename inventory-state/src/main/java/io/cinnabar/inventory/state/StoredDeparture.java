package io.cinnabar.inventory.state;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.DefinitionKey;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureState.Status;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineTerms;
import io.cinnabar.protocol.inventory.Quota;
import java.util.Collections;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of one departure's segment, which may not exist. It creates and removes the {@link RootLayout root
 * block}; its members own the structures that the root refers to.
 */
public final class StoredDeparture {
    private static final Image NO_IMAGE = new Image();

    /** The key index of the lines that this view reads and writes. */
    final int keyIndex;

    final UsedIds usedIds;
    final RequestRecords requests;
    final ForwardTable forwards;

    Image image = NO_IMAGE;
    int root;
    long key;
    long logTime;
    Rules rules = Rules.forVersion(FormatVersion.CURRENT);

    private final DepartureHeader header = new DepartureHeader(this);
    private final HistoryIndex historyIndex = new HistoryIndex(this);
    private final SeatMatrix seats;
    private final StoredLayout layout = new StoredLayout(this, header);
    private final QuotaTable quotas = new QuotaTable(this, header);
    private final BookingTable bookings;
    private final BookingDraft retiredShare;
    private final EventEmitter events;
    private @Nullable Segment segment;

    /** Creates a view for use outside a request. Its lines have key index 0. */
    public StoredDeparture() {
        this(0, new Scratch());
    }

    StoredDeparture(int keyIndex, Scratch scratch) {
        this.keyIndex = keyIndex;
        usedIds = new UsedIds(this, historyIndex);
        requests = new RequestRecords(this, historyIndex);
        forwards = new ForwardTable(this, historyIndex);
        seats = new SeatMatrix(this, header, scratch);
        bookings = new BookingTable(this, scratch);
        retiredShare = scratch.booking;
        events = scratch.events;
    }

    /** Points the view at a segment, as a request with this log time and {@link FormatVersion} sees it. */
    public StoredDeparture bind(Segment newSegment, long newLogTime, int formatVersion) {
        if (segment != newSegment) { // The test avoids a garbage collector barrier.
            segment = newSegment;
        }
        key = newSegment.getKey();
        return bindRoot(newSegment.getImage(), newSegment.getRoot(), newLogTime, formatVersion);
    }

    /** Points the view at a root, which suffices for what needs neither the key nor an index. */
    StoredDeparture bindRoot(Image newImage, int newRoot, long newLogTime, int newFormatVersion) {
        image = newImage;
        root = newRoot;
        logTime = newLogTime;
        Rules newRules = Rules.forVersion(newFormatVersion);
        if (rules != newRules) { // The test avoids a garbage collector barrier.
            rules = newRules;
        }
        header.refresh();
        seats.restoreIgnoredSeats();
        return this;
    }

    public long getKey() {
        return key;
    }

    public DepartureHeader getHeader() {
        return header;
    }

    public SeatMatrix getSeats() {
        return seats;
    }

    public StoredLayout getLayout() {
        return layout;
    }

    public QuotaTable getQuotas() {
        return quotas;
    }

    /** Requires a line on this departure. */
    public LineTerms describeTerms(Line line) {
        return new LineTerms(
                line.getQuotaNumber() == 0
                        ? null
                        : quotas.readQuota(line.getQuotaNumber()).name(),
                line.getWithoutSeatCount(),
                line.isWholeCompartment(),
                line.getGender());
    }

    public BookingTable getBookings() {
        return bookings;
    }

    public boolean exists() {
        return header.exists();
    }

    public boolean hasCapacityForDefinition(DepartureDefinition definition, int encodedBytes) {
        return !isImageFullFor(Math.max(
                DepartureHeader.getRootBytes(definition) + StoredLayout.encode(definition).length, encodedBytes));
    }

    public boolean isImageFullFor(int byteCount) {
        return image.isFullFor(byteCount, rules.engine());
    }

    /**
     * Creates the departure, or replaces its definition. All seats are then free and not blocked, the quotas unused, and the bookings stay
     * as they are.
     */
    public void writeDefinition(DepartureDefinition definition, DepartureState state) {
        writeDefinition(definition, state, header.readImportRecord());
    }

    public void writeDefinition(DepartureDefinition definition, DepartureState state, byte[] importRecord) {
        SortedMap<Integer, Quota> keptQuotas = exists() ? quotas.readQuotas() : Collections.emptySortedMap();
        byte[] layoutBytes = StoredLayout.encode(definition);
        replaceRoot(DepartureHeader.getRootBytes(definition) + layoutBytes.length);
        image.putLong(root + RootLayout.RETIRED_TIME_OFFSET, 0);
        header.writeGeometry(definition);
        header.writeState(definition, state, importRecord);
        layout.write(layoutBytes);
        if (!keptQuotas.isEmpty()) {
            quotas.writeQuotas(keptQuotas, definition.getClasses());
        }
        advanceRevision();
    }

    /** Replaces the state, and keeps all else. */
    public void setState(DepartureState state) {
        if (state.delayMinutes() == header.decodeState().delayMinutes()) {
            header.writeDefinitionBlock(header.encodeWithState(state), state);
        } else {
            header.writeState(header.decodeDefinition(), state, header.readImportRecord());
        }
    }

    /**
     * Adds a share from outside a command, such as from an older format, and occupies its seats unless it has expired.
     * The draft has only this departure's lines and its complete reference. Returns false for a forgotten hold, which is skipped.
     */
    public boolean importShare(BookingDraft share) {
        if (!share.isHeld() || logTime < share.getExpiryTime() + 1000L * share.getRetentionSeconds()) {
            if (bookings.isLive(bookings.insert(share))) {
                seats.setOccupied(share, true);
            }
            return true;
        }
        return false;
    }

    /** Records the id of an imported hold, as its creation would have. */
    public void importUsedId(BookingDraft share) {
        usedIds.add(share.idHigh, share.idLow, share.referenceKeyCount - 1);
    }

    /** Removes the departure, but for its history and the record that an operator retired it. */
    public void retire(ExecutionContext context) {
        long discardTime = header.getArrivalTime() + Limits.RETIRED_DEPARTURE_RETENTION_MILLIS;
        DepartureState state =
                header.decodeState().withStatus(Status.RETIRED).withDelay(0).withCancellation(Cancellation.NONE);
        ByteWriter content = header.encodeWithState(state);
        clear(context);
        if (rules.hasDepartureStates() && logTime < discardTime) {
            replaceRoot(RootLayout.MIN_ROOT_BYTES);
            header.writeRetired(content, state, discardTime);
        }
    }

    /** Removes the departure, but for its history. */
    public void clear(ExecutionContext context) {
        if (!header.isStored()) {
            return;
        }
        bookings.forEachShare(share -> {
            if (bookings.isPurchased(share)) {
                retireShare(share, context);
            }
        });
        bookings.clear();
        if (header.getStatus() != Status.RETIRED) {
            events.emitDeparture(EventType.DEPARTURE_RETIRED, this);
            events.emitDefinition(new DefinitionKey(key, header.getDefinitionHash()), header::writeDefinition);
            advanceRevision();
        }
        replaceRoot(RootLayout.MIN_ROOT_BYTES);
        removeIfEmpty();
    }

    /**
     * Applies what time alone has changed, as every command must first. So a command finds no expired hold in the
     * matrix, and no retired departure that still refers to details.
     */
    void advanceTime(ExecutionContext context) {
        if (exists()) {
            bookings.expireHolds();
        } else if (rules.hasDepartureStates() && !header.isListed()) {
            clear(context);
        }
    }

    /** Returns the bytes of the used ids and request records that have no expiry. */
    public long measureOpaqueIdBytes() {
        return usedIds.measureOpaqueBytes();
    }

    /** Builds the indexes that are not empty, but for the history of a retired departure. */
    public void buildIndexes() {
        bookings.buildIndex();
        historyIndex.restoreDefault();
    }

    /** Reclaims the space of whatever has expired or retired. */
    public void sweep(ExecutionContext context) {
        if (exists()) {
            bookings.expireHolds();
            bookings.compactPool();
            forwards.sweep();
            historyIndex.restoreDefault();
            return;
        }
        if (!header.isListed()) {
            clear(context);
        }
        if (root != Image.NULL) {
            sweepRetiredHistory();
            historyIndex.restoreDefault();
            removeIfEmpty();
        }
    }

    Segment getSegment() {
        return Objects.requireNonNull(segment);
    }

    private void sweepRetiredHistory() {
        long retiredTime = image.getLong(root + RootLayout.RETIRED_TIME_OFFSET);
        if (usedIds.getCount() > 0 && retiredTime == 0) {
            image.putLong(root + RootLayout.RETIRED_TIME_OFFSET, logTime);
        } else if (usedIds.getCount() > 0 && logTime - retiredTime >= Limits.RETIRED_ID_RETENTION_MILLIS) {
            usedIds.clear();
            forwards.discardRetirementForwards();
        }
        forwards.sweep();
    }

    private void retireShare(int share, ExecutionContext context) {
        BookingDraft booking = retiredShare;
        bookings.read(share, booking);
        booking.releaseDetails(context);
        if (rules.hasBookingHistory()) {
            usedIds.addPurchase(booking.idHigh, booking.idLow, booking.referenceKeyCount - 1);
            if (booking.referenceKeyCount > 1 && forwards.find(booking) == ForwardTable.NOT_FOUND) {
                forwards.write(booking, false);
            }
        }
    }

    /** Gives the segment a root of {@code byteCount} bytes with no header, and keeps its bookings and history. */
    private void replaceRoot(int byteCount) {
        int newRoot = image.allocate(byteCount);
        if (root != Image.NULL) {
            image.moveBytes(root, newRoot, RootLayout.HEADER_OFFSET);
            header.freeDefinitionBlock();
            freeRoot();
        }
        image.putInt(newRoot + RootLayout.ROOT_BYTES_OFFSET, byteCount);
        setRoot(newRoot);
    }

    /** Gives the root {@code byteCount} bytes, of which the first {@code keptBytes} keep their content and the others are zero. */
    void resizeRoot(int byteCount, int keptBytes) {
        int newRoot = image.allocate(byteCount);
        image.moveBytes(root, newRoot, keptBytes);
        freeRoot();
        image.putInt(newRoot + RootLayout.ROOT_BYTES_OFFSET, byteCount);
        setRoot(newRoot);
    }

    private void removeIfEmpty() {
        if (!header.isStored() && usedIds.getCount() == 0 && forwards.isEmpty()) {
            freeRoot();
            setRoot(Image.NULL);
        }
    }

    private void freeRoot() {
        image.free(root, image.getInt(root + RootLayout.ROOT_BYTES_OFFSET));
    }

    private void setRoot(int newRoot) {
        getSegment().setRoot(newRoot);
        root = newRoot;
        header.refresh();
    }

    /** Returns the {@link io.cinnabar.protocol.inventory.TimetableRevisions revision} of the segment's partition. */
    public long getRevision() {
        return image.getLength() == 0 ? 0 : image.getLong(Partition.APPLICATION_WORD_OFFSET);
    }

    /** A hash chain, unlike a counter, also differs between the histories before and after a restore. */
    private void advanceRevision() {
        if (rules.hasTimetableRevisions()) {
            image.putLong(
                    Partition.APPLICATION_WORD_OFFSET,
                    Hashes.hashId(getRevision(), Hashes.hashId(key, header.getDefinitionHash())));
        }
    }
}
