package io.cinnabar.recovery.source;

import io.cinnabar.engine.snapshot.HashMode;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.message.Message.LeaseDenial;
import io.cinnabar.recovery.message.Message.LeaseOffer;
import io.cinnabar.recovery.message.Message.LeaseRenewal;
import io.cinnabar.recovery.message.MessageCodec;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The snapshots that this replica holds for recovering peers, at most one for each. Confined to the core thread. */
public final class SnapshotLeases {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotLeases.class);

    private final RecoveryContext context;
    private final Supplier<@Nullable Snapshot> snapshotOpener;
    private final Map<Integer, Lease> leasesByPeerId = new TreeMap<>();

    /** @param snapshotOpener opens a snapshot at the last dispatched entry, or returns null if it cannot be served */
    public SnapshotLeases(RecoveryContext context, Supplier<@Nullable Snapshot> snapshotOpener) {
        this.context = context;
        this.snapshotOpener = snapshotOpener;
    }

    /** Holds the current state for the peer, unless a snapshot is already held for this session. */
    public void open(int peerId, long sessionId) {
        if (findLease(peerId, sessionId) != null) {
            return;
        }
        Snapshot snapshot = snapshotOpener.get();
        if (snapshot == null) {
            return;
        }
        Lease lease = new Lease(peerId, sessionId, snapshot);
        Lease previous = leasesByPeerId.put(peerId, lease);
        if (previous != null) {
            previous.snapshot.close();
        }
        snapshot.whenReady(lease::sendOffer);
        snapshot.computeDigest(HashMode.CACHED, lease::setDigest);
    }

    public void renew(int peerId, LeaseRenewal renewal) {
        if (renewal.isOpenRequested()) {
            open(peerId, renewal.sessionId());
        }
        Lease lease = findLease(peerId, renewal.sessionId());
        if (lease == null) {
            context.host().sendControl(peerId, MessageCodec.encode(new LeaseDenial(renewal.sessionId())));
            return;
        }
        lease.renewalNanos = context.getNanos();
        lease.sendOffer();
        lease.releaseKeysBelow(renewal.firstNeededKey());
    }

    public void release(int peerId, long sessionId) {
        Lease lease = findLease(peerId, sessionId);
        if (lease != null) {
            leasesByPeerId.remove(peerId);
            lease.snapshot.close();
        }
    }

    public boolean isEmpty() {
        return leasesByPeerId.isEmpty();
    }

    public void releaseAll() {
        leasesByPeerId.values().forEach(lease -> lease.snapshot.close());
        leasesByPeerId.clear();
    }

    /** Ends the leases that exceed their time or memory limit. */
    public void tick() {
        if (!leasesByPeerId.isEmpty()) {
            leasesByPeerId.values().removeIf(Lease::closeIfOverLimit);
        }
    }

    /** Returns the first entry that a recovering peer needs after its snapshot, or {@code Long.MAX_VALUE}. */
    long getRetainIndex() {
        long retainIndex = Long.MAX_VALUE;
        for (Lease lease : leasesByPeerId.values()) {
            retainIndex = Math.min(retainIndex, lease.snapshot.getPoint().index() + 1);
        }
        return retainIndex;
    }

    @Nullable
    Snapshot findSnapshot(int peerId, long snapshotIndex) {
        Lease lease = leasesByPeerId.get(peerId);
        return lease != null
                        && lease.snapshot.isReady()
                        && lease.snapshot.getPoint().index() == snapshotIndex
                ? lease.snapshot
                : null;
    }

    private @Nullable Lease findLease(int peerId, long sessionId) {
        Lease lease = leasesByPeerId.get(peerId);
        return lease != null && lease.sessionId == sessionId ? lease : null;
    }

    private final class Lease {
        private final int peerId;
        private final long sessionId;
        private final Snapshot snapshot;
        private long renewalNanos = context.getNanos();
        private boolean hasDigest;
        private long digest;
        private long firstHeldKey = Long.MIN_VALUE;

        Lease(int peerId, long sessionId, Snapshot snapshot) {
            this.peerId = peerId;
            this.sessionId = sessionId;
            this.snapshot = snapshot;
        }

        void setDigest(long newDigest) {
            hasDigest = true;
            digest = newDigest;
            sendOffer();
        }

        void sendOffer() {
            if (snapshot.isReady()) {
                LeaseOffer offer =
                        new LeaseOffer(sessionId, context.host().getTerm(), snapshot.getPoint(), hasDigest, digest);
                context.host().sendControl(peerId, MessageCodec.encode(offer));
            }
        }

        /** Frees the copies that the peer no longer needs, once the digest does not need them either. */
        void releaseKeysBelow(long firstNeededKey) {
            if (!hasDigest || firstNeededKey <= firstHeldKey) {
                return;
            }
            long firstKey = firstHeldKey;
            firstHeldKey = firstNeededKey;
            context.background().execute(() -> {
                for (long key : snapshot.getKeys()) {
                    if (key >= firstKey && key < firstNeededKey) {
                        snapshot.release(key);
                    }
                }
            });
        }

        boolean closeIfOverLimit() {
            long idleNanos = context.getNanos() - renewalNanos;
            long retainedBytes = snapshot.getRetainedBytes();
            if (idleNanos <= context.settings().leaseNanos()
                    && retainedBytes <= context.settings().maxSnapshotRetainedBytes()) {
                return false;
            }
            LOGGER.info(
                    "ended the snapshot lease of peerId={}: idleMillis={} retainedBytes={}",
                    peerId,
                    idleNanos / 1_000_000,
                    retainedBytes);
            snapshot.close();
            return true;
        }
    }
}
