package io.cinnabar.benchmark.report;

import static io.cinnabar.benchmark.metrics.EpochClock.NANOS_PER_MILLI;
import static io.cinnabar.benchmark.metrics.EpochClock.NANOS_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.cinnabar.benchmark.metrics.Counter;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.Latency;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.workload.Violations;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTests {
    /** Three seconds at 1,000 commands a second: 100 in each interval. */
    private static final Window WINDOW = new Window(0, 3 * NANOS_PER_SECOND, 1000);

    @TempDir
    private Path directory;

    @Test
    void worstSecondFindsAStallThatStraddlesTwoWholeSeconds() {
        Timeline timeline = createTimeline(index -> index >= 8 && index < 12 ? 0 : 100, 1);
        assertThat(timeline.getWorstSecondShare(WINDOW)).isEqualTo(0.6);
    }

    @Test
    void worstSecondOfABurstIsJudgedAgainstTheBurstsRate() {
        Window window = WINDOW.withBursts(List.of(new Window(NANOS_PER_SECOND, 2 * NANOS_PER_SECOND, 2000)));
        Timeline complete = createTimeline(index -> index / 10 == 1 ? 200 : 100, 1);

        assertThat(complete.getWorstSecondShare(window)).isEqualTo(1);
        assertThat(complete.getWorstSecondShare(window.scaleRate(2))).isEqualTo(0.5);
        assertThat(createTimeline(_ -> 100, 1).getWorstSecondShare(window)).isEqualTo(0.5);
    }

    @Test
    void aRunWithManyRejectionsIsInvalid() {
        Timeline timeline = createTimeline(_ -> 89, 1);
        Interval rejections = new Interval();
        rejections.add(Counter.REJECTED, 30 * 11);
        timeline.add(0, rejections);

        Report report = LoadSummary.describeWindow(timeline, WINDOW, false);
        assertThat(report.getNumber("commands_per_second")).isEqualTo(890);
        assertThat(report.isTrue(Report.VALID)).isFalse();
    }

    @Test
    void percentilesCountRefusedAndFailedCommandsAsSlow() {
        Timeline timeline = createTimeline(_ -> 100, 1);
        Interval failures = new Interval();
        failures.add(Counter.NOT_APPLIED, 20);
        failures.add(Counter.UNKNOWN, 20);
        timeline.add(0, failures);

        Report report = LoadSummary.describeWindow(timeline, WINDOW, true);
        assertThat(report.getNumber("p50_ms")).isCloseTo(1, within(0.1));
        assertThat(report.getNumber("p99_ms")).isEqualTo(10_000);
    }

    @Test
    void mergeAddsTheMissingBytesOfTheWorstOutage() {
        Report first = describeOutage(100, 1000).put(ShardResult.WORST_RUN, 1);
        Report second = new Report().putRows(ShardResult.RUNS, List.of(describeOutage(1, 1), describeOutage(20, 200)));
        Timeline timeline = createTimeline(_ -> 100, 1);

        Report merged = ShardResult.merge(List.of(
                writeAndRead(0, timeline, new Violations(), first),
                writeAndRead(1, timeline, new Violations(), second)));

        assertThat(merged.getNumber("changed_bytes")).isEqualTo(120);
        assertThat(merged.getNumber("missed_log_bytes")).isEqualTo(1200);
    }

    @Test
    void aRateIsNotSustainedIfRequestsAreSlowOrMissing() {
        RateStep step = new RateStep(WINDOW, 0, 50 * NANOS_PER_MILLI);
        assertThat(step.isSustained(createTimeline(_ -> 100, 49))).isTrue();
        assertThat(step.isSustained(createTimeline(_ -> 100, 50))).isFalse();
        assertThat(step.isSustained(createTimeline(_ -> 98, 1))).isFalse();
    }

    @Test
    void mergeAddsRatesAndCombinesLatenciesAndVerdicts() {
        Violations violations = new Violations();
        violations.add("lost booking");
        ShardResult fast = writeAndRead(0, createTimeline(_ -> 100, 1), new Violations());
        ShardResult slow = writeAndRead(1, createTimeline(_ -> 100, 30), violations);

        Report merged = ShardResult.merge(List.of(slow, fast));

        assertThat(merged.getNumber("offered_per_second")).isEqualTo(2000);
        assertThat(merged.getNumber("commands_per_second")).isEqualTo(2000);
        assertThat(merged.getNumber("p99_ms")).isCloseTo(30, within(0.3));
        assertThat(merged.getNumber(ShardResult.VERIFIED_BOOKINGS)).isEqualTo(14);
        assertThat(merged.isSuccessful()).isFalse();
        assertThatThrownBy(() -> ShardResult.merge(List.of(fast))).hasMessageContaining("shardIndexes=[0]");
    }

    private static Report describeOutage(long changedBytes, long missedLogBytes) {
        return new Report()
                .put(ShardResult.CHANGED_BYTES, changedBytes)
                .put(ShardResult.MISSED_LOG_BYTES, missedLogBytes);
    }

    private ShardResult writeAndRead(int shardIndex, Timeline timeline, Violations violations) {
        return writeAndRead(shardIndex, timeline, violations, new Report());
    }

    private ShardResult writeAndRead(int shardIndex, Timeline timeline, Violations violations, Report fields) {
        Report report = LoadSummary.describeVerification(7, violations)
                .put("connections", 5)
                .putAll(fields);
        Path file = directory.resolve(shardIndex + ".json");
        List<RateStep> steps = List.of(new RateStep(WINDOW, 0, 50 * NANOS_PER_MILLI));
        new ShardResult(
                        ShardResult.VERSION,
                        shardIndex,
                        2,
                        0.5,
                        report.getFields(),
                        WINDOW,
                        steps,
                        List.of(10L),
                        100,
                        timeline.encode())
                .write(file);
        return ShardResult.read(file);
    }

    private static Timeline createTimeline(IntUnaryOperator countByIndex, long latencyMillis) {
        Timeline timeline = new Timeline();
        for (int index = 0; index < 30; index++) {
            Interval interval = new Interval();
            for (int count = countByIndex.applyAsInt(index); count > 0; count--) {
                interval.increment(Counter.CHANGED);
                interval.recordLatency(Latency.COMMAND, latencyMillis * NANOS_PER_MILLI);
            }
            timeline.add(index * Timeline.INTERVAL_NANOS, interval);
        }
        return timeline;
    }
}
