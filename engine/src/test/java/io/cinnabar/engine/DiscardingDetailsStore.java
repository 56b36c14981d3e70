package io.cinnabar.engine;

import io.cinnabar.engine.details.DetailsStore;
import java.util.concurrent.CompletableFuture;

/** Keeps nothing. A test overrides the call that it observes. */
class DiscardingDetailsStore implements DetailsStore {
    @Override
    public void append(long id, byte[] array, int offset, int length, int checksum) {}

    @Override
    public void release(long id, int garbageBytes, boolean isLastReference, long position) {}

    @Override
    public CompletableFuture<?> read(long id, byte[] target, int targetOffset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setRetainedPosition(long position) {}

    @Override
    public long getLiveBytes() {
        return 0;
    }
}
