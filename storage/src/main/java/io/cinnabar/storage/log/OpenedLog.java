package io.cinnabar.storage.log;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log and the durable content that {@link Log#open} found in it, as it will be after {@link Log#start}.
 *
 * @param firstIndex the lowest stored index, at most one above the checkpoint or the gap, except after {@link
 *     Log#openWithoutCheckpoint}
 * @param committedIndex the last entry known to be committed, at least the checkpoint's
 * @param tail the entries above {@code committedIndex}
 * @param gapEnd the point of the last {@link Log#skip} if the checkpoint is below it, or {@link SkipPoint#NONE}
 * @param damage if not null, describes synced data that is damaged or missing; the replica must durably mark itself
 *     stale before {@link Log#start}, which continues from the intact prefix or the checkpoint
 */
public record OpenedLog(
        Log log,
        long firstIndex,
        long committedIndex,
        long committedTerm,
        long committedLogTime,
        List<LogEntry> tail,
        SkipPoint gapEnd,
        @Nullable String damage) {
    public long getLastIndex() {
        return committedIndex + tail.size();
    }

    public boolean isDamaged() {
        return damage != null;
    }
}
