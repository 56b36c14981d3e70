package io.cinnabar.replica.state;

import io.cinnabar.consensus.CommittedLog;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.log.Log;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The committed entries after one point, in order: those that a rejoin has queued, else from the log's cache, else from
 * the local log. Confined to the core thread.
 */
final class EntryFeed {
    private final CommittedLog committedLog;
    private final Log log;
    private final Supplier<LocalLogReader> readerFactory;
    private final ArrayDeque<LogEntry> queuedEntries = new ArrayDeque<>();
    private @Nullable LocalLogReader reader;
    private long queuedBytes;
    private long lastPolledIndex;

    EntryFeed(CommittedLog committedLog, Log log, Supplier<LocalLogReader> readerFactory, long startIndex) {
        this.committedLog = committedLog;
        this.log = log;
        this.readerFactory = readerFactory;
        lastPolledIndex = startIndex;
    }

    long getLastPolledIndex() {
        return lastPolledIndex;
    }

    /** Returns the first entry that is neither polled nor queued. */
    long getNextIndex() {
        return lastPolledIndex + queuedEntries.size() + 1;
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    void addEntries(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            if (entry.index() != getNextIndex()) {
                throw new IllegalArgumentException("index=%d, expected %d".formatted(entry.index(), getNextIndex()));
            }
            queuedEntries.add(entry);
            queuedBytes += entry.getEncodedLength();
        }
    }

    /** Is {@link #pollEntry} without passing the entry. */
    @Nullable
    LogEntry peekEntry() {
        return queuedEntries.isEmpty() ? findLocalEntry(lastPolledIndex + 1) : queuedEntries.peek();
    }

    /** Returns the next entry, or null if it is not in memory yet. */
    @Nullable
    LogEntry pollEntry() {
        LogEntry entry = queuedEntries.poll();
        if (entry != null) {
            queuedBytes -= entry.getEncodedLength();
        } else {
            entry = findLocalEntry(lastPolledIndex + 1);
        }
        if (entry != null) {
            lastPolledIndex++;
        }
        return entry;
    }

    /** Ignores the reads in progress. */
    void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    private @Nullable LogEntry findLocalEntry(long index) {
        // During a repair the log may be damaged, and the repair ends by discarding it.
        if (index > committedLog.getCommitIndex() || committedLog.isAwaitingRepair()) {
            return null;
        }
        LogEntry cached = committedLog.getEntry(index);
        if (cached != null) {
            closeReader();
            return cached;
        }
        boolean isBeforeLog = index <= committedLog.getGapIndex() || index < log.getFirstIndex();
        long lastIndex = isBeforeLog ? log.findLastReadableIndex(index) : log.getLastReadableIndex();
        if (isBeforeLog && lastIndex < index) {
            closeReader();
            return null;
        }
        if (reader == null) {
            reader = readerFactory.get();
        }
        return reader.getEntry(index, lastIndex);
    }
}
