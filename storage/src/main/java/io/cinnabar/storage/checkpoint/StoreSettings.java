package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.file.FileSystem;

/**
 * Sizes and garbage limits of a {@link CheckpointStore}.
 *
 * @param fileBytes the size at which a data file is closed
 * @param chunkBytes the limit of the chunks into which a checkpoint divides an image
 * @param runBytes the usual size of a {@link DetailsRun}
 * @param garbagePercent the garbage in details files, relative to the state, above which the sparsest are rewritten
 * @param minAdoptedCommandBytes the mean size of an entry's commands from which their details may stay in the log file
 */
public record StoreSettings(
        int fileBytes, int chunkBytes, int runBytes, int garbagePercent, int minAdoptedCommandBytes) {
    public static final StoreSettings DEFAULT = new StoreSettings(
            /* fileBytes= */ 64 << 20,
            /* chunkBytes= */ 1 << 20,
            /* runBytes= */ 4 << 20,
            /* garbagePercent= */ 100,
            /* minAdoptedCommandBytes= */ 200);

    /** For simulations and tests, in which a state of a few kilobytes must still span files. */
    public static final StoreSettings TINY = new StoreSettings(16 << 10, FileSystem.BLOCK_BYTES, 2 << 10, 25, 0);

    public StoreSettings {
        if (fileBytes < 1 || chunkBytes < 1 || runBytes < 1 || garbagePercent < 1) {
            throw new IllegalArgumentException(
                    "fileBytes=%d, chunkBytes=%d, runBytes=%d and garbagePercent=%d must be positive"
                            .formatted(fileBytes, chunkBytes, runBytes, garbagePercent));
        }
    }

    /** The store leaves room for two files to the log, the metadata and the work that frees space. */
    long getReservedBytes() {
        return 2L * fileBytes;
    }
}
