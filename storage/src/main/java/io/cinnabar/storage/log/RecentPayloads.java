package io.cinnabar.storage.log;

import io.cinnabar.storage.LogEntry;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The entries that were appended and have not been executed yet, as far as memory allows. Thread-safe. */
public final class RecentPayloads {
    /** About 0.2 s at the peak with tickets. */
    private static final long MAX_BYTES = 16 << 20;

    /** Bounds the objects of an idle log, whose entries are tiny and are never polled. */
    private static final int MAX_ITEM_COUNT = 4096;

    private final ArrayDeque<Item> items = new ArrayDeque<>();
    private long byteCount;

    /** An entry as the log stores it. */
    public record Item(LogEntry entry, PayloadLocation location) {}

    /** Returns the last entry that was appended at {@code index}, if it is still known, and forgets all up to it. */
    public synchronized @Nullable Item pollEntry(long index) {
        Item found = null;
        while (!items.isEmpty() && items.getFirst().entry.index() <= index) {
            found = forgetItem(items.removeFirst());
        }
        return found != null && found.entry.index() == index ? found : null;
    }

    synchronized PayloadLocation addEntry(LogEntry entry) {
        while (!items.isEmpty() && items.getLast().entry.index() >= entry.index()) {
            forgetItem(items.removeLast());
        }
        items.add(new Item(entry, new PayloadLocation()));
        byteCount += entry.getEncodedLength();
        while (byteCount > MAX_BYTES || items.size() > MAX_ITEM_COUNT) {
            forgetItem(items.removeFirst());
        }
        return items.getLast().location;
    }

    private Item forgetItem(Item item) {
        byteCount -= item.entry.getEncodedLength();
        return item;
    }
}
