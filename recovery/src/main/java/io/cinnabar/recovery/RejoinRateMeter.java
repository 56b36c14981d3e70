package io.cinnabar.recovery;

import io.cinnabar.recovery.fetch.SourceSet;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Compares what a long rejoin receives with what the cluster commits meanwhile, for the status. No decision reads it.
 * Confined to the core thread.
 */
final class RejoinRateMeter {
    private static final long WINDOW_NANOS = Duration.ofSeconds(5).toNanos();
    private static final double NANOS_PER_SECOND = 1e9;

    private long windowStartNanos;
    private long startFetchedBytes;
    private long lastCommitIndex;
    private long lastPeerCommitIndex;
    private long followedLogBytes;
    private long committedLogBytes;

    // Each window halves the weight of the earlier ones, since a slow link delivers in bursts.
    private double weightedSeconds;
    private double weightedFetchedBytes;
    private double weightedFollowedBytes;
    private double weightedCommittedBytes;

    RejoinRateMeter(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    /**
     * @param fetchedBytes the size of all responses so far
     * @param isFollowing whether the log's entries come from the leader, and so are not among the responses
     */
    void sampleRates(long nowNanos, long fetchedBytes, LogView log, boolean isFollowing, SourceSet sources) {
        long peerCommitIndex = Math.max(lastPeerCommitIndex, sources.getHighestCommitIndex());
        if (lastPeerCommitIndex > 0) {
            peerCommitIndex = Math.max(peerCommitIndex, log.commitIndex());
            committedLogBytes += (peerCommitIndex - lastPeerCommitIndex) * sources.getEntryBytes();
            long followedCount = isFollowing ? log.commitIndex() - Math.max(lastCommitIndex, log.gapIndex()) : 0;
            followedLogBytes += Math.max(0, followedCount) * sources.getEntryBytes();
        }
        lastPeerCommitIndex = peerCommitIndex;
        lastCommitIndex = log.commitIndex();
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            weightedSeconds = weightedSeconds / 2 + (nowNanos - windowStartNanos) / NANOS_PER_SECOND;
            weightedFetchedBytes = weightedFetchedBytes / 2 + (double) (fetchedBytes - startFetchedBytes);
            weightedFollowedBytes = weightedFollowedBytes / 2 + (double) followedLogBytes;
            weightedCommittedBytes = weightedCommittedBytes / 2 + (double) committedLogBytes;
            windowStartNanos = nowNanos;
            startFetchedBytes = fetchedBytes;
            followedLogBytes = 0;
            committedLogBytes = 0;
        }
    }

    /** Returns a sentence for the status, or null. */
    @Nullable
    String describeSlowLink() {
        double receivedBytes = weightedFetchedBytes + weightedFollowedBytes;
        // The margin is for the entries that are on their way.
        if (receivedBytes < 0.9 * weightedCommittedBytes) {
            return "The rejoin cannot end at these rates: the replica receives %d bytes/s, and the log grows by %d bytes/s."
                    .formatted(
                            Math.round(receivedBytes / weightedSeconds),
                            Math.round(weightedCommittedBytes / weightedSeconds));
        }
        return null;
    }
}
