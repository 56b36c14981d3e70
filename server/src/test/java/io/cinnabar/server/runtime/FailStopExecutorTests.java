package io.cinnabar.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class FailStopExecutorTests {
    @Test
    void noTaskRunsAfterAFailure() {
        List<String> events = new ArrayList<>();
        Executor executor = new FailStopExecutor(Runnable::run, (_, failure) -> events.add(failure.getMessage()));

        executor.execute(() -> events.add("before"));
        executor.execute(() -> {
            throw new AssertionError("failure");
        });
        executor.execute(() -> events.add("after"));

        assertThat(events).containsExactly("before", "failure");
    }
}
