package io.cinnabar.storage.log;

import io.cinnabar.storage.file.FileSystem;

/**
 * The sizes of a {@link Log}. They may change between runs.
 *
 * @param minFileBytes the size of new files while the log is small; later they are as large as the whole log
 * @param maxFileBytes the largest size of a new file; while no spare file is ready, the last file is extended
 *     up to four times this size
 * @param retentionBytes the size up to which entries below the checkpoint are kept for peers
 */
public record LogSettings(int minFileBytes, int maxFileBytes, long retentionBytes) {
    public static final int SMALLEST_FILE_BYTES = 2 * FileSystem.BLOCK_BYTES;
    public static final int LARGEST_FILE_BYTES = 64 << 20;
    public static final LogSettings DEFAULT = forRetention(4L << 30);

    static final int MAX_EXTENSION_FACTOR = 4;

    private static final int DEFAULT_MIN_FILE_BYTES = 4 << 20;
    private static final int FILES_PER_RETENTION = 64;

    public LogSettings {
        if (minFileBytes < SMALLEST_FILE_BYTES || minFileBytes > maxFileBytes || maxFileBytes > LARGEST_FILE_BYTES) {
            throw new IllegalArgumentException("expected %d <= minFileBytes=%d <= maxFileBytes=%d <= %d"
                    .formatted(SMALLEST_FILE_BYTES, minFileBytes, maxFileBytes, LARGEST_FILE_BYTES));
        }
        if (retentionBytes < 0) {
            throw new IllegalArgumentException("retentionBytes=%d is negative".formatted(retentionBytes));
        }
    }

    /** Derives the file sizes from {@code retentionBytes}. A few KiB give the tiny files that simulations need. */
    public static LogSettings forRetention(long retentionBytes) {
        int maxFileBytes = Math.clamp(retentionBytes / FILES_PER_RETENTION, SMALLEST_FILE_BYTES, LARGEST_FILE_BYTES);
        return new LogSettings(Math.min(DEFAULT_MIN_FILE_BYTES, maxFileBytes), maxFileBytes, retentionBytes);
    }

    int getMaxExtendedFileBytes() {
        return MAX_EXTENSION_FACTOR * maxFileBytes;
    }
}
