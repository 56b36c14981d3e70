package io.cinnabar.server.runtime;

import io.cinnabar.engine.memory.NativeHeap;
import io.cinnabar.server.replica.MemoryForecast;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Touches native memory before the state needs it. A virtual machine takes about 5 ms to fault in a huge page, and
 * threads that allocate at the same time would all wait for the same page. See journal/tail-latency.md.
 */
public final class StatePrefaulter implements AutoCloseable {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_GROWTH_BYTES = 96L << 20;

    private static final long LOADING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A large state is loaded on demand, so most of it is not needed yet. */
    private static final long MAX_LOADING_LEAD_BYTES = 1L << 30;

    static final int PARALLEL_THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 3, 1, 8);

    private final NativeHeap heap = NativeHeap.SHARED;
    private final Supplier<MemoryForecast> forecasts;
    private volatile boolean isClosed;

    public StatePrefaulter(Supplier<MemoryForecast> forecasts) {
        this.forecasts = forecasts;
    }

    public void start() {
        Thread.Builder builder = Thread.ofPlatform().name("prefault-", 0).daemon();
        builder.start(this::keepReserve);
        for (int index = 0; index < PARALLEL_THREAD_COUNT; index++) {
            builder.start(this::prefaultForLoading);
        }
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void keepReserve() {
        while (!isClosed) {
            long growthBytes = Math.min(heap.getFootprintBytes() / 8, MAX_GROWTH_BYTES);
            if (!heap.prefault(growthBytes + forecasts.get().copyBytes())) {
                LockSupport.parkNanos(INTERVAL_NANOS);
            }
        }
    }

    /** Ends with the first recovery, since a later one reuses the memory of the state that it replaces. */
    private void prefaultForLoading() {
        while (!isClosed && forecasts.get().isRecovering()) {
            if (!heap.prefault(Math.min(forecasts.get().loadBytes(), MAX_LOADING_LEAD_BYTES))) {
                LockSupport.parkNanos(LOADING_INTERVAL_NANOS);
            }
        }
    }
}
