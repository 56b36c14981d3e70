package io.cinnabar.recovery.source;

import static io.cinnabar.recovery.RecoverySettings.LEASE_NANOS;

import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.partition.MemoryUsage;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.message.ImageList;
import io.cinnabar.recovery.message.Message.LeaseDenial;
import io.cinnabar.recovery.message.Message.LeaseOffer;
import io.cinnabar.recovery.message.Message.LeaseRenewal;
import io.cinnabar.recovery.message.SnapshotMarker;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The images that this replica holds for recovering peers, without their details. A marker may be of a session that ended long ago, so its
 * lease replaces the peer's previous one only once the peer renews it; a peer thus has at most two. Confined to the
 * core thread.
 */
public final class SnapshotLeases {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotLeases.class);

    /** The undo logs of an ended lease are freed in the background, and until then must not end the next one too. */
    private static final long UNDO_RELEASE_NANOS = 250_000_000;

    private final RecoveryContext context;
    private final Supplier<@Nullable Snapshot> snapshotOpener;

    /** In log order. */
    private final List<Lease> leases = new ArrayList<>();

    private long availableUndoBytes = Long.MAX_VALUE;
    private long nextUndoCheckNanos;
    private int maxLeaseCount = Integer.MAX_VALUE;

    /** @param snapshotOpener opens a snapshot at the last dispatched entry, or returns null if it cannot be served */
    public SnapshotLeases(RecoveryContext context, Supplier<@Nullable Snapshot> snapshotOpener) {
        this.context = context;
        this.snapshotOpener = snapshotOpener;
        nextUndoCheckNanos = context.getNanos();
    }

    public void handleMarker(LogEntry entry, IntPredicate isServedRequester) {
        try {
            SnapshotMarker marker = SnapshotMarker.decode(entry.payload());
            if (isServedRequester.test(marker.requesterId())) {
                open(marker.requesterId(), marker.sessionId());
            }
        } catch (MalformedMessageException e) {
            LOGGER.warn("ignored the snapshot marker at index={}: {}", entry.index(), e.getMessage());
        }
    }

    /** Holds the current state for the peer, unless a snapshot is already held for this session. */
    private void open(int peerId, long sessionId) {
        if (findLease(peerId, sessionId) != null) {
            return;
        }
        Snapshot snapshot = snapshotOpener.get();
        if (snapshot == null) {
            return;
        }
        Lease lease = new Lease(peerId, sessionId, snapshot);
        closeLeases(other -> other.peerId == peerId && !other.isRenewed);
        leases.add(lease);
        FileDetailsStore details = context.host().getDetails();
        snapshot.whenReady(() -> {
            details.keepBufferedDetails(snapshot.getPoint().position());
            snapshot.releaseDetails();
            lease.sendOffer(/* includesImageList= */ true);
            closeExcessLeases();
        });
    }

    public void renew(int peerId, LeaseRenewal renewal) {
        if (renewal.isOpenRequested()) {
            open(peerId, renewal.sessionId());
        }
        Lease lease = findLease(peerId, renewal.sessionId());
        if (lease == null) {
            context.sendMessage(peerId, new LeaseDenial(renewal.sessionId()));
            return;
        }
        if (!lease.isRenewed) {
            closeLeases(other -> other.peerId == peerId && other.isRenewed);
            lease.isRenewed = true;
        }
        lease.renewalNanos = context.getNanos();
        lease.sendOffer(renewal.needsImageList());
        lease.releaseImages(renewal.finishedPartitions());
    }

    public void release(int peerId, long sessionId) {
        closeLeases(lease -> lease.peerId == peerId && lease.sessionId == sessionId);
    }

    /** Makes the leases beyond the oldest {@code count} end once they have reported their digest. */
    public void setMaxLeaseCount(int count) {
        maxLeaseCount = count;
        closeExcessLeases();
    }

    /** Returns whether the peer has a lease, or would keep a new one. */
    public boolean canHoldFor(int peerId) {
        return leases.size() < maxLeaseCount || isHeldFor(peerId);
    }

    private void closeExcessLeases() {
        if (leases.size() > maxLeaseCount) {
            List<Lease> excess = List.copyOf(leases.subList(maxLeaseCount, leases.size()));
            closeLeases(lease -> excess.contains(lease) && lease.isOffered);
        }
    }

    public boolean isEmpty() {
        return leases.isEmpty();
    }

    public void releaseAll() {
        closeLeases(_ -> true);
    }

    /** Limits the memory for the overwritten lines of all open snapshots. */
    public void setMaxUndoBytes(long byteCount) {
        availableUndoBytes = byteCount;
    }

    /** Ends the leases that are not renewed, or that cost more than this replica can afford. */
    public void tick() {
        long nowNanos = context.getNanos();

        revokeLeases("it was not renewed", lease -> nowNanos - lease.renewalNanos > LEASE_NANOS);

        if (!leases.isEmpty() && nowNanos - nextUndoCheckNanos >= 0) {
            limitUndoBytes(nowNanos);
        }
    }

    /** A snapshot retains the undo logs of all later ones, so only ending the oldest frees any. Clients' scans yield first. */
    private void limitUndoBytes(long nowNanos) {
        MemoryUsage usage = context.host().getMemoryUsage();
        // A larger state takes longer to send, and a transfer sends its free blocks too.
        long imageBytes = usage.allocatedBytes() - usage.indexBytes() - usage.undoBytes();
        long maxUndoBytes =
                Math.min(availableUndoBytes, Math.max(context.settings().maxSnapshotRetainedBytes(), imageBytes / 2));
        if (usage.undoBytes() > maxUndoBytes) {
            nextUndoCheckNanos = nowNanos + UNDO_RELEASE_NANOS;
            if (context.host()
                    .closeScanSnapshots(leases.getFirst().snapshot.getPoint().index())) {
                LOGGER.info(
                        "ended the scans that precede a snapshot lease: undoBytes={} exceeds maxUndoBytes={}",
                        usage.undoBytes(),
                        maxUndoBytes);
                return;
            }
            revokeLeases(
                    "undoBytes=%d exceeds maxUndoBytes=%d".formatted(usage.undoBytes(), maxUndoBytes),
                    leases.getFirst()::equals);
        }
    }

    private void revokeLeases(String reason, Predicate<Lease> condition) {
        closeLeases(lease -> {
            boolean isRevoked = condition.test(lease);
            if (isRevoked) {
                LOGGER.info("ended the snapshot lease of peerId={}: {}", lease.peerId, reason);
            }
            return isRevoked;
        });
    }

    boolean isHeldFor(int peerId) {
        return leases.stream().anyMatch(lease -> lease.peerId == peerId);
    }

    /** Returns the first entry that a recovering peer needs after its snapshot, or {@code Long.MAX_VALUE}. */
    long getRetainIndex() {
        long retainIndex = Long.MAX_VALUE;
        for (Lease lease : leases) {
            retainIndex = Math.min(retainIndex, lease.snapshot.getPoint().index() + 1);
        }
        return retainIndex;
    }

    @Nullable
    Snapshot findSnapshot(int peerId, long snapshotIndex) {
        for (Lease lease : leases) {
            if (lease.peerId == peerId
                    && lease.snapshot.isReady()
                    && lease.snapshot.getPoint().index() == snapshotIndex) {
                return lease.snapshot;
            }
        }
        return null;
    }

    private @Nullable Lease findLease(int peerId, long sessionId) {
        for (Lease lease : leases) {
            if (lease.peerId == peerId && lease.sessionId == sessionId) {
                return lease;
            }
        }
        return null;
    }

    private void closeLeases(Predicate<Lease> condition) {
        for (Iterator<Lease> iterator = leases.iterator(); iterator.hasNext(); ) {
            Lease lease = iterator.next();
            if (condition.test(lease)) {
                iterator.remove();
                lease.snapshot.close();
            }
        }
    }

    private final class Lease {
        private final int peerId;
        private final long sessionId;
        private final Snapshot snapshot;
        private long renewalNanos = context.getNanos();
        private boolean isRenewed;
        private boolean isOffered;
        private final BitSet releasedPartitions = new BitSet();

        Lease(int peerId, long sessionId, Snapshot snapshot) {
            this.peerId = peerId;
            this.sessionId = sessionId;
            this.snapshot = snapshot;
        }

        void sendOffer(boolean includesImageList) {
            if (snapshot.isReady()) {
                LeaseOffer offer = new LeaseOffer(
                        sessionId,
                        context.host().getLogView().term(),
                        snapshot.getPoint(),
                        snapshot.getDigest(),
                        includesImageList ? ImageList.describeSnapshot(snapshot) : ImageList.EMPTY,
                        includesImageList ? context.host().getHistory().listTermEnds() : List.of(),
                        context.host().getOriginId());
                context.sendMessage(peerId, offer);
                isOffered = true;
            }
        }

        /** Lets the images that the peer has received stop saving the lines that they overwrite. */
        void releaseImages(BitSet finishedPartitions) {
            BitSet released = (BitSet) finishedPartitions.clone();
            released.andNot(releasedPartitions);
            if (snapshot.isReady() && !released.isEmpty()) {
                releasedPartitions.or(released);
                context.background()
                        .execute(() -> released.stream()
                                .forEach(number -> snapshot.getVersion(number).close()));
            }
        }
    }
}
