package io.cinnabar.api.endpoint;

import static io.cinnabar.api.endpoint.DefinitionReadQueue.MAX_STARTED_COUNT;
import static io.cinnabar.api.endpoint.DefinitionReadQueue.MAX_WAIT;
import static io.cinnabar.api.endpoint.DefinitionReadQueue.MAX_WAITING_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DefinitionReadQueueTests {
    private final List<Integer> startedCounts = new ArrayList<>();
    private final CompletableFuture<Void> firstReads = new CompletableFuture<>();
    private long nowNanos;
    private final DefinitionReadQueue queue = new DefinitionReadQueue(() -> nowNanos);

    @Test
    void startsWaitingRequestsInOrderOfTheirDefinitionCount() {
        queue.scheduleReads(MAX_STARTED_COUNT, () -> firstReads);
        List<CompletableFuture<Void>> results =
                Stream.of(8, 64, 1).map(this::scheduleReads).toList();
        assertThat(startedCounts).isEmpty();

        firstReads.completeExceptionally(new IllegalStateException());
        assertThat(startedCounts).containsExactly(1, 8, 64);
        assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
    }

    @Test
    void refusesTheLargestRequestOfAFullQueueWithoutStartingIt() {
        queue.scheduleReads(MAX_STARTED_COUNT, () -> firstReads);
        CompletableFuture<Void> largest = scheduleReads(2);
        for (int index = 1; index < MAX_WAITING_COUNT; index++) {
            scheduleReads(1);
        }
        assertOverloaded(largest);

        firstReads.complete(null);
        assertThat(startedCounts).hasSize(MAX_WAITING_COUNT - 1).doesNotContain(2);
    }

    @Test
    void refusesARequestWhoseWaitExceedsTheTimeoutWithoutStartingIt() {
        queue.scheduleReads(MAX_STARTED_COUNT, () -> firstReads);
        CompletableFuture<Void> late = scheduleReads(8);
        nowNanos += MAX_WAIT.toNanos();
        scheduleReads(1);
        nowNanos++;

        firstReads.complete(null);
        assertOverloaded(late);
        assertThat(startedCounts).containsExactly(1);
    }

    private CompletableFuture<Void> scheduleReads(int definitionCount) {
        return queue.scheduleReads(definitionCount, () -> {
            startedCounts.add(definitionCount);
            return CompletableFuture.completedFuture(null);
        });
    }

    private static void assertOverloaded(CompletableFuture<Void> result) {
        assertThat(result.exceptionNow()).hasMessage("urn:cinnabar:problem:overloaded");
    }
}
