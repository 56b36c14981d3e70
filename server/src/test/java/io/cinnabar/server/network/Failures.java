package io.cinnabar.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.CinnabarException.Reason;
import java.util.concurrent.CompletableFuture;

/** Assertions on how a request fails. */
public final class Failures {
    private Failures() {}

    public static CinnabarException assertNotApplied(CompletableFuture<?> future, Reason expectedReason) {
        return assertFailure(future, expectedReason, false);
    }

    public static CinnabarException assertOutcomeUnknown(CompletableFuture<?> future, Reason expectedReason) {
        return assertFailure(future, expectedReason, true);
    }

    private static CinnabarException assertFailure(
            CompletableFuture<?> future, Reason expectedReason, boolean isUnknown) {
        Throwable thrown = catchThrowable(future::get);
        assertThat(thrown).hasCauseInstanceOf(CinnabarException.class);
        CinnabarException failure = (CinnabarException) thrown.getCause();
        assertThat(failure.getReason()).as(failure.getMessage()).isEqualTo(expectedReason);
        assertThat(failure.isOutcomeUnknown()).as(failure.getMessage()).isEqualTo(isUnknown);
        return failure;
    }
}
