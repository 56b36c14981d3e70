package io.cinnabar.migration;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.deduplication.ResultStore;
import io.cinnabar.engine.deduplication.StoredResult;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.engine.partition.State;
import io.cinnabar.inventory.AcceptanceMarkers;
import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.BookingTable;
import io.cinnabar.inventory.state.StoredDeparture;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Copies a replayed state to an empty one whose bytes depend only on its logical content, not on the checkpoint from
 * which the replay started. Expired things are dropped, and each booking's details are kept once. All replicas must
 * copy in the same order, so that order is part of the stored format.
 */
final class CanonicalCopier {
    /** Bounds the Java heap that sorting a partition's results takes. */
    private static final int RESULTS_PER_PASS = 1 << 20;

    private static final Cause[] CAUSES = Cause.values();

    /** Ascending retention lets the result store free its chunks in order. */
    private static final Comparator<StoredResult> RESULT_ORDER = Comparator.comparingLong(StoredResult::retentionEnd)
            .thenComparingLong(StoredResult::key)
            .thenComparingLong(StoredResult::idHigh)
            .thenComparingLong(StoredResult::idLow);

    /** The old files have a departure's details by booking part. */
    private static final Comparator<ListedShare> SHARE_ORDER =
            Comparator.comparingInt(ListedShare::part).thenComparing(ListedShare::id);

    /** Copies details of the source state, and returns their id in the target. */
    @FunctionalInterface
    interface DetailsCopier {
        long copyDetails(long sourceId, int length);
    }

    private record ListedShare(int part, BookingId id, int share) {}

    private final State source;
    private final State target;
    private final long logTime;
    private final int formatVersion;
    private final DetailsCopier detailsCopier;
    private final ResultStore results = new ResultStore();
    private final AcceptanceMarkers acceptanceMarkers = new AcceptanceMarkers();
    private final StoredDeparture sourceDeparture = new StoredDeparture();
    private final StoredDeparture targetDeparture = new StoredDeparture();
    private final StoredDeparture otherDeparture = new StoredDeparture();
    private final BookingDraft share = new BookingDraft();
    private final BookingDraft otherShare = new BookingDraft();

    CanonicalCopier(State source, State target, long logTime, int formatVersion, DetailsCopier detailsCopier) {
        this.source = source;
        this.target = target;
        this.logTime = logTime;
        this.formatVersion = formatVersion;
        this.detailsCopier = detailsCopier;
    }

    /** Returns the keys in the order in which to copy them, which is also that of the old files. */
    long[] listKeys() {
        return IntStream.range(0, Partition.COUNT)
                .mapToObj(source::getPartition)
                .flatMapToLong(partition ->
                        IntStream.range(0, partition.getSegmentCount()).mapToLong(partition::getKey))
                .sorted()
                .toArray();
    }

    void copyDeparture(long key) {
        if (!bind(sourceDeparture, source, key).exists()) {
            return;
        }
        bind(targetDeparture, target, key)
                .writeDefinition(
                        sourceDeparture.getHeader().decodeDefinition(),
                        sourceDeparture.getHeader().decodeState());
        for (int seat : sourceDeparture.getSeats().listBlockedSeats()) {
            targetDeparture.getSeats().setBlocked((char) seat, true);
        }
        for (ListedShare listed : listShares(sourceDeparture.getBookings())) {
            sourceDeparture.getBookings().read(listed.share(), share);
            if (share.getDetailsLength() > 0) {
                share.setDetails(findOrCopyDetails(key), share.getDetailsLength());
            }
            if (targetDeparture.importShare(share) && share.isHeld() && formatVersion >= FormatVersion.V4) {
                targetDeparture.importUsedId(share);
            }
        }
    }

    void copyResults(int partitionNumber) {
        Segment shared = source.getSharedSegment(partitionNumber);
        int[] resultCount = {0};
        forEachKeptResult(shared, _ -> resultCount[0]++);
        int passCount = Math.ceilDiv(resultCount[0], RESULTS_PER_PASS);
        for (int pass = 0; pass < passCount; pass++) {
            for (StoredResult result : listResults(shared, pass, passCount)) {
                results.insert(target.getSharedSegment(partitionNumber), result, logTime);
                if (formatVersion >= FormatVersion.V6) {
                    acceptanceMarkers.markIfAccepted(target.getSharedSegment(partitionNumber), result, logTime);
                }
            }
        }
    }

    private List<StoredResult> listResults(Segment shared, int pass, int passCount) {
        List<StoredResult> selected = new ArrayList<>();
        forEachKeptResult(shared, result -> {
            if (Math.floorMod(Hashes.hashId(result.idHigh(), result.idLow()), passCount) == pass) {
                selected.add(result);
            }
        });
        selected.sort(RESULT_ORDER);
        return selected;
    }

    /**
     * Drops the rejections that name an affected booking. Release 0.1 chose it by its position in memory, so a replayed
     * one differs from one in a checkpoint. They changed nothing, and a retry gets a new answer.
     */
    private void forEachKeptResult(Segment shared, Consumer<StoredResult> consumer) {
        ResultStore.forEachResult(shared, logTime, stored -> {
            ByteReader result = new ByteReader(stored.result());
            if (result.readBoolean() || result.readEnum(CAUSES) != Cause.BOOKED_SEAT_AFFECTED) {
                consumer.accept(stored);
            }
        });
    }

    private static List<ListedShare> listShares(BookingTable table) {
        List<ListedShare> shares = new ArrayList<>();
        table.forEachShare(share -> {
            BookingId id = new BookingId(table.getIdHigh(share), table.getIdLow(share));
            shares.add(new ListedShare(Parts.getBookingPart(id.high(), id.low()), id, share));
        });
        shares.sort(SHARE_ORDER);
        return shares;
    }

    /** Returns the id that an earlier share of the same booking has, or else that of a new copy. */
    private long findOrCopyDetails(long key) {
        for (BookingReference.Key other : share.listReferenceKeys()) {
            if (other.segmentKey() < key && readLinkedShare(other.segmentKey(), key)) {
                return otherShare.getDetailsId();
            }
        }
        return detailsCopier.copyDetails(share.getDetailsId(), share.getDetailsLength());
    }

    /** A departure that was retired and loaded again may have an unrelated booking with the same id. */
    private boolean readLinkedShare(long otherKey, long key) {
        if (!bind(otherDeparture, target, otherKey).exists()) {
            return false;
        }
        BookingId id = share.getId();
        int found = otherDeparture.getBookings().find(id.high(), id.low());
        if (found == BookingTable.NOT_FOUND) {
            return false;
        }
        otherDeparture.getBookings().read(found, otherShare);
        return otherShare.listReferenceKeys().stream().anyMatch(listed -> listed.segmentKey() == key);
    }

    private StoredDeparture bind(StoredDeparture view, State state, long key) {
        return view.bind(state.getSegment(key), logTime, FormatVersion.V2);
    }
}
