package io.cinnabar.recovery.message;

import io.cinnabar.storage.LogPoint;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The small messages of recovery. Any may be lost, repeated or reordered. See also {@link FetchResponse}. */
public sealed interface Message {
    /**
     * Asks what the peer has, and leases its log from {@code nextIndex} on, unless that is {@code Long.MAX_VALUE}.
     *
     * @param isCatchingUp whether the sender takes no entries from the leader, and so needs no payloads
     * @param base the checkpoint that a transfer would start from, or null unless the sender is choosing its route
     */
    record StatusRequest(
            long roundId,
            long nextIndex,
            boolean isCatchingUp,
            @Nullable LogPoint base) implements Message {}

    /**
     * What the peer can serve.
     *
     * @param firstIndex the first entry that the peer can serve
     * @param commitIndex the last entry that the peer can serve
     * @param logBytes the size of its entries from the requested index on
     * @param logEntryCount the number of those entries
     * @param missingStateBytes what a transfer from the request's base would move; an upper bound, unless the choice
     *     of the route depends on it
     * @param isCompleteCopy whether its checkpoint and log have everything through {@code commitIndex}
     */
    record StatusResponse(
            long roundId,
            long term,
            long firstIndex,
            long commitIndex,
            long logBytes,
            long logEntryCount,
            long missingStateBytes,
            boolean isCompleteCopy,
            boolean canServeSnapshot,
            boolean canServeDetails)
            implements Message {}

    /** Is answered by a {@link FetchResponse} on bulk stream {@code streamIndex}, or by a {@link FetchRefusal}. */
    record FetchRequest(long requestId, int streamIndex, Query query) implements Message {}

    record FetchRefusal(long requestId) implements Message {}

    /**
     * Extends the lease on a session's snapshot. Is answered by a {@link LeaseOffer} or a {@link LeaseDenial}, or not
     * at all while the snapshot is not ready.
     *
     * @param finishedPartitions the partitions whose images may be released
     * @param isOpenRequested whether a peer without a snapshot for the session should open one at its current point
     */
    record LeaseRenewal(long sessionId, BitSet finishedPartitions, boolean isOpenRequested, boolean needsImageList)
            implements Message {}

    record LeaseRelease(long sessionId) implements Message {}

    /**
     * The peer holds its images at {@code point}. {@code images} and {@code termEnds} are empty if the renewal needed no
     * list of images.
     *
     * @param termEnds the last point of each recent term in the peer's log
     * @param originId the replica whose execution the state counts as: the peer, unless that holds an unconfirmed copy
     */
    record LeaseOffer(
            long sessionId,
            long term,
            LogPoint point,
            long digest,
            ImageList images,
            List<LogPoint> termEnds,
            int originId)
            implements Message {
        /** The origin of a reader's offers, and of all before version 8. It is not sent. */
        public static final int NO_ORIGIN = 0;
    }

    record LeaseDenial(long sessionId) implements Message {}
}
