package io.cinnabar.engine;

import static io.cinnabar.engine.ChaoticMachine.encodeCommand;
import static io.cinnabar.engine.Script.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.details.DetailsStore;
import io.cinnabar.engine.details.MemoryDetailsStore;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.LogPoint;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows on real threads, by blocking one of them, that work really overlaps. */
@Timeout(value = TaskRunner.Threaded.TIMEOUT_SECONDS, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ConcurrencyTests {
    private static final int WORKER_COUNT = 4;
    private static final long BLOCKING_TAG = 100;

    private final TaskRunner runner = new TaskRunner.Threaded(WORKER_COUNT);
    private final CompletableFuture<Void> blocked = new CompletableFuture<>();
    private final CompletableFuture<Void> unblocked = new CompletableFuture<>();
    private final AtomicInteger runningCount = new AtomicInteger();
    private final DetailsStore details = new MemoryDetailsStore();
    private Engine engine;

    @AfterEach
    void closeEngine() {
        unblocked.complete(null);
        runner.runOnCore(engine::close);
        runner.close();
    }

    @Test
    void commandsOnDifferentPartitionsOverlap() {
        startEngine(SchedulerKind.CHAIN, tag -> awaitOtherCommand());

        dispatch(encodeCommand(0, 1), encodeCommand(0, 2)).join();

        assertThat(runningCount).hasValue(2);
    }

    /** The snapshot's point must match its content although a two-segment command before it is half done. */
    @Test
    void snapshotWaitsForHalfExecutedCommandAndExcludesLaterOnes() {
        SchedulerKind kind = SchedulerKind.CHAIN;
        startEngine(kind, this::blockIfTagged);
        byte[] twoSegments = encodeCommand(BLOCKING_TAG, 1, 2);
        byte[] beforeSnapshot = encodeCommand(1, 4);
        byte[] afterSnapshot = encodeCommand(2, 4);
        byte[] conflicting = encodeCommand(3, 2, 4);

        // One core task, so that the scheduler sees the first worker as busy.
        var firstResults = runner.callOnCore(() -> {
            dispatchOnCore(twoSegments, beforeSnapshot);
            return dispatchOnCore(beforeSnapshot);
        });
        blocked.join();
        firstResults.join();
        Snapshot snapshot = runner.callOnCore(engine::openSnapshot);
        dispatch(afterSnapshot).join();
        var lastResults = dispatch(conflicting);
        assertThat(runner.callOnCore(engine::getAppliedPoint)).isEqualTo(LogPoint.ORIGIN);
        assertThat(snapshot.isReady()).isFalse();
        unblocked.complete(null);
        byte[] lastResult = lastResults.join().getResult(0);
        runner.runUntil(snapshot::isReady);
        StateCopy copy = new StateCopy(snapshot, details);

        try (SynchronousEngine oracle = new SynchronousEngine(new ChaoticMachine())) {
            oracle.executeCommand(twoSegments, 0, 1, new ByteWriter());
            oracle.executeCommand(beforeSnapshot, 0, 1, new ByteWriter());
            oracle.executeCommand(beforeSnapshot, 0, 2, new ByteWriter());
            assertThat(snapshot.computeDigest()).isEqualTo(oracle.computeDigest());
        }
        // A restart from the snapshot replays the later entries with the same outcome.
        runner.runOnCore(engine::close);
        engine = createEngine(kind, tag -> {});
        copy.installRemaining(runner.callOnCore(() ->
                engine.start(snapshot.getPoint(), FormatVersion.CURRENT, copy.createDetailsStore(), (_, _) -> {})));
        dispatch(afterSnapshot);
        assertThat(dispatch(conflicting).join().getResult(0)).isEqualTo(lastResult);
    }

    @Test
    void anotherWorkerTakesASingleCommandBesideALongChain() {
        long lastTag = BLOCKING_TAG + 1;
        CompletableFuture<Void> otherCommandDone = new CompletableFuture<>();
        // With these settings two workers are active, but one queued command is too few to wake the second.
        engine = new Engine(
                () -> new ChaoticMachine(tag -> {
                    blockIfTagged(tag);
                    if (tag == lastTag) {
                        otherCommandDone.orTimeout(20, TimeUnit.SECONDS).join();
                    }
                }),
                EngineSettings.TINY
                        .withScheduler(SchedulerKind.CHAIN, WORKER_COUNT)
                        .withPacing(64, 0, 64),
                runner.getExecutors());
        runner.runOnCore(() -> engine.start(LogPoint.ORIGIN, FormatVersion.CURRENT, details));
        byte[][] chain = new byte[100][];
        Arrays.setAll(chain, index -> encodeCommand(index == 0 ? BLOCKING_TAG : index == 70 ? lastTag : 0, 1));
        var chainResults = dispatch(chain);
        blocked.join();
        var otherResults = dispatch(encodeCommand(0, 2));

        unblocked.complete(null);

        assertThat(otherResults).succeedsWithin(Duration.ofSeconds(10));
        otherCommandDone.complete(null);
        assertThat(chainResults.join().getCount()).isEqualTo(chain.length);
    }

    @Test
    void aLargeReadDoesNotDelayACommandOnAnotherPartition() {
        engine = new Engine(
                () -> new ForwardingStateMachine(new ChaoticMachine(_ -> {})) {
                    @Override
                    public boolean isLargeRead(byte[] array, int offset) {
                        return true;
                    }

                    @Override
                    public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
                        blockIfTagged(BLOCKING_TAG);
                    }
                },
                EngineSettings.DEFAULT.withScheduler(SchedulerKind.CHAIN, WORKER_COUNT),
                runner.getExecutors());
        runner.runOnCore(() -> {
            engine.start(LogPoint.ORIGIN, FormatVersion.CURRENT, details);
            engine.dispatchReads(ChaoticMachine.encodeRead(1), 0, 1, _ -> {});
        });
        blocked.join();

        assertThat(dispatch(encodeCommand(0, 2))).succeedsWithin(Duration.ofSeconds(10));
    }

    @Test
    void anotherWorkerTakesTheGroupsOfOneThatHasLostItsProcessor() {
        startEngine(SchedulerKind.CHAIN, tag -> {});
        runner.getExecutors().workers().getFirst().execute(() -> blockIfTagged(BLOCKING_TAG));
        blocked.join();

        assertThat(dispatch(encodeCommand(0, 0), encodeCommand(0, 1)).join().getCount())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource
    void closeFreesMemoryOnlyAfterRunningCommandEnds(SchedulerKind kind) {
        startEngine(kind, this::blockIfTagged);
        var results = dispatch(encodeCommand(BLOCKING_TAG, 1, 2));
        blocked.join();

        runner.runOnCore(engine::close);
        assertThat(engine.getMemoryUsage().allocatedBytes()).isPositive();
        unblocked.complete(null);

        runner.runUntil(() -> engine.getMemoryUsage().allocatedBytes() == 0);
        assertThat(results).isNotDone();
    }

    /** Returns only once two commands are executing at the same time. */
    private void awaitOtherCommand() {
        if (runningCount.incrementAndGet() == 2) {
            unblocked.complete(null);
        }
        blockIfTagged(BLOCKING_TAG);
    }

    private void blockIfTagged(long tag) {
        if (tag == BLOCKING_TAG) {
            blocked.complete(null);
            unblocked.join();
        }
    }

    private Engine createEngine(SchedulerKind kind, LongConsumer midCommandHook) {
        return new Engine(
                () -> new ChaoticMachine(midCommandHook),
                EngineSettings.TINY.withScheduler(kind, WORKER_COUNT).withPacing(64, 0, 1),
                runner.getExecutors());
    }

    private void startEngine(SchedulerKind kind, LongConsumer midCommandHook) {
        engine = createEngine(kind, midCommandHook);
        runner.runOnCore(() -> engine.start(LogPoint.ORIGIN, FormatVersion.CURRENT, details));
    }

    private CompletableFuture<BatchResults> dispatch(byte[]... commands) {
        return runner.callOnCore(() -> dispatchOnCore(commands));
    }

    private CompletableFuture<BatchResults> dispatchOnCore(byte[]... commands) {
        CompletableFuture<BatchResults> results = new CompletableFuture<>();
        engine.dispatch(createEntry(engine.getDispatchedPoint().index() + 1, commands), results::complete);
        return results;
    }
}
