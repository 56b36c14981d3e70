package io.cinnabar.api.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class ActiveClientMeterTests {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void busyConnectionCountsOnceAndOccasionalOnesCountInPart() {
        AtomicInteger totalCount = new AtomicInteger(100);
        ActiveClientMeter meter = new ActiveClientMeter(totalCount, 0);
        for (long millis = 0; millis < 100; millis++) {
            meter.recordRequest((millis - 1) * MILLISECOND, millis * MILLISECOND);
            meter.recordRequest(-1000 * MILLISECOND, millis * MILLISECOND);
        }
        meter.publishCount(100 * MILLISECOND);
        assertThat(totalCount).hasValue(100 + 1 + 10);

        meter.publishCount(200 * MILLISECOND);
        assertThat(totalCount).hasValue(100);
    }
}
