package io.cinnabar.storage.log;

import static io.cinnabar.storage.log.LogFixture.createEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.LogPoint;
import org.junit.jupiter.api.Test;

final class LogScrubTests {
    @Test
    void passEndsAlthoughTheLogGrowsFasterThanItReads() {
        LogFixture fixture = new LogFixture(1, new LogSettings(16384, 16384, 1 << 20));
        fixture.openAndStart(LogPoint.ORIGIN);
        fixture.appendEach(createEntries(1, 10, 1, 1200));

        for (int stepCount = 1; !fixture.log.scrub(2000); stepCount++) {
            assertThat(stepCount).isLessThan(10);
            fixture.appendEach(createEntries(6 + 5L * stepCount, 10 + 5L * stepCount, 1, 1200));
        }
    }
}
