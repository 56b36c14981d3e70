package io.cinnabar.storage.log;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** Consecutive entries, as the concatenation of their {@link LogEntry#encode} bytes. */
public record EncodedEntries(long firstIndex, int entryCount, byte[] bytes) {
    public boolean isEmpty() {
        return entryCount == 0;
    }

    public long getLastIndex() {
        return firstIndex + entryCount - 1;
    }

    public List<LogEntry> decode() {
        ByteReader reader = new ByteReader(bytes);
        List<LogEntry> entries = new ArrayList<>();
        while (entries.size() < entryCount) {
            entries.add(LogEntry.decode(reader));
        }
        reader.requireEnd();
        return entries;
    }
}
