package io.cinnabar.server;

import io.cinnabar.api.endpoint.HttpApi;
import io.cinnabar.api.http.HttpSettings;
import io.cinnabar.replica.AbandonedHistoryException;
import io.cinnabar.transport.RemovedReplicaException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the processes of voters and readers have in common: the HTTP port, the failure of a task, and the stop. */
public abstract sealed class AbstractServer implements AutoCloseable permits Server, ReaderServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Server.class);
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration MAX_HTTP_DELAY = Duration.ofSeconds(1);

    /** Closed from first to last. */
    final ArrayDeque<Runnable> closeActions = new ArrayDeque<>();

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private volatile @Nullable HttpApi httpApi;

    abstract boolean isServing();

    abstract HttpApi createHttpApi(HttpSettings settings) throws IOException;

    /** Refuses new requests, and runs {@code listener} once the process may end. */
    abstract void startDrain(Runnable listener);

    /** Follows {@link #drain}, and lets the next start trust the data directory. */
    public void recordCleanStop() {}

    /**
     * Opens the HTTP port, for a replica of the inventory. That loads many classes, so it happens in the background, and
     * only after the rejoin has ended or has had a second. Being unable to listen is a {@link #getFailure failure}.
     */
    public final CompletableFuture<HttpApi> startHttp(HttpSettings settings) {
        CompletableFuture<HttpApi> started = new CompletableFuture<>();
        Thread.ofPlatform().name("http-start").daemon().start(() -> {
            long startNanos = System.nanoTime();
            while (!isServing() && System.nanoTime() - startNanos < MAX_HTTP_DELAY.toNanos()) {
                LockSupport.parkNanos(MAX_HTTP_DELAY.toNanos() / 50);
            }
            try {
                openHttpPort(settings, started);
            } catch (IOException | RuntimeException e) {
                started.completeExceptionally(e);
                onTaskFailure(Thread.currentThread(), e);
            }
        });
        return started;
    }

    /**
     * Completes with the first exception of any task, such as a failed sync. The replica's state is then undefined, so
     * the process must exit without draining.
     */
    public final CompletableFuture<Throwable> getFailure() {
        return failure;
    }

    /** Refuses new requests, hands over leadership, and waits a few seconds at most for the admitted requests. */
    public final void drain() {
        CompletableFuture<Boolean> isDrained = new CompletableFuture<>();
        startDrain(() -> isDrained.complete(true));
        isDrained.completeOnTimeout(false, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        LOGGER.info("stopping: isDrained={}", isDrained.join());
        HttpApi api = httpApi;
        if (api != null) {
            // The replica has only queued the last results for the event loops.
            api.drain(RESPONSE_TIMEOUT);
        }
    }

    @Override
    public final synchronized void close() {
        while (!closeActions.isEmpty()) {
            closeActions.remove().run();
        }
    }

    final void onTaskFailure(Thread thread, Throwable cause) {
        if (cause instanceof RemovedReplicaException || cause instanceof AbandonedHistoryException) {
            LOGGER.warn("{}", cause.getMessage());
        } else {
            LOGGER.error("the replica stops, because a task failed on thread={}", thread.getName(), cause);
        }
        failure.complete(cause);
    }

    private synchronized void openHttpPort(HttpSettings settings, CompletableFuture<HttpApi> started)
            throws IOException {
        if (closeActions.isEmpty()) {
            started.cancel(false);
            return;
        }
        HttpApi api = createHttpApi(settings);
        closeActions.addFirst(api::close);
        httpApi = api;
        started.complete(api);
    }
}
