package io.cinnabar.client.transport;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop that polls at intervals while many of its requests are in progress, like a network interface with interrupt
 * moderation. Events then share one wake-up, and their senders wake no thread. A loop with few requests, or one that is
 * busy for the whole interval, never waits. See journal/http-peak.md.
 */
public final class ModeratedEventLoop extends SingleThreadIoEventLoop {
    private static final int MIN_REQUEST_COUNT = 8;
    private static final long INTERVAL_NANOS_PER_REQUEST = 40_000;
    private static final long MAX_INTERVAL_NANOS = 2_000_000;

    private int requestCount;
    private long pollNanos;

    ModeratedEventLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlerFactory) {
        super(parent, executor, handlerFactory);
    }

    /** Changes the number of requests in progress by {@code delta}. Confined to this loop. */
    public void addRequestCount(int delta) {
        requestCount += delta;
    }

    static long computeIntervalNanos(int requestCount) {
        return requestCount < MIN_REQUEST_COUNT
                ? 0
                : Math.min(MAX_INTERVAL_NANOS, requestCount * INTERVAL_NANOS_PER_REQUEST);
    }

    @Override
    protected int runIo() {
        long intervalNanos = computeIntervalNanos(requestCount);
        if (intervalNanos > 0) {
            LockSupport.parkNanos(Math.min(intervalNanos, pollNanos + intervalNanos - System.nanoTime()));
            pollNanos = System.nanoTime();
        }
        return super.runIo();
    }
}
