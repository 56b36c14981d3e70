package io.cinnabar.api.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.server.fuzz.Samples;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReportCollectorTests {
    private static final ReplicaReport REPORT = new ReplicaReport(Samples.STATUS, 0, List.of(), List.of(), new byte[0]);
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

    private final ReportCollector collector = new ReportCollector(() -> 2, this::answerAsReplicaOne);

    @Test
    void lateReportCountsInTheNextPollOnly() {
        assertThat(collector.collectReports(0).join()).containsOnlyKeys(1);
        collector.addReport(2, 0, REPORT);

        assertThat(collector.collectReports(SECOND_NANOS).join()).containsOnlyKeys(1, 2);
        assertThat(collector.collectReports(2 * SECOND_NANOS).join()).containsOnlyKeys(1);
    }

    @Test
    void oldReportIsDiscarded() {
        collector.collectReports(0).join();
        collector.addReport(2, 0, REPORT);

        assertThat(collector.collectReports(60 * SECOND_NANOS).join()).containsOnlyKeys(1);
    }

    private void answerAsReplicaOne(long requestNanos) {
        collector.addReport(1, requestNanos, REPORT);
    }
}
