package io.cinnabar.benchmark.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.benchmark.metrics.EpochClock;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Times are in milliseconds. Unless a test says otherwise, the replica is a healthy member from 2000 on. */
class RejoinCriteriaTests {
    private static final long MILLI = EpochClock.NANOS_PER_MILLI;

    private LongPredicate isAnswered = millis -> millis >= 2000;
    private LongUnaryOperator latencyMillis = _ -> 1;
    private LongPredicate isMember = millis -> millis >= 2000;
    private LongUnaryOperator lagMillis = _ -> 10;
    private long endMillis = 30_000;

    @Test
    void startsWhenAllConditionsFirstHold() {
        assertThat(findStartMillis()).hasValue(2000);
    }

    @Test
    void theToleranceForFailedProbesDoesNotMoveTheStartEarlier() {
        isAnswered = millis -> millis >= 2005;
        assertThat(findStartMillis()).hasValue(2010);
    }

    @Test
    void needsOneWholeWindow() {
        endMillis = 11_990;
        assertThat(findStartMillis()).isEmpty();
    }

    @Test
    void toleratesOneFailedProbeInAThousand() {
        isAnswered = millis -> millis >= 2000 && (millis < 5000 || millis >= 5010);
        assertThat(findStartMillis()).hasValue(2000);
        isAnswered = millis -> millis >= 2000 && (millis < 5000 || millis >= 5020);
        assertThat(findStartMillis()).hasValue(5020);
    }

    @Test
    void toleratesOneSlowProbeInAHundred() {
        latencyMillis = millis -> millis >= 5000 && millis < 5100 ? 6 : 5;
        assertThat(findStartMillis()).hasValue(2000);
        latencyMillis = millis -> millis >= 5000 && millis < 5110 ? 6 : 5;
        assertThat(findStartMillis()).hasValue(5110);
    }

    @Test
    void oneSampleOfLagRestartsTheWindow() {
        lagMillis = millis -> millis == 7000 ? 101 : 100;
        assertThat(findStartMillis()).hasValue(7010);
    }

    @Test
    void answeringIsNotEnoughWithoutMembership() {
        isMember = millis -> millis >= 4000;
        assertThat(findStartMillis()).hasValue(4000);
    }

    @Test
    void theLatencyLimitIsTwiceTheNormalButAtLeastFiveMilliseconds() {
        assertThat(RejoinCriteria.computeLatencyLimitNanos(MILLI)).isEqualTo(5 * MILLI);
        assertThat(RejoinCriteria.computeLatencyLimitNanos(4 * MILLI)).isEqualTo(8 * MILLI);
    }

    private OptionalLong findStartMillis() {
        List<Probe> probes = LongStream.range(0, endMillis)
                .mapToObj(millis -> new Probe(
                        millis * MILLI,
                        latencyMillis.applyAsLong(millis) * MILLI,
                        millis % 2 == 0,
                        isAnswered.test(millis)))
                .toList();
        List<StatusSample> samples = LongStream.iterate(0, millis -> millis < endMillis, millis -> millis + 10)
                .mapToObj(millis -> new StatusSample(
                        millis * MILLI, lagMillis.applyAsLong(millis) * MILLI, true, isMember.test(millis)))
                .toList();
        return new RejoinCriteria(10_000 * MILLI, 5 * MILLI, true)
                .findWindowStart(probes, samples, endMillis * MILLI).stream()
                        .map(nanos -> nanos / MILLI)
                        .findFirst();
    }
}
