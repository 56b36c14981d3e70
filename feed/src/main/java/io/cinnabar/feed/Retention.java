package io.cinnabar.feed;

import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.storage.file.StorageException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drops the oldest files by time, by size and for a disk that is low on space, and scrubs the others. Confined to core. */
final class Retention {
    private static final Logger LOGGER = LoggerFactory.getLogger(Retention.class);

    /** Exceeds the interval at which the free space is measured, so that each step sees the effect of the last. */
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long SCRUB_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** A disk that was low on space is not filled again from the peers for this long. */
    private static final long LOW_SPACE_MEMORY_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final FeedContext context;
    private final FeedSettings settings;
    private final EventFiles files;
    private long stepNanos;
    private long scrubNanos;
    private int scrubCount;
    private boolean isStepRunning;
    private boolean wasSpaceLow;
    private long lowSpaceNanos;
    private boolean hasYielded;

    Retention(FeedContext context) {
        this.context = context;
        settings = context.settings;
        files = context.files;
        stepNanos = context.environment.getNanos();
        scrubNanos = stepNanos;
    }

    void tick(long nowNanos, boolean isSpaceLow) {
        lowSpaceNanos = isSpaceLow ? nowNanos : lowSpaceNanos;
        wasSpaceLow = isSpaceLow || (wasSpaceLow && nowNanos - lowSpaceNanos < LOW_SPACE_MEMORY_NANOS);
        hasYielded &= wasSpaceLow;
        if (isStepRunning || nowNanos - stepNanos < STEP_NANOS) {
            return;
        }
        stepNanos = nowNanos;
        List<EventFile> retained = files.listFiles();
        Set<EventFile> dropped = selectDroppedFiles(retained, isSpaceLow);
        EventFile scrubbed = nowNanos - scrubNanos < SCRUB_NANOS || retained.isEmpty()
                ? null
                : retained.get(Math.floorMod(scrubCount++, retained.size()));
        if (scrubbed != null || !dropped.isEmpty()) {
            scrubNanos = scrubbed == null ? scrubNanos : nowNanos;
            isStepRunning = true;
            context.runInBackground(
                    () -> {
                        scrubFile(scrubbed);
                        return files.deleteFiles(dropped::contains);
                    },
                    _ -> isStepRunning = false);
        }
    }

    /** Returns whether events were recently dropped early, to free space. */
    boolean hasYielded() {
        return hasYielded;
    }

    /** Returns whether the events just before {@code cursor} would be kept, if the files had them. */
    boolean keepsEventsBefore(EventCursor cursor) {
        long maxBytes = wasSpaceLow ? settings.getMinRetainedBytes() : settings.retentionBytes();
        // A file exceeds its size by up to a page, and what is dropped must not be fetched again.
        long marginBytes = settings.getFileBytes() + 3L * settings.blockBytes();
        return EventCursor.ORIGIN.isBefore(cursor)
                && cursor.logTime() >= getMinLogTime()
                && files.countBytesAfter(cursor) + marginBytes <= maxBytes;
    }

    /** Returns whether the files lack what follows {@code logTime} because of retention, rather than of a gap. */
    boolean hasDropped(long logTime) {
        List<EventFile> retained = files.listFiles();
        EventCursor oldest =
                retained.isEmpty() ? EventCursor.ORIGIN : retained.getFirst().getStart();
        return logTime <= oldest.logTime() && EventCursor.ORIGIN.isBefore(oldest) && !keepsEventsBefore(oldest);
    }

    private long getMinLogTime() {
        EventCursor written = context.writtenCursor;
        return written == null ? Long.MIN_VALUE : written.logTime() - settings.retentionMillis();
    }

    private Set<EventFile> selectDroppedFiles(List<EventFile> retained, boolean isSpaceLow) {
        Set<EventFile> dropped = new HashSet<>();
        long byteCount = files.countBytesAfter(EventCursor.ORIGIN);
        for (EventFile file : retained) {
            if (file.isAppendable()) {
                continue;
            }
            boolean isBeyondLimits =
                    byteCount > settings.retentionBytes() || file.getEnd().logTime() < getMinLogTime();
            boolean yields = isSpaceLow
                    && !isBeyondLimits
                    && dropped.isEmpty()
                    && byteCount - file.getByteCount() >= settings.getMinRetainedBytes();
            if (yields) {
                hasYielded = true;
                LOGGER.warn("the disk is low on space, so the events up to cursor={} are dropped", file.getEnd());
            }
            if (isBeyondLimits || yields || file.getByteCount() == 0) {
                dropped.add(file);
                context.droppedBytes.addAndGet(file.getByteCount());
                byteCount -= file.getByteCount();
            } else if (isSpaceLow) {
                break;
            }
        }
        return dropped;
    }

    private static void scrubFile(@Nullable EventFile file) {
        try {
            if (file != null && file.isSealed()) {
                file.scanBlocks();
            }
        } catch (StorageException e) {
            LOGGER.error("cannot verify a file of events: {}", e.getMessage());
        }
    }
}
