package io.cinnabar.consensus;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.List;

/**
 * What a replica found on its disk. All of it must be durable, so storage syncs what a killed process left behind.
 *
 * @param metadata the last bytes of {@link RaftOutput#saveMetadata} or {@link RaftMetadata}; empty for an empty disk
 * @param isCopy whether the metadata file is not the file that was written
 * @param isDamaged whether synced data is corrupt or missing
 * @param baseIndex the last entry known to be committed: the checkpoint's or the one that the log records, if higher
 * @param tail the log's entries above {@code baseIndex}
 * @param gapEnd the last skipped entry if the checkpoint is below it, or {@link SkipPoint#NONE}
 */
public record RestartState(
        byte[] metadata,
        boolean isCopy,
        boolean isDamaged,
        long baseIndex,
        long baseTerm,
        long baseLogTime,
        List<LogEntry> tail,
        SkipPoint gapEnd) {
    public RestartState markAsCopy() {
        return new RestartState(metadata, true, isDamaged, baseIndex, baseTerm, baseLogTime, tail, gapEnd);
    }
}
