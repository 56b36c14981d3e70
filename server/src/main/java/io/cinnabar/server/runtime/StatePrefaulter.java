package io.cinnabar.server.runtime;

import io.cinnabar.engine.memory.NativeHeap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Touches native memory before the state needs it. A virtual machine takes about 5 ms to fault in a huge page, and
 * threads that allocate at the same time would all wait for the same page. See journal/tail-latency.md.
 */
public final class StatePrefaulter implements AutoCloseable {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Enough for the indexes and undo logs of a few seconds. */
    private static final long MAX_RESERVE_BYTES = 96L << 20;

    private final NativeHeap heap = NativeHeap.SHARED;
    private final Runnable imagePrefaulter;
    private volatile boolean isClosed;

    public StatePrefaulter(Runnable imagePrefaulter) {
        this.imagePrefaulter = imagePrefaulter;
    }

    public void start() {
        Thread.ofPlatform().name("prefault").daemon().start(this::keepReserve);
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void keepReserve() {
        while (!isClosed) {
            if (!heap.prefault(Math.min(heap.getFootprintBytes() / 2, MAX_RESERVE_BYTES))) {
                imagePrefaulter.run();
                LockSupport.parkNanos(INTERVAL_NANOS);
            }
        }
    }
}
