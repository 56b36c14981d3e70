package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.file.FileSystem;

/**
 * Sizes and garbage limits of a {@link CheckpointStore}.
 *
 * @param fileBytes the size at which a data file is closed
 * @param ioBytes the size of one write, and the limit of one coalesced read and of one details extent
 * @param maxChainLength the number of small extents at the end of one details, above which they are merged
 * @param garbagePercent the garbage, relative to the live bytes, above which the sparsest files are rewritten
 */
public record StoreSettings(int fileBytes, int ioBytes, int maxChainLength, int garbagePercent) {
    public static final StoreSettings DEFAULT = new StoreSettings(
            /* fileBytes= */ 64 << 20, /* ioBytes= */ 1 << 20, /* maxChainLength= */ 4, /* garbagePercent= */ 25);

    /** For simulations and tests, in which a state of a few kilobytes must still span files. */
    public static final StoreSettings TINY = new StoreSettings(16 << 10, FileSystem.BLOCK_BYTES, 3, 25);

    public StoreSettings {
        if (ioBytes <= 0 || ioBytes % FileSystem.BLOCK_BYTES != 0) {
            throw new IllegalArgumentException(
                    "ioBytes=%d is not a positive multiple of %d".formatted(ioBytes, FileSystem.BLOCK_BYTES));
        }
        if (fileBytes < ioBytes || fileBytes > Location.MAX_OFFSET) {
            throw new IllegalArgumentException(
                    "fileBytes=%d is outside %d..%d".formatted(fileBytes, ioBytes, Location.MAX_OFFSET));
        }
        if (maxChainLength < 1 || garbagePercent < 1) {
            throw new IllegalArgumentException("maxChainLength=%d and garbagePercent=%d must be positive"
                    .formatted(maxChainLength, garbagePercent));
        }
    }
}
