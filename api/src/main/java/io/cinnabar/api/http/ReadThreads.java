package io.cinnabar.api.http;

import io.cinnabar.client.transport.Transport;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The threads that decode the results of reads and encode their responses. That takes milliseconds for a large
 * departure, so on the connections' event loops a burst of reads would delay every command. Reads that are
 * {@link ReadClassifier predicted} to be large have other threads than small ones. Thread-safe.
 */
final class ReadThreads {
    /**
     * Per thread. Further reads wait unstarted, where they hold no result and cause the replica no work. A route that has
     * no started read may exceed it by one, so that a burst on one route does not block the others.
     */
    static final int MAX_STARTED_COUNT = 256;

    private record Read(
            long target,
            Function<Executor, CompletableFuture<Response>> handler,
            BooleanSupplier isConnected,
            long deadlineNanos,
            CompletableFuture<Response> response) {}

    private final EventLoopGroup smallReadLoops;
    private final EventLoopGroup largeReadLoops;
    private final ReadClassifier classifier = new ReadClassifier();
    private final Map<Executor, ReadQueue> queues = new HashMap<>();
    private final long maxWaitNanos;

    /** The connection limit does not bound the reads, because a read outlives a closed connection. */
    private final Semaphore permits;

    ReadThreads(HttpSettings settings) {
        smallReadLoops = Transport.createEventLoops("http-read", settings.threadCount());
        largeReadLoops = Transport.createEventLoops("http-large-read", Math.ceilDiv(settings.threadCount(), 2));
        for (EventLoopGroup group : getEventLoopGroups()) {
            group.forEach(eventLoop -> queues.put(eventLoop, new ReadQueue(eventLoop)));
        }
        maxWaitNanos = settings.transferTimeout().toNanos();
        permits = new Semaphore(settings.maxConnectionCount());
    }

    List<EventLoopGroup> getEventLoopGroups() {
        return List.of(smallReadLoops, largeReadLoops);
    }

    /**
     * Calls {@code handler} on a read thread, with that thread. It must not throw, and its future completes there.
     *
     * @param target from {@link ReadClassifier#hashTarget}
     */
    CompletableFuture<Response> submit(
            String routePath,
            long target,
            Function<Executor, CompletableFuture<Response>> handler,
            BooleanSupplier isConnected) {
        if (!permits.tryAcquire()) {
            return refuseRead("the reads in progress have reached maxConnectionCount");
        }
        Read read = new Read(target, handler, isConnected, System.nanoTime() + maxWaitNanos, new CompletableFuture<>());
        EventLoopGroup eventLoops = classifier.classifyNewRead(target) ? largeReadLoops : smallReadLoops;
        ReadQueue queue = Objects.requireNonNull(queues.get(eventLoops.next()));
        Transport.tryExecute(queue.eventLoop, () -> {
            queue.routeQueues
                    .computeIfAbsent(routePath, _ -> new RouteQueue())
                    .waitingReads
                    .add(read);
            queue.startNextRead();
        });
        return read.response();
    }

    private static CompletableFuture<Response> refuseRead(String reason) {
        return CompletableFuture.failedFuture(new ProblemException(ProblemType.OVERLOADED, reason));
    }

    private static boolean isLarge(Response response) {
        return response.body().length > ReadClassifier.MAX_SMALL_RESPONSE_BYTES || response.continuation() != null;
    }

    /** Any other failure, such as overload, says nothing about the size of a response. */
    private static boolean isNotFound(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof ProblemException problem
                && problem.getProblem().status() == HttpResponseStatus.NOT_FOUND.code();
    }

    private static final class RouteQueue {
        final Queue<Read> waitingReads = new ArrayDeque<>();
        int startedCount;
    }

    /** Confined to its thread. */
    private final class ReadQueue {
        final Executor eventLoop;
        final Map<String, RouteQueue> routeQueues = new HashMap<>();
        private int startedCount;

        ReadQueue(Executor eventLoop) {
            this.eventLoop = eventLoop;
        }

        /** Returns the route with the fewest started reads among those with waiting reads. */
        private @Nullable RouteQueue findNextRoute() {
            RouteQueue next = null;
            for (RouteQueue route : routeQueues.values()) {
                if (!route.waitingReads.isEmpty() && (next == null || route.startedCount < next.startedCount)) {
                    next = route;
                }
            }
            return next;
        }

        void startNextRead() {
            RouteQueue route = findNextRoute();
            if (route == null || (startedCount >= MAX_STARTED_COUNT && route.startedCount > 0)) {
                return;
            }
            Read read = route.waitingReads.remove();
            route.startedCount++;
            startedCount++;
            CompletableFuture<Response> response =
                    read.isConnected().getAsBoolean() && System.nanoTime() - read.deadlineNanos() < 0
                            ? read.handler().apply(eventLoop)
                            : refuseRead("the read timed out behind other reads");
            response.whenComplete((value, failure) -> {
                route.startedCount--;
                startedCount--;
                permits.release();
                if (failure == null) {
                    classifier.recordResponse(read.target(), isLarge(value));
                } else if (isNotFound(failure)) {
                    classifier.recordResponse(read.target(), false);
                }
                if (findNextRoute() != null) {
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
