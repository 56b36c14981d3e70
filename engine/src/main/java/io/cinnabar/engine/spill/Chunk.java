package io.cinnabar.engine.spill;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Whole items of an {@link ItemBuffer}, which are read once. Not thread-safe. */
final class Chunk {
    final int length;

    private final Runnable releaser;
    private @Nullable Supplier<byte[]> loader;
    private int unreadBytes;

    /** {@code loader} returns an array that starts with the items. */
    Chunk(int length, Supplier<byte[]> loader, Runnable releaser) {
        this.length = length;
        this.loader = loader;
        this.releaser = releaser;
        unreadBytes = length;
    }

    byte[] loadBytes() {
        if (loader == null) {
            throw new IllegalStateException("the chunk of length=%d is released".formatted(length));
        }
        return loader.get();
    }

    /** Releases the chunk with its last item. */
    void markRead(int byteCount) {
        unreadBytes -= byteCount;
        if (unreadBytes == 0) {
            release();
        }
    }

    /** May be repeated. */
    void release() {
        if (loader != null) {
            loader = null;
            releaser.run();
        }
    }
}
