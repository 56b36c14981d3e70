package io.cinnabar.benchmark.system;

import io.cinnabar.protocol.Operation;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Sends many requests outside the measured load. */
public final class BulkRequests {
    private static final int WINDOW = 1024;

    private BulkRequests() {}

    /** Sends the operations with a bounded number in flight, and passes their results, in order, to the consumer. */
    public static <R> void submitAll(Session session, Stream<? extends Operation<R>> operations, Consumer<R> consumer) {
        ArrayDeque<CompletableFuture<R>> replies = new ArrayDeque<>();
        for (Iterator<? extends Operation<R>> iterator = operations.iterator(); iterator.hasNext(); ) {
            replies.add(session.submit(iterator.next()));
            if (replies.size() == WINDOW) {
                consumer.accept(replies.remove().join());
            }
        }
        replies.forEach(reply -> consumer.accept(reply.join()));
    }
}
