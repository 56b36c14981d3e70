package io.cinnabar.benchmark.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TrainingRunTests {
    @Test
    void loadFallsOnlyWhileARejoinIsSlow() {
        AtomicLong nowNanos = new AtomicLong();
        List<Double> rates = new ArrayList<>();
        Runnable backoff = TrainingRun.createLoadBackoff(80_000, nowNanos::get, rates::add);

        for (int seconds : new int[] {0, 2, 3, 7, 300}) {
            nowNanos.set(Duration.ofSeconds(seconds).toNanos());
            backoff.run();
        }

        assertThat(rates).containsExactly(40_000.0, 20_000.0, 100.0);
    }
}
