package io.cinnabar.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.details.DetailsStore;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.PartitionInstaller;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Every scheduler must give the replies, reads and snapshots of sequential execution, while partitions are installed on
 * demand, sweeps remove segments and several snapshots are open.
 */
final class SchedulerEquivalenceTests {
    @ParameterizedTest
    @EnumSource
    void matchesSequentialExecutionInSeededInterleavings(SchedulerKind kind) {
        checkSeededInterleavings(kind, 0, 100);
    }

    @ParameterizedTest
    @EnumSource
    void matchesSequentialExecutionOnThreads(SchedulerKind kind) {
        checkThreads(kind, 0, 6);
    }

    @Tag("full")
    @ParameterizedTest
    @EnumSource
    void matchesSequentialExecutionForManySeeds(SchedulerKind kind) {
        checkSeededInterleavings(kind, 100, 2000);
        checkThreads(kind, 6, 100);
    }

    private static void checkSeededInterleavings(SchedulerKind kind, int firstSeed, int endSeed) {
        IntStream.range(firstSeed, endSeed).parallel().forEach(seed -> {
            EngineSettings settings = drawSettings(kind, new SplittableRandom(seed), 0);
            check(seed, new Script(seed, 150, 12), settings, new TaskRunner.Seeded(seed, settings.workerCount()));
        });
    }

    private static void checkThreads(SchedulerKind kind, int firstSeed, int endSeed) {
        // Only the expected outcomes are computed in parallel, so that each run has the cores for its own races.
        List<Script> scripts = IntStream.range(firstSeed, endSeed)
                .parallel()
                .mapToObj(seed -> new Script(seed, 600, 100))
                .toList();
        for (int seed = firstSeed; seed < endSeed; seed++) {
            EngineSettings settings = drawSettings(kind, new SplittableRandom(seed), 50);
            check(seed, scripts.get(seed - firstSeed), settings, new TaskRunner.Threaded(settings.workerCount()));
        }
    }

    private static EngineSettings drawSettings(SchedulerKind kind, SplittableRandom random, int spinCount) {
        long windowBytes = 1L << random.nextInt(8, 20);
        return EngineSettings.TINY
                .withScheduler(kind, 1 + random.nextInt(7))
                .withPacing(1 << random.nextInt(8), spinCount, 1 << random.nextInt(5))
                .withWindow(windowBytes, 8 * windowBytes, 8 << random.nextInt(6));
    }

    private static void check(int seed, Script script, EngineSettings settings, TaskRunner runner) {
        try (runner) {
            Engine engine = new Engine(ChaoticMachine::new, settings, runner.getExecutors());
            ScriptRun run = new ScriptRun(seed, script, engine, runner.getExecutors());
            runner.runOnCore(run::start);
            runner.runUntil(run::isFinished);
            assertThat(runner.callOnCore(engine::getAppliedPoint)).isEqualTo(script.finalPoint);
            assertThat(engine.getMemoryUsage().getStateBytes()).isEqualTo(script.finalStateBytes);

            runner.runOnCore(engine::close);
            runner.runUntil(() -> engine.getMemoryUsage().allocatedBytes() == 0);
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError("seed=%d settings=%s".formatted(seed, settings), failure);
        }
    }

    /** Feeds a script to an engine and checks each outcome as it arrives. Confined to core. */
    private static final class ScriptRun {
        private final SplittableRandom random;
        private final Script script;
        private final Engine engine;
        private final Executor core;
        private final Executor background;
        private final ArrayDeque<Script.Step> steps;
        private final DetailsStore details;
        private final BitSet requestedPartitions = new BitSet();
        private int outstandingCount;

        ScriptRun(long seed, Script script, Engine engine, EngineExecutors executors) {
            this.random = new SplittableRandom(seed);
            this.script = script;
            this.engine = engine;
            this.core = executors.core();
            this.background = executors.background();
            this.details = script.initialState.createDetailsStore();
            this.steps = new ArrayDeque<>(script.steps);
        }

        void start() {
            engine.start(script.initialPoint, FormatVersion.CURRENT, details, (number, isRead) -> install(number));
            engine.setProgressListener(this::dispatchSteps);
            dispatchSteps();
            installNextUndemanded();
        }

        boolean isFinished() {
            return steps.isEmpty() && outstandingCount == 0;
        }

        private void installNextUndemanded() {
            int endNumber = requestedPartitions.previousClearBit(Partition.COUNT - 1) + 1;
            if (endNumber > 0) {
                IntStream.range(Math.max(0, endNumber - 32), endNumber).forEach(this::install);
                background.execute(() -> core.execute(this::installNextUndemanded));
            }
        }

        private void install(int partitionNumber) {
            if (!requestedPartitions.get(partitionNumber)) {
                requestedPartitions.set(partitionNumber);
                PartitionInstaller installer = engine.getInstaller();
                background.execute(() -> script.initialState.install(installer, partitionNumber));
            }
        }

        private void dispatchSteps() {
            while (!steps.isEmpty()
                    && (steps.getFirst() instanceof Script.Reads ? engine.hasReadCapacity() : engine.hasCapacity())) {
                switch (steps.removeFirst()) {
                    case Script.Entry(var entry, byte[] expected) ->
                        engine.dispatch(entry, expected == null || random.nextInt(8) == 0 ? null : expect(expected));
                    case Script.Reads(byte[] envelopes, int count, byte[] expected) ->
                        engine.dispatchReads(envelopes, 0, count, expect(expected));
                    case Script.OpenSnapshot(long digest, var tagsById) -> checkSnapshot(digest, tagsById);
                }
            }
        }

        private Consumer<BatchResults> expect(byte[] expectedResults) {
            outstandingCount++;
            return results -> {
                ByteWriter actual = new ByteWriter();
                int half = results.getCount() / 2;
                results.copyTo(0, half, actual);
                results.copyTo(half, results.getCount() - half, actual);
                assertThat(actual.toByteArray()).isEqualTo(expectedResults);
                assertThat(results.getEncodedLength(0, results.getCount())).isEqualTo(expectedResults.length);
                outstandingCount--;
            };
        }

        private void checkSnapshot(long expectedDigest, Map<Long, Long> expectedTagsById) {
            Snapshot snapshot = engine.openSnapshot();
            if (!steps.isEmpty() && random.nextInt(5) == 0) {
                background.execute(snapshot::close);
                return;
            }
            outstandingCount++;
            snapshot.whenReady(() -> background.execute(() -> {
                assertThat(snapshot.getDigest()).isEqualTo(expectedDigest);
                // The copy verifies each image's bytes against its hash.
                assertThat(new StateCopy(snapshot, details).getTagsById()).isEqualTo(expectedTagsById);
                snapshot.close();
                core.execute(() -> outstandingCount--);
            }));
        }
    }
}
