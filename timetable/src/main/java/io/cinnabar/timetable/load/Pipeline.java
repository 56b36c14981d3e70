package io.cinnabar.timetable.load;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs many asynchronous requests with a bounded number in flight. */
final class Pipeline {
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
                consumer.accept(oldest.getKey(), oldest.getValue().join());
            }
        }
    }
}
