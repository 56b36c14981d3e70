package io.cinnabar.client.named;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.CinnabarException.Reason;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.DepartureLookup;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** The path by which operations reach the cluster: a {@link CinnabarClient}, or a replica's own request path. */
public interface OperationSubmitter {
    /** Executes {@code operation}. A null {@code requestId} marks a read, or a command that no caller repeats. */
    <R> CompletableFuture<R> submit(Operation<R> operation, @Nullable UUID requestId);

    /** Executes {@code reads} at one log position. Only {@link DepartureLister} needs it. */
    default <R> CompletableFuture<List<R>> submitTogether(List<? extends Operation<R>> reads) {
        throw new UnsupportedOperationException(getClass().getName() + " does not implement submitTogether");
    }

    /** Returns a submitter whose commands are those of a token. The default suits one whose connection has the token. */
    default OperationSubmitter withTokenName(String tokenName) {
        return this;
    }

    /** Returns a submitter that sends all reads to one serving replica. The default suits one that has a single replica. */
    default CompletableFuture<OperationSubmitter> pinReplica() {
        return CompletableFuture.completedFuture(this);
    }

    /** Returns whether {@code failure} is the cluster's refusal of an attempt's request id. */
    default boolean isRequestIdReused(Throwable failure) {
        return failure instanceof CinnabarException refused && refused.getReason() == Reason.REQUEST_ID_REUSED;
    }

    /** Returns what to report for {@code failure} while an earlier attempt of the same call may still take effect. */
    default Throwable markOutcomeUnknown(Throwable failure) {
        if (failure instanceof CinnabarException refused) {
            return refused.withUnknownOutcome();
        } else if (failure instanceof RejectedExecutionException) {
            return new CinnabarException(Reason.BACKPRESSURE, true, null, String.valueOf(failure.getMessage()));
        } else if (failure instanceof IllegalArgumentException) {
            return new CinnabarException(Reason.MALFORMED, true, null, String.valueOf(failure.getMessage()));
        }
        return failure;
    }

    /** Returns a submitter whose commands can be repeated under their request id for {@code retention}. */
    static OperationSubmitter forClient(CinnabarClient client, Duration retention) {
        return new OperationSubmitter() {
            @Override
            public <R> CompletableFuture<R> submit(Operation<R> operation, @Nullable UUID requestId) {
                return requestId == null ? client.submit(operation) : client.submit(operation, requestId, retention);
            }

            @Override
            public <R> CompletableFuture<List<R>> submitTogether(List<? extends Operation<R>> reads) {
                return client.submitTogether(reads);
            }

            @Override
            public CompletableFuture<OperationSubmitter> pinReplica() {
                return client.findAnsweringReplica(new DepartureLookup(0))
                        .thenApply(replicaId -> new OperationSubmitter() {
                            @Override
                            public <R> CompletableFuture<R> submit(Operation<R> read, @Nullable UUID requestId) {
                                return client.submitTo(replicaId, read);
                            }
                        });
            }
        };
    }
}
