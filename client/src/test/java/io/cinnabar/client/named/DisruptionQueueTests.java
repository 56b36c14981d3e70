package io.cinnabar.client.named;

import static io.cinnabar.client.named.DisruptionQueue.MAX_RUNNING_COUNT;
import static io.cinnabar.client.named.DisruptionQueue.MAX_WAITING_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DisruptionQueueTests {
    private final DisruptionQueue queue = new DisruptionQueue();
    private final List<CompletableFuture<String>> startedRuns = new ArrayList<>();

    @Test
    void eachEndedRunStartsTheOldestWaitingOne() {
        List<CompletableFuture<String>> results = submitRuns(MAX_RUNNING_COUNT + 3);
        assertThat(startedRuns).hasSize(MAX_RUNNING_COUNT);

        startedRuns.get(0).complete("first");
        startedRuns.get(1).completeExceptionally(new IllegalStateException());
        assertThat(startedRuns).hasSize(MAX_RUNNING_COUNT + 2);

        startedRuns.get(MAX_RUNNING_COUNT).complete("queued");
        assertThat(results.get(MAX_RUNNING_COUNT)).isCompletedWithValue("queued");
    }

    @Test
    void runThatThrowsReleasesItsPermit() {
        for (int index = 0; index <= MAX_RUNNING_COUNT; index++) {
            CompletableFuture<String> result = queue.submitRun(Runnable::run, () -> {
                throw new IllegalArgumentException();
            });
            assertThat(result).isDone();
            assertThatThrownBy(result::join).hasCauseInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void fullQueueRefusesARun() {
        submitRuns(MAX_RUNNING_COUNT + MAX_WAITING_COUNT);

        CompletableFuture<String> result = submitRuns(1).get(0);
        assertThat(result).isDone();
        assertThatThrownBy(result::join).hasCauseInstanceOf(RejectedExecutionException.class);
    }

    private List<CompletableFuture<String>> submitRuns(int runCount) {
        return Stream.generate(() -> queue.submitRun(Runnable::run, () -> {
                    startedRuns.add(new CompletableFuture<>());
                    return startedRuns.get(startedRuns.size() - 1);
                }))
                .limit(runCount)
                .toList();
    }
}
