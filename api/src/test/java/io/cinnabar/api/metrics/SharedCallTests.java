package io.cinnabar.api.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedCallTests {
    private final List<CompletableFuture<String>> executions = new ArrayList<>();
    private final SharedCall<String> call = new SharedCall<>(
            () -> {
                executions.add(new CompletableFuture<>());
                return executions.getLast();
            },
            Runnable::run);

    @Test
    void callersDuringAnExecutionShareTheNext() {
        CompletableFuture<String> first = call.requestResult();
        List<CompletableFuture<String>> later = List.of(call.requestResult(), call.requestResult());
        assertThat(executions).hasSize(1);

        executions.getFirst().complete("old");
        assertThat(first).isCompletedWithValue("old");
        assertThat(later).noneMatch(CompletableFuture::isDone);

        executions.getLast().complete("new");
        assertThat(later).allSatisfy(result -> assertThat(result).isCompletedWithValue("new"));
        assertThat(executions).hasSize(2);
    }

    @Test
    void aFailedExecutionOrACancelledCallerAffectsNoOtherCaller() {
        CompletableFuture<String> failed = call.requestResult();
        call.requestResult().cancel(false);
        CompletableFuture<String> waiting = call.requestResult();

        executions.getFirst().completeExceptionally(new IllegalStateException());
        executions.getLast().complete("result");

        assertThat(failed).isCompletedExceptionally();
        assertThat(waiting).isCompletedWithValue("result");
    }
}
