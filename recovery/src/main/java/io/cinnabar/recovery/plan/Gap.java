package io.cinnabar.recovery.plan;

import io.cinnabar.recovery.fetch.Source;
import io.cinnabar.recovery.fetch.SourceSet;
import io.cinnabar.recovery.message.Message.StatusResponse;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.log.Log;
import org.jspecify.annotations.Nullable;

/**
 * The distance between a replica and its peers.
 *
 * @param replayCommandCount the commands that a replay would execute, from the local log and from peers
 * @param commandCountSinceCheckpoint all commands after the local checkpoint, which bound the changes of heads
 * @param missedLogBytes entries that only peers have
 * @param logBytesSinceCheckpoint all entries after the local checkpoint, which bound the details added since
 * @param stateBytes the size of the peers' state
 * @param storedBytes the size of the local checkpoint
 * @param storedHeadBytes the part of {@code storedBytes} that commands overwrite
 * @param unloadedBytes the stored details that a replay would have to load
 * @param canPeersCommit whether the peers commit without this replica, or those that are up to date form a majority
 */
public record Gap(
        long replayCommandCount,
        long commandCountSinceCheckpoint,
        long missedLogBytes,
        long logBytesSinceCheckpoint,
        long stateBytes,
        long storedBytes,
        long storedHeadBytes,
        long unloadedBytes,
        boolean canPeersCommit) {
    private static final int HEAD_SAMPLE_SIZE = 2048;

    /** About one record, a stored result or a booking. */
    private static final int HEAD_BYTES_PER_COMMAND = 40;

    /**
     * Does no I/O.
     *
     * @param applied the point of a usable state in memory, or null if a replay would start from the checkpoint
     */
    public static Gap measure(
            SourceSet sources, Log log, Checkpoint checkpoint, @Nullable LogPoint applied, long commitIndex) {
        long missedLogBytes = 0;
        long stateBytes = 0;
        long position = 0;
        long midpointIndex = (commitIndex + sources.getHighestCommitIndex()) / 2;
        int currentPeerCount = 0;
        boolean isPeerCommitting = false;
        for (Source source : sources.getAll()) {
            StatusResponse status = source.getStatus();
            if (status != null) {
                missedLogBytes = Math.max(missedLogBytes, status.logBytes());
                stateBytes = Math.max(stateBytes, status.stateBytes());
                isPeerCommitting |= status.isCommitting();
                position = Math.max(position, status.position());
                currentPeerCount += source.getCommitIndex() > midpointIndex ? 1 : 0;
            }
        }
        long headBytes = estimateHeadBytes(checkpoint);
        return new Gap(
                Math.max(0, position - (applied == null ? checkpoint.getPoint() : applied).position()),
                Math.max(0, position - checkpoint.getPoint().position()),
                missedLogBytes,
                log.estimateBytes(checkpoint.getPoint().index() + 1, commitIndex) + missedLogBytes,
                stateBytes,
                checkpoint.getStateBytes(),
                headBytes,
                applied == null ? Math.max(0, checkpoint.getStateBytes() - headBytes) : 0,
                isPeerCommitting || currentPeerCount > sources.getAll().size() / 2);
    }

    /** Assumes that a third of the log's bytes became details that are still live. */
    public long getTransferBytes() {
        long addedBytes = Math.max(stateBytes - storedBytes, logBytesSinceCheckpoint / 3);
        long headBytes = Math.min(storedHeadBytes, HEAD_BYTES_PER_COMMAND * commandCountSinceCheckpoint);
        return Math.min(stateBytes, headBytes + addedBytes);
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
