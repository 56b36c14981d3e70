package io.cinnabar.engine;

import static io.cinnabar.engine.ChaoticMachine.encodeCommand;
import static io.cinnabar.engine.Script.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.segment.SegmentInstaller;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.storage.LogPoint;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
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
    private Engine engine;

    @AfterEach
    void closeEngine() {
        unblocked.complete(null);
        runner.runOnCore(engine::close);
        runner.close();
    }

    @Test
    void commandsOnDisjointPartsOfOneSegmentOverlap() {
        startEngine(SchedulerKind.LATE, tag -> awaitOtherCommand());

        dispatch(encodeCommand(0, 7, 1L << 8), encodeCommand(1, 7, 1L << 9)).join();

        assertThat(runningCount).hasValue(2);
    }

    @ParameterizedTest
    @EnumSource(names = {"EARLY", "LATE", "CHAIN"})
    void commandsOnDifferentSegmentsOverlap(SchedulerKind kind) {
        startEngine(kind, tag -> awaitOtherCommand());

        dispatch(encodeCommand(0, 1, Envelope.ALL_PARTS), encodeCommand(0, 2, Envelope.ALL_PARTS))
                .join();

        assertThat(runningCount).hasValue(2);
    }

    /** The snapshot's point must match its content although a two-segment command before it is half done. */
    @ParameterizedTest
    @EnumSource(names = {"EARLY", "LATE", "CHAIN"})
    void snapshotWaitsForHalfExecutedCommandAndExcludesLaterOnes(SchedulerKind kind) {
        startEngine(kind, this::blockIfTagged);
        byte[] twoSegments = encodeCommand(BLOCKING_TAG, 1, Envelope.ALL_PARTS, 2, Envelope.ALL_PARTS);
        byte[] beforeSnapshot = encodeCommand(1, 3, Envelope.ALL_PARTS);
        byte[] afterSnapshot = encodeCommand(2, 3, Envelope.ALL_PARTS);
        byte[] conflicting = encodeCommand(3, 2, Envelope.ALL_PARTS, 3, Envelope.ALL_PARTS);

        // One core task, so that the early scheduler sees the first worker as busy.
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
        StateImage image = new StateImage(snapshot);

        try (SynchronousEngine oracle = new SynchronousEngine(new ChaoticMachine())) {
            oracle.executeCommand(twoSegments, 0, 1, 1, 0, new ByteWriter());
            oracle.executeCommand(beforeSnapshot, 0, 1, 1, 1, new ByteWriter());
            oracle.executeCommand(beforeSnapshot, 0, 2, 2, 0, new ByteWriter());
            assertThat(image.computeDigest()).isEqualTo(oracle.computeDigest());
        }
        // A restart from the snapshot replays the later entries with the same outcome.
        runner.runOnCore(engine::close);
        engine = createEngine(kind, tag -> {});
        SegmentInstaller installer =
                runner.callOnCore(() -> engine.start(snapshot.getPoint(), image.getKeys(), (key, isRead) -> {}, image));
        LongStream.of(image.getKeys()).forEach(key -> image.install(installer, key, new SplittableRandom(key)));
        dispatch(afterSnapshot);
        assertThat(dispatch(conflicting).join().getResult(0)).isEqualTo(lastResult);
    }

    @ParameterizedTest
    @EnumSource
    void commandsCompleteWhileSnapshotIsBeingRead(SchedulerKind kind) {
        StateImage image = new Script(1, 0, 50).initialState;
        long key = LongStream.of(image.getKeys())
                .filter(candidate -> image.getDetails(candidate, ChaoticMachine.DETAILS_PART) != null)
                .findFirst()
                .orElseThrow();
        engine = createEngine(kind, tag -> {});
        SegmentInstaller installer = runner.callOnCore(() ->
                engine.start(LogPoint.ORIGIN, new long[] {key}, (ignored, isRead) -> {}, (ignored, prefix, sink) -> {
                    blockIfTagged(BLOCKING_TAG);
                    image.loadPrefix(key, prefix, sink);
                }));
        installer.install(key, image.getHead(key), 0, image.getHead(key).length);
        Snapshot snapshot = runner.callOnCore(engine::openSnapshot);

        var copy = CompletableFuture.supplyAsync(
                () -> new StateImage(snapshot), runner.getExecutors().background());
        blocked.join();
        dispatch(encodeCommand(1, key, 1L << 9)).join();
        assertThat(copy).isNotDone();
        unblocked.complete(null);

        assertThat(copy.join().getHead(key)).isEqualTo(image.getHead(key));
        assertThat(snapshot.getRetainedBytes()).isEqualTo(image.getHead(key).length);
    }

    @ParameterizedTest
    @EnumSource
    void closeFreesMemoryOnlyAfterRunningCommandEnds(SchedulerKind kind) {
        startEngine(kind, this::blockIfTagged);
        var results = dispatch(encodeCommand(BLOCKING_TAG, 1, Envelope.ALL_PARTS, 2, Envelope.ALL_PARTS));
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
                EngineSettings.TINY.withScheduler(kind, WORKER_COUNT),
                runner.getExecutors());
    }

    private void startEngine(SchedulerKind kind, LongConsumer midCommandHook) {
        engine = createEngine(kind, midCommandHook);
        runner.runOnCore(() -> engine.start(LogPoint.ORIGIN));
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
