package io.cinnabar.recovery.feed;

import io.cinnabar.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Entries by ascending index, with their total size. Not thread-safe. */
public final class EntryQueue {
    private final ArrayDeque<LogEntry> entries = new ArrayDeque<>();
    private long byteCount;

    /** Adds the entries whose index is above the last one's. */
    public void addAll(List<LogEntry> newEntries) {
        for (LogEntry entry : newEntries) {
            if (entries.isEmpty() || entry.index() > entries.getLast().index()) {
                entries.add(entry);
                byteCount += entry.getEncodedLength();
            }
        }
    }

    /** Removes the entries below {@code index}, and returns the first that remains. */
    public @Nullable LogEntry skipTo(long index) {
        while (!entries.isEmpty() && entries.getFirst().index() < index) {
            byteCount -= entries.removeFirst().getEncodedLength();
        }
        return entries.peekFirst();
    }

    /** Returns consecutive entries from {@code index} on, of about {@code maxBytes}, after removing lower ones. */
    public List<LogEntry> listFrom(long index, long maxBytes) {
        skipTo(index);
        List<LogEntry> batch = new ArrayList<>();
        long batchBytes = 0;
        for (LogEntry entry : entries) {
            if (entry.index() != index + batch.size() || batchBytes >= maxBytes) {
                break;
            }
            batch.add(entry);
            batchBytes += entry.getEncodedLength();
        }
        return batch;
    }

    /** Removes and returns the first entries, of about {@code maxBytes}. */
    public List<LogEntry> removeFirstEntries(long maxBytes) {
        if (entries.isEmpty()) {
            return List.of();
        }
        List<LogEntry> batch = listFrom(entries.getFirst().index(), maxBytes);
        skipTo(batch.getLast().index() + 1);
        return batch;
    }

    public long getByteCount() {
        return byteCount;
    }
}
