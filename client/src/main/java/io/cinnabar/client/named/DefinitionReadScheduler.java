package io.cinnabar.client.named;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Decides when a request may read the definitions that are not cached. */
public interface DefinitionReadScheduler {
    DefinitionReadScheduler IMMEDIATE = (definitionCount, reads) -> reads.get();

    /** Returns the outcome of {@code reads}, which does not throw, or a failure without having called it. */
    CompletableFuture<Void> scheduleReads(int definitionCount, Supplier<CompletableFuture<Void>> reads);
}
