package io.cinnabar.recovery.feed;

import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.RecoveryHost;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.log.Log;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The committed entries after one point, in order: from Raft's cache, else from those pulled from peers, else from the
 * local log. Confined to the core thread.
 */
public final class EntryFeed {
    private final RecoveryContext context;
    private final Log log;
    private final Consumer<DamagedFileException> damageHandler;
    private final EntryQueue pulledEntries = new EntryQueue();
    private @Nullable LocalLogReader localReader;
    private boolean isLocalLogUsable;
    private boolean isClosed;
    private long nextIndex;

    public EntryFeed(RecoveryContext context, Log log, long nextIndex, Consumer<DamagedFileException> damageHandler) {
        this.context = context;
        this.log = log;
        this.nextIndex = nextIndex;
        this.damageHandler = damageHandler;
    }

    public long getNextIndex() {
        return nextIndex;
    }

    /** Until this call only pulled entries are used, because a transfer may end by discarding the local log. */
    public void enableLocalLog() {
        isLocalLogUsable = true;
    }

    public void addPulledEntries(List<LogEntry> entries) {
        pulledEntries.addAll(entries);
    }

    public long getPulledBytes() {
        return pulledEntries.getByteCount();
    }

    /** Returns the next entry, or null if it is not in memory yet. */
    public @Nullable LogEntry pollEntry() {
        LogEntry entry = isClosed ? null : findNextEntry();
        if (entry != null) {
            nextIndex++;
        }
        return entry;
    }

    /** Ends the feed, and ignores the reads in progress. */
    public void close() {
        isClosed = true;
        closeLocalReader();
    }

    private void closeLocalReader() {
        if (localReader != null) {
            localReader.close();
            localReader = null;
        }
    }

    private @Nullable LogEntry findNextEntry() {
        RecoveryHost host = context.host();
        LogEntry firstPulled = pulledEntries.skipTo(nextIndex);
        if (firstPulled != null && firstPulled.index() == nextIndex) {
            return firstPulled;
        }
        if (!isLocalLogUsable || nextIndex > host.getCommitIndex()) {
            return null;
        }
        LogEntry cached = host.getCachedEntry(nextIndex);
        if (cached != null) {
            closeLocalReader();
            return cached;
        }
        if (localReader == null) {
            localReader = new LocalLogReader(context, log, damageHandler);
        }
        long lastIndex = log.getLastReadableIndex();
        return localReader.getEntry(
                nextIndex, firstPulled == null ? lastIndex : Math.min(lastIndex, firstPulled.index() - 1));
    }
}
