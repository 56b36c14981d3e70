package io.cinnabar.feed;

import java.util.concurrent.TimeUnit;

/**
 * The limits of one replica's change feed. They may differ between replicas and between runs.
 *
 * @param retentionMillis events are dropped once they are older than this, in log time
 * @param retentionBytes the oldest events are dropped beyond this size
 * @param blockBytes the size of a write, and the unit of a page
 * @param maxQueuedBytes the events that may wait for the disk before execution does
 */
public record FeedSettings(long retentionMillis, long retentionBytes, int blockBytes, long maxQueuedBytes) {
    public static final FeedSettings DEFAULT = new FeedSettings(
            /* retentionMillis= */ TimeUnit.DAYS.toMillis(7),
            /* retentionBytes= */ 4L << 30,
            /* blockBytes= */ 256 << 10,
            /* maxQueuedBytes= */ 64L << 20);

    private static final int FILE_COUNT = 128;

    /**
     * The files that a full disk retains and the next one then fit into the 128 MiB that checkpoints and the log leave free,
     * so the events that a checkpoint waits for do not wait for the space that it would free.
     */
    private static final long MAX_FILE_BYTES = 32 << 20;

    private static final int MIN_RETAINED_FILE_COUNT = 2;
    private static final int MIN_BLOCK_COUNT = 16;

    public FeedSettings {
        long minBytes = (long) MIN_BLOCK_COUNT * blockBytes;
        if (retentionMillis < 1 || retentionBytes < minBytes) {
            throw new IllegalArgumentException(
                    "the feed needs a positive retentionMillis=%d, and retentionBytes=%d of at least %d"
                            .formatted(retentionMillis, retentionBytes, minBytes));
        }
    }

    public FeedSettings withRetention(long millis, long byteCount) {
        return new FeedSettings(millis, byteCount, blockBytes, maxQueuedBytes);
    }

    /** Returns the size at which a file ends. Retention drops whole files. */
    long getFileBytes() {
        return Math.clamp(retentionBytes / FILE_COUNT, blockBytes, MAX_FILE_BYTES);
    }

    /** Returns the span of log time at which a file ends. */
    long getFileMillis() {
        return Math.max(1000, retentionMillis / FILE_COUNT);
    }

    /** Returns the size down to which the feed yields on a disk that is low on space. */
    long getMinRetainedBytes() {
        return Math.max((long) MIN_BLOCK_COUNT * blockBytes, MIN_RETAINED_FILE_COUNT * getFileBytes());
    }
}
