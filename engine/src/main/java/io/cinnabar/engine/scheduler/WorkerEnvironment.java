package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.segment.SegmentMemory;
import io.cinnabar.engine.snapshot.SnapshotRegistry;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What the workers of every scheduler are built from.
 *
 * @param completionHandler thread-safe; takes each batch once all its accesses are complete
 */
record WorkerEnvironment(
        EngineSettings settings,
        List<? extends Executor> executors,
        Supplier<StateMachine> stateMachines,
        SegmentMemory memory,
        SnapshotRegistry snapshots,
        BatchWindow.Index batches,
        Consumer<Batch> completionHandler) {}
