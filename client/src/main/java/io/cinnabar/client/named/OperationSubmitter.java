package io.cinnabar.client.named;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.protocol.Operation;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The path by which operations reach the cluster: a {@link CinnabarClient}, or a replica's own request path. */
public interface OperationSubmitter {
    /** Executes {@code operation}. A null {@code requestId} marks a read, or a command that no caller repeats. */
    <R> CompletableFuture<R> submit(Operation<R> operation, @Nullable UUID requestId);

    /** Returns a submitter whose commands can be repeated under their request id for {@code retention}. */
    static OperationSubmitter forClient(CinnabarClient client, Duration retention) {
        return new OperationSubmitter() {
            @Override
            public <R> CompletableFuture<R> submit(Operation<R> operation, @Nullable UUID requestId) {
                return requestId == null ? client.submit(operation) : client.submit(operation, requestId, retention);
            }
        };
    }
}
