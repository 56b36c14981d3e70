package io.cinnabar.backup;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GapTimerTests {
    private final GapTimer timer = new GapTimer();

    @Test
    void pausesDoNotExpireItBeforeEachOfSevenReplicasWasAskedTwice() {
        for (int answerCount = 1; answerCount <= 14; answerCount++) {
            timer.recordAnswer(HOURS.toNanos(answerCount));
        }

        assertThat(timer.hasExpired()).isFalse();
    }

    @Test
    void steadyAnswersExpireItUntilAReset() {
        for (int seconds = 0; seconds <= 30; seconds++) {
            assertThat(timer.hasExpired()).isFalse();
            timer.recordAnswer(SECONDS.toNanos(seconds));
        }

        assertThat(timer.hasExpired()).isTrue();
        timer.reset();
        assertThat(timer.hasExpired()).isFalse();
    }
}
