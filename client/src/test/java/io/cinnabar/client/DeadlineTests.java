package io.cinnabar.client;

import static io.cinnabar.client.RouterFixture.LOG_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.RouterFixture.SentFrame;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The deadlines of commands when replies are late or have an old log time. The request timeout is 10 s. */
final class DeadlineTests {
    private final RouterFixture fixture = new RouterFixture();

    @Test
    void lateReplyDoesNotSetTheEstimateBack() {
        fixture.submit(true);
        SentFrame delayed = fixture.takeRequest();
        fixture.passMillis(250);
        fixture.answer(delayed, ResultCode.EXECUTED, LOG_TIME + 1);

        fixture.submit(true);
        assertThat(getDeadline(fixture.takeRequest())).isEqualTo(LOG_TIME + 10_250);
    }

    @Test
    void pongOfALaggingReplicaDoesNotSetTheEstimateBack() {
        fixture.submit(true);
        fixture.refuse(fixture.takeRequest(), Refusal.NO_LEADER);
        fixture.answer(fixture.takeRequest(), ResultCode.EXECUTED);
        fixture.passMillis(4_000);
        fixture.recoverEndpoints(LOG_TIME + 1);

        fixture.submit(true);
        assertThat(getDeadline(fixture.takeRequest())).isEqualTo(LOG_TIME + 14_000);
    }

    @Test
    void commandThatMissedAnOutdatedDeadlineIsSentWithACurrentOne() {
        CompletableFuture<String> future = fixture.submit(true);
        fixture.answer(fixture.takeRequest(), ResultCode.DEADLINE_EXCEEDED, LOG_TIME + 12_000);

        assertThat(future).isNotDone();
        SentFrame corrected = fixture.takeRequest();
        assertThat(getDeadline(corrected)).isEqualTo(LOG_TIME + 22_000);
        fixture.answer(corrected, ResultCode.RESULT_STORE_FULL, LOG_TIME + 12_000);
        assertThat(future.handle((result, failure) -> failure.getMessage()).join())
                .contains("not applied");
    }

    @Test
    void deadlineIsNotCorrectedAfterAnUnansweredAttempt() {
        CompletableFuture<String> future = fixture.submit(true);
        fixture.closeConnection(fixture.takeRequest().endpoint());
        fixture.answer(fixture.takeRequest(), ResultCode.DEADLINE_EXCEEDED, LOG_TIME + 12_000);

        assertThat(fixture.requests).isEmpty();
        assertThat(future.handle((result, failure) -> failure.getMessage()).join())
                .contains("outcome unknown");
    }

    @Test
    void deadlineAfterAnUnansweredAttemptStaysWithinThatAttemptsRetention() {
        CompletableFuture<String> future = fixture.submitRepeatableCommand(20_000);
        fixture.closeConnection(fixture.takeRequest().endpoint());
        fixture.answer(fixture.takeRequest(), ResultCode.DEADLINE_EXCEEDED, LOG_TIME + 20_000);

        SentFrame corrected = fixture.takeRequest();
        assertThat(getDeadline(corrected)).isEqualTo(Deadlines.pack(LOG_TIME + 30_000, 20_000));
        fixture.answer(corrected, ResultCode.DEADLINE_EXCEEDED, LOG_TIME + 31_000);
        assertThat(fixture.requests).isEmpty();
        assertThat(future).isCompletedExceptionally();
    }

    @Test
    void idleClientAsksForTheLogTimeAndCountsFromTheSubmission() {
        fixture.passMillis(3_600_000);
        fixture.submit(true);
        assertThat(fixture.requests).isEmpty();

        // Log time ran 1% slow, and the pong takes 2 s.
        fixture.passMillis(2_000);
        fixture.recoverEndpoints(LOG_TIME + 3_566_000);
        assertThat(getDeadline(fixture.takeRequest())).isEqualTo(LOG_TIME + 3_574_000);
    }

    private static long getDeadline(SentFrame frame) {
        return Envelope.getDeadline(frame.payload(), 0);
    }
}
