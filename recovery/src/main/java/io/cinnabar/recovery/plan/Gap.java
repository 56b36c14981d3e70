package io.cinnabar.recovery.plan;

import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.Message.StatusResponse;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.log.Log;

/**
 * The distance between a replica and its peers.
 *
 * @param localLogBytes entries on the local disk that are not yet executed
 * @param missedLogBytes entries that only peers have
 * @param logBytesSinceCheckpoint all entries after the local checkpoint, which bound the details added since
 * @param stateBytes the size of the peers' state
 * @param storedBytes the size of the local checkpoint
 * @param storedHeadBytes the part of {@code storedBytes} that commands overwrite
 * @param canPeersCommit whether the peers that are up to date form a majority without this replica
 */
public record Gap(
        long localLogBytes,
        long missedLogBytes,
        long logBytesSinceCheckpoint,
        long stateBytes,
        long storedBytes,
        long storedHeadBytes,
        boolean canPeersCommit) {
    private static final int HEAD_SAMPLE_SIZE = 2048;

    /** Measures the gap of a replica that has executed up to {@code executedIndex}. Does no I/O. */
    public static Gap measure(SourceSet sources, Log log, Checkpoint checkpoint, long executedIndex, long commitIndex) {
        long missedLogBytes = 0;
        long stateBytes = 0;
        long midpointIndex = (commitIndex + sources.getHighestCommitIndex()) / 2;
        int currentPeerCount = 0;
        for (Source source : sources.getAll()) {
            StatusResponse status = source.getStatus();
            if (status != null) {
                missedLogBytes = Math.max(missedLogBytes, status.logBytes());
                stateBytes = Math.max(stateBytes, status.stateBytes());
                currentPeerCount += source.getCommitIndex() > midpointIndex ? 1 : 0;
            }
        }
        return new Gap(
                log.estimateBytes(executedIndex + 1, commitIndex),
                missedLogBytes,
                log.estimateBytes(checkpoint.getPoint().index() + 1, commitIndex) + missedLogBytes,
                stateBytes,
                checkpoint.getStateBytes(),
                estimateHeadBytes(checkpoint),
                currentPeerCount > sources.getAll().size() / 2);
    }

    public long getReplayBytes() {
        return localLogBytes + missedLogBytes;
    }

    /** Assumes that every head changed, and that half of the log's bytes became details that are still live. */
    public long getTransferBytes() {
        long addedBytes = Math.max(stateBytes - storedBytes, logBytesSinceCheckpoint / 2);
        return Math.min(stateBytes, storedHeadBytes + addedBytes);
    }

    /** Keys are hashes, so the first segments are a random sample. */
    private static long estimateHeadBytes(Checkpoint checkpoint) {
        int sampleSize = Math.min(HEAD_SAMPLE_SIZE, checkpoint.getSegmentCount());
        long sampleBytes = 0;
        for (int segmentIndex = 0; segmentIndex < sampleSize; segmentIndex++) {
            sampleBytes += checkpoint.getHeadLength(segmentIndex);
        }
        return sampleBytes * checkpoint.getSegmentCount() / Math.max(1, sampleSize);
    }
}
