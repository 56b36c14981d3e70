package io.cinnabar.benchmark.system;

import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.ResultCallback;
import io.cinnabar.protocol.Operation;
import java.util.concurrent.CompletableFuture;

/** A client of the system under test. One thread submits; callbacks may run on any thread. */
public interface Session extends AutoCloseable {
    /** Sends a command or read without blocking. Calls {@code callback} exactly once, within a bounded time. */
    <R> void submit(Operation<R> operation, ResultCallback<R> callback);

    default <R> CompletableFuture<R> submit(Operation<R> operation) {
        CompletableFuture<R> future = new CompletableFuture<>();
        submit(operation, new ResultCallback<>() {
            @Override
            public void onResult(R result) {
                future.complete(result);
            }

            @Override
            public void onFailure(CinnabarException failure) {
                future.completeExceptionally(failure);
            }
        });
        return future;
    }

    @Override
    void close();
}
