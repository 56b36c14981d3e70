package io.cinnabar.timetable.load;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.CinnabarException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PipelineTests {
    /** The command line maps only that form to the exit codes 4 and 5. */
    @Test
    void throwsAFailureOfTheClusterAsJoinDoes() {
        CinnabarException failure = new CinnabarException(CinnabarException.Reason.TIMEOUT, true, null, "no majority");
        assertThatThrownBy(
                        () -> Pipeline.run(Stream.of(1), 1, _ -> CompletableFuture.failedFuture(failure), (_, _) -> {}))
                .isInstanceOf(CompletionException.class)
                .hasCause(failure);
    }
}
