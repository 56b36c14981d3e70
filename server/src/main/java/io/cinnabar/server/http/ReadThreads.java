package io.cinnabar.server.http;

import io.cinnabar.client.transport.Transport;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * The threads that decode the results of reads and encode their responses. That takes milliseconds for a large
 * departure, so on the connections' event loops a burst of reads would delay every command. Thread-safe.
 */
final class ReadThreads {
    /** Per thread. Further reads wait unstarted, where they hold no result and cause the replica no work. */
    static final int MAX_STARTED_COUNT = 256;

    private record Read(
            Function<Executor, CompletableFuture<Response>> handler,
            BooleanSupplier isConnected,
            long deadlineNanos,
            CompletableFuture<Response> response) {}

    private final EventLoopGroup eventLoops;
    private final Map<Executor, ReadQueue> queues = new HashMap<>();
    private final long maxWaitNanos;

    /** The connection limit does not bound the reads, because a read outlives a closed connection. */
    private final Semaphore permits;

    ReadThreads(HttpSettings settings) {
        eventLoops = Transport.createEventLoops("http-read", settings.threadCount());
        eventLoops.forEach(eventLoop -> queues.put(eventLoop, new ReadQueue(eventLoop)));
        maxWaitNanos = settings.transferTimeout().toNanos();
        permits = new Semaphore(settings.maxConnectionCount());
    }

    EventLoopGroup getEventLoops() {
        return eventLoops;
    }

    /** Calls {@code handler} on a read thread, with that thread. It must not throw, and its future completes there. */
    CompletableFuture<Response> submit(
            Function<Executor, CompletableFuture<Response>> handler, BooleanSupplier isConnected) {
        if (!permits.tryAcquire()) {
            return refuseRead("the reads in progress have reached maxConnectionCount");
        }
        Read read = new Read(handler, isConnected, System.nanoTime() + maxWaitNanos, new CompletableFuture<>());
        ReadQueue queue = Objects.requireNonNull(queues.get(eventLoops.next()));
        Transport.tryExecute(queue.eventLoop, () -> {
            queue.waitingReads.add(read);
            queue.startNextRead();
        });
        return read.response();
    }

    private static CompletableFuture<Response> refuseRead(String reason) {
        return CompletableFuture.failedFuture(new ProblemException(ProblemType.OVERLOADED, reason));
    }

    /** Confined to its thread. */
    private final class ReadQueue {
        final Executor eventLoop;
        final Queue<Read> waitingReads = new ArrayDeque<>();
        private int startedCount;

        ReadQueue(Executor eventLoop) {
            this.eventLoop = eventLoop;
        }

        void startNextRead() {
            if (startedCount == MAX_STARTED_COUNT || waitingReads.isEmpty()) {
                return;
            }
            Read read = waitingReads.remove();
            startedCount++;
            CompletableFuture<Response> response =
                    read.isConnected().getAsBoolean() && System.nanoTime() - read.deadlineNanos() < 0
                            ? read.handler().apply(eventLoop)
                            : refuseRead("the read timed out behind other reads");
            response.whenComplete((value, failure) -> {
                startedCount--;
                permits.release();
                if (!waitingReads.isEmpty()) {
                    // A task of its own, because reads that complete at once would recurse.
                    Transport.tryExecute(eventLoop, this::startNextRead);
                }
                if (failure == null) {
                    read.response().complete(value);
                } else {
                    read.response().completeExceptionally(failure);
                }
            });
        }
    }
}
