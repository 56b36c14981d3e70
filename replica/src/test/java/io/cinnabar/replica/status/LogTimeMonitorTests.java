package io.cinnabar.replica.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LogTimeMonitorTests {
    private final LogTimeMonitor monitor = new LogTimeMonitor();
    private final List<Long> readIds = new ArrayList<>();
    private long logTime = 1_000_000;
    private long dispatchedIndex;
    private long nowMillis = -5000;

    @Test
    void logTimeThatRunsOnePercentSlowStaysCurrentWithoutAReadIndex() {
        for (int entryCount = 0; entryCount < 100_000; entryCount++) {
            nowMillis += 100;
            dispatchEntry(99);
            assertThat(isCurrent()).isTrue();
        }
        assertThat(readIds).isEmpty();
    }

    @Test
    void afterAPauseLogTimeIsOutdatedUntilTheMissedEntriesAreDispatched() {
        dispatchEntry(0);
        nowMillis += 7000;
        assertThat(isCurrent()).isFalse();
        dispatchEntry(5000);
        assertThat(isCurrent()).isFalse();
        dispatchEntry(2000);
        assertThat(isCurrent()).isTrue();
    }

    @Test
    void aReadIndexConfirmsLogTimeThatOmittedAnOutage() {
        dispatchEntry(0);
        nowMillis += 60_000;
        assertThat(isCurrent()).isFalse();
        dispatchEntry(0);
        monitor.endConfirmation();
        assertThat(isCurrent()).as("after a failed request").isFalse();
        dispatchEntry(0);
        dispatchEntry(0);
        assertThat(readIds).containsExactly(LogTimeMonitor.READ_ID, LogTimeMonitor.READ_ID);

        monitor.onReadIndex(dispatchedIndex + 2);
        dispatchEntry(0);
        assertThat(isCurrent()).isFalse();
        dispatchEntry(0);
        assertThat(isCurrent()).isTrue();
        nowMillis += 2000;
        assertThat(isCurrent()).as("after another pause").isFalse();
    }

    private void dispatchEntry(long logTimeStepMillis) {
        logTime += logTimeStepMillis;
        monitor.update(logTime, ++dispatchedIndex, TimeUnit.MILLISECONDS.toNanos(nowMillis), readIds::add);
    }

    private boolean isCurrent() {
        return monitor.isCurrent(logTime, TimeUnit.MILLISECONDS.toNanos(nowMillis));
    }
}
