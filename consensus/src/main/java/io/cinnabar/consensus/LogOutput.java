package io.cinnabar.consensus;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.List;

/** The writes of a log's tail. An implementation must not call back synchronously. */
public interface LogOutput {
    /**
     * Writes consecutive entries after all earlier log operations, and later calls {@link Raft#onLogSynced}. A first
     * index at or below the log's last index truncates the log.
     *
     * @param commitIndex the index to record with the entries; it covers only entries that are already durable
     */
    void appendToLog(long sequence, List<LogEntry> entries, long commitIndex);

    /** Empties the log, so that it continues after ({@code index}, {@code term}); then {@link Raft#onLogSynced}. */
    void resetLog(long sequence, long index, long term);

    /**
     * Atomically empties the log and marks a gap that ends at {@code point}, after which the log continues; then {@link
     * Raft#onLogSynced}. The mark must return as {@link RestartState#gapEnd} until a checkpoint reaches the point.
     */
    void skipLog(long sequence, SkipPoint point);

    /** Removes the mark of {@link #skipLog}, after all earlier log operations. */
    void closeLogGap();
}
