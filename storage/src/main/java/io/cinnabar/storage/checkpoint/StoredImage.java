package io.cinnabar.storage.checkpoint;

import java.util.List;
import java.util.function.Predicate;

/**
 * One partition of a checkpoint. Its chunks, applied in order to {@code length} zeros, give its image at log index
 * {@code index}: first those of a whole image, then those of each later delta.
 */
public record StoredImage(long index, int length, long hash, List<Chunk> chunks) {
    /** Stands for a partition of which nothing is stored. It reads as an empty image. */
    public static final StoredImage NONE = new StoredImage(-1, 0, 0, List.of());

    /** Ordinary checkpoints keep all chains together below this multiple of the images. */
    private static final int MAX_CHAIN_FACTOR = 2;

    /** Lines of the image at log index {@code index}. */
    public record Chunk(long index, Extent extent) {}

    /** Returns the bytes that loading reads. */
    public long getChainBytes() {
        long chainBytes = 0;
        for (Chunk chunk : chunks) {
            chainBytes += chunk.extent.length();
        }
        return chainBytes;
    }

    /** Returns whether even a writer that prefers deltas must write the image whole. */
    public boolean isChainTooLong() {
        return getChainBytes() > (long) MAX_CHAIN_FACTOR * length;
    }

    /** Returns whether {@code condition} holds for the file of any chunk. */
    public boolean usesFile(Predicate<DataFile> condition) {
        for (Chunk chunk : chunks) {
            if (condition.test(chunk.extent.file())) {
                return true;
            }
        }
        return false;
    }
}
