package io.cinnabar.timetable.load;

import io.cinnabar.client.CinnabarException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs many asynchronous requests with a bounded number in flight. */
final class Pipeline {
    /** Requests in flight. Each round trip waits for a sync, so a load's time is inversely proportional to this. */
    static final int WINDOW = 2048;

    /** Lower, because each request holds a definition, and the first page of a {@link ManifestReader}. */
    static final int MANIFEST_WINDOW = 256;

    private Pipeline() {}

    /** Calls {@code consumer} on the calling thread, in the order of {@code items}. The first failure is thrown. */
    static <T, R> void run(
            Stream<T> items, int window, Function<T, CompletableFuture<R>> request, BiConsumer<T, R> consumer) {
        Deque<Map.Entry<T, CompletableFuture<R>>> inFlight = new ArrayDeque<>();
        Iterator<T> remaining = items.iterator();
        while (remaining.hasNext() || !inFlight.isEmpty()) {
            if (remaining.hasNext() && inFlight.size() < window) {
                T item = remaining.next();
                inFlight.add(Map.entry(item, request.apply(item)));
            } else {
                Map.Entry<T, CompletableFuture<R>> oldest = inFlight.remove();
                consumer.accept(oldest.getKey(), getResult(oldest.getValue()));
            }
        }
    }

    static <R> R getResult(CompletableFuture<R> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            // A failure of the cluster stays wrapped, as that of any other joined request.
            throw e.getCause() instanceof RuntimeException cause && !(cause instanceof CinnabarException) ? cause : e;
        }
    }
}
