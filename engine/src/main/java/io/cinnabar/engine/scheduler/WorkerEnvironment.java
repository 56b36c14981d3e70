package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.partition.PartitionInstaller;
import io.cinnabar.engine.partition.State;
import io.cinnabar.engine.scan.SnapshotScans;
import io.cinnabar.engine.spill.SpillStore;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What a scheduler and its workers share. {@code completionHandler} runs on the worker that completes a batch. */
record WorkerEnvironment(
        EngineSettings settings,
        List<? extends Executor> executors,
        Supplier<StateMachine> stateMachines,
        State state,
        PartitionInstaller installer,
        SnapshotScans scans,
        SpillStore spillStore,
        Consumer<Batch> completionHandler) {}
