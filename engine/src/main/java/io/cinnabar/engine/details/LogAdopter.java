package io.cinnabar.engine.details;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.checkpoint.FileAppender;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.PayloadLocation;
import io.cinnabar.storage.log.RecentPayloads;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leaves new details in the log files that have them already, and writes only their locations. See
 * journal/bytes-written.md. Thread-safe, with one thread at a time in {@link #tryWriteRun}.
 */
public final class LogAdopter {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogAdopter.class);

    private final CheckpointStore store;
    private final Log log;
    private volatile boolean isEnabled;
    private volatile boolean isForced;

    // Guarded by this.
    private @Nullable FileAppender appender;
    private @Nullable String appenderLogName;

    public LogAdopter(CheckpointStore store, Log log) {
        this.store = store;
        this.log = log;
    }

    /** Release 0.2.0 would overwrite an adopted file, so it must no longer be able to open the directory. */
    public void setEnabled(boolean isAllowed) {
        isEnabled = isAllowed;
    }

    /** Adopts even while not {@linkplain #setEnabled enabled}. The same condition on the version applies. */
    void setForced(boolean newIsForced) {
        isForced = newIsForced;
    }

    /** Returns null unless the log has just stored the entry at {@code index}, and details may be most of its bytes. */
    @Nullable
    PayloadSearch beginSearch(long index) {
        RecentPayloads.Item item = log.getRecentPayloads().pollEntry(index);
        if (!(isEnabled || isForced) || item == null || item.entry().type() != EntryType.COMMANDS) {
            return null;
        }
        byte[] payload = item.entry().payload();
        return payload.length < store.getSettings().minAdoptedCommandBytes() * CommandBatch.getCount(payload)
                ? null
                : new PayloadSearch(payload, item.location());
    }

    /**
     * Writes {@code buffer} as a run of locators, with blocking I/O, or returns null if its details must be copied. See
     * {@link DetailsBuffer#writeRecords}.
     */
    @Nullable
    DetailsRun tryWriteRun(DetailsBuffer buffer, long retainedPosition, ByteWriter scratch) {
        PayloadLocation location = buffer.selectLogFile();
        String logName = location == null ? null : log.findLinkableName(location);
        if (location == null || logName == null) {
            closeFile();
            return null;
        }
        buffer.writeLocators(retainedPosition, location, scratch);
        DetailsRun run = null;
        try {
            if (scratch.getLength() > 0) {
                run = DetailsRun.tryWriteLocators(getAppender(logName, buffer.getPurgeEpoch()), scratch, logName);
            }
        } catch (StorageException e) {
            LOGGER.debug("the details in file={} are copied: {}", logName, e.getMessage());
        }
        if (run != null && log.findLinkableName(location) == null) {
            run.getFile().release();
            run = null;
        }
        if (run == null) {
            closeFile();
        }
        return run;
    }

    /** Makes the next run start another file. */
    synchronized void closeFile() {
        if (appender != null) {
            appender.close();
            appender = null;
        }
    }

    private synchronized FileAppender getAppender(String logName, int purgeEpoch) {
        FileAppender current = appender;
        if (current == null || current.getPurgeEpoch() != purgeEpoch || !logName.equals(appenderLogName)) {
            closeFile();
            current = store.createDetailsAppender(/* isUrgent= */ false, purgeEpoch);
            appender = current;
            appenderLogName = logName;
        }
        return current;
    }
}
