package io.cinnabar.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.Latency;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.system.InProcessInventory;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.verify.StateVerifier;
import io.cinnabar.benchmark.workload.GeneratedTimetable;
import io.cinnabar.benchmark.workload.Workload;
import io.cinnabar.benchmark.workload.WorkloadSettings;
import io.cinnabar.protocol.inventory.Command;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoadGeneratorTests {
    private static final WorkloadSettings SETTINGS = WorkloadSettings.createStandard(1);

    private final InProcessInventory inventory = new InProcessInventory();
    private final Workload workload = new Workload(GeneratedTimetable.generate("T", 100, SETTINGS), SETTINGS, 2);
    private final Timeline timeline = new Timeline();
    private final long startNanos = EpochClock.getNanos();

    @BeforeEach
    void loadDepartures() {
        workload.getDepartures()
                .forEach(definition -> inventory.execute(new Command.LoadDeparture(definition), getMillis()));
    }

    @AfterEach
    void closeInventory() {
        inventory.close();
    }

    @Test
    void preloadReachesTheRequestedStateSize() {
        try (LoadGenerator generator = new LoadGenerator(workload, timeline, _ -> openSession())) {
            generator.preload(PreloadEstimator.estimateBookingCount(workload, 15_000_000));
        }
        assertThat(inventory.measureStateBytes(getMillis() + 60_000)).isBetween(14_800_000L, 16_000_000L);
    }

    @Test
    void aStallCountsAgainstEveryCommandThatWasDueDuringIt() {
        try (LoadGenerator generator = new LoadGenerator(workload, timeline, _ -> openSession())) {
            generator.preload(1000);
            generator.setCommandRate(2000);
            generator.setReadRate(1000);
            await().until(() -> summarize().getThroughputCount() > 1100);
            synchronized (inventory) { // Blocks the load threads inside submit, so they cannot even send.
                EpochClock.sleep(Duration.ofMillis(600));
            }
            // Closed-loop timing would find two slow commands. At least 300 ms' worth were 300 ms late.
            await().until(() -> {
                Interval sum = summarize();
                return sum.getCompletedCount() - sum.countFasterThan(Latency.COMMAND, 300 * EpochClock.NANOS_PER_MILLI)
                        >= 550;
            });
            generator.drain();
        }
        assertThat(summarize().getLongestGapNanos()).isGreaterThan(400 * EpochClock.NANOS_PER_MILLI);

        new StateVerifier(workload, () -> inventory.openSession(() -> getMillis() + 3000)).verifyState();
        assertThat(workload.getViolations().getMessages()).isEmpty();
    }

    @Test
    void reportsTheFailureOfALoadThread() {
        IllegalStateException failure = new IllegalStateException("the session has failed");
        LoadGenerator generator = new LoadGenerator(
                new Workload(GeneratedTimetable.generate("T", 100, SETTINGS), SETTINGS, 1),
                timeline,
                _ -> inventory.openSession(() -> {
                    throw failure;
                }));
        generator.requireNoFailure();

        generator.setCommandRate(2000);

        await().untilAsserted(
                        () -> assertThatThrownBy(generator::requireNoFailure).hasCause(failure));
    }

    @Test
    void failedPreloadKeepsItsCauseWhenTheGeneratorCloses() {
        IllegalStateException failure = new IllegalStateException("the disk is full");
        Workload singleThreaded = new Workload(GeneratedTimetable.generate("T", 100, SETTINGS), SETTINGS, 1);

        assertThatThrownBy(() -> {
                    try (LoadGenerator generator = new LoadGenerator(
                            singleThreaded,
                            timeline,
                            _ -> inventory.openSession(() -> {
                                throw failure;
                            }))) {
                        generator.preload(10);
                    }
                })
                .isInstanceOf(CompletionException.class)
                .hasCause(failure);
    }

    private Interval summarize() {
        return timeline.summarize(new Window(startNanos, EpochClock.getNanos(), 0));
    }

    private Session openSession() {
        return inventory.openSession(LoadGeneratorTests::getMillis);
    }

    private static long getMillis() {
        return EpochClock.getNanos() / EpochClock.NANOS_PER_MILLI;
    }
}
