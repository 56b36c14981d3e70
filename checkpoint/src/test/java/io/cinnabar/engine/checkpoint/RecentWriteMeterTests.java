package io.cinnabar.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RecentWriteMeterTests {
    private static final long LIVE_BYTES = 20_000_000_000L;
    private static final long PEAK_BYTES_PER_SECOND = 70_000_000;

    private final RecentWriteMeter meter = new RecentWriteMeter();
    private long seconds;
    private long appendedBytes;

    @Test
    void limitHoldsAtPeakAndThroughALullAndFallsAfterIt() {
        assertThat(runLoad(10, 0)).as("after a start").isGreaterThan(LIVE_BYTES);
        assertThat(runLoad(900, PEAK_BYTES_PER_SECOND)).isGreaterThan(LIVE_BYTES);
        assertThat(runLoad(30, 0)).isGreaterThan(LIVE_BYTES);
        assertThat(runLoad(210, 0)).isLessThan(LIVE_BYTES / 8);
    }

    private long runLoad(int durationSeconds, long bytesPerSecond) {
        long limitBytes = 0;
        for (long endSeconds = seconds + durationSeconds; seconds < endSeconds; ) {
            seconds += 10;
            appendedBytes += 10 * bytesPerSecond;
            limitBytes = meter.sampleGarbageLimit(TimeUnit.SECONDS.toNanos(seconds), appendedBytes, LIVE_BYTES);
        }
        return limitBytes;
    }
}
