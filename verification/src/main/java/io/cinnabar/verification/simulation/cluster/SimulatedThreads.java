package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.replica.ReplicaExecutors;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.check.Invariant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The executors of one process. Each task is one step of the simulation, after a delay drawn from the seed. */
final class SimulatedThreads {
    private final SimulationContext context;
    private final MemoryFileSystem disk;
    private final Consumer<Runnable> taskRunner;
    private final ReplicaExecutors executors;
    private final long[] stallEndNanos = new long[ExecutorKind.values().length];
    private final long[] completedCounts = new long[ExecutorKind.values().length];
    private final List<Runnable> pausedSteps = new ArrayList<>();
    private boolean isPaused;
    private boolean isStopped;

    /** @param taskRunner runs a task and handles its failure */
    SimulatedThreads(
            SimulationContext context, MachineProfile profile, MemoryFileSystem disk, Consumer<Runnable> taskRunner) {
        this.context = context;
        this.disk = disk;
        this.taskRunner = taskRunner;
        Executor background =
                task -> schedule(ExecutorKind.BACKGROUND, context.drawDelay(profile.backgroundNanos()), task);
        executors = new ReplicaExecutors(
                new SerialExecutor(ExecutorKind.CORE, profile.coreNanos()),
                new SerialExecutor(ExecutorKind.LOG, profile.diskNanos()),
                background,
                new SerialExecutor(ExecutorKind.METADATA, profile.diskNanos()),
                IntStream.range(0, profile.settings().engine().workerCount())
                        .<Executor>mapToObj(index -> new SerialExecutor(
                                index == 0 ? ExecutorKind.FIRST_WORKER : ExecutorKind.OTHER_WORKERS,
                                profile.workerNanos()))
                        .toList(),
                background);
    }

    ReplicaExecutors getExecutors() {
        return executors;
    }

    long getCompletedCount(ExecutorKind kind) {
        return completedCounts[kind.ordinal()];
    }

    /** Runs {@code task} after the delay, or later if the executor is stalled or the process is paused. */
    void schedule(ExecutorKind kind, long delayNanos, Runnable task) {
        context.events().schedule(delayNanos, () -> runStep(kind, task));
    }

    /** Runs no task of {@code kind} for the given time, like a blocked thread or a slow disk. */
    void stall(ExecutorKind kind, long durationNanos) {
        stallEndNanos[kind.ordinal()] = context.events().getNanos() + durationNanos;
    }

    boolean isPaused() {
        return isPaused;
    }

    boolean isStalled() {
        return Arrays.stream(stallEndNanos)
                .anyMatch(endNanos -> endNanos > context.events().getNanos());
    }

    void pause() {
        isPaused = true;
    }

    void resume() {
        isPaused = false;
        pausedSteps.forEach(step -> context.events().schedule(context.drawDelay(EventQueue.MILLISECOND), step));
        pausedSteps.clear();
    }

    void stop() {
        isStopped = true;
    }

    private void runStep(ExecutorKind kind, Runnable task) {
        if (isStopped) {
            return;
        }
        long stallNanos = stallEndNanos[kind.ordinal()] - context.events().getNanos();
        if (isPaused) {
            pausedSteps.add(() -> runStep(kind, task));
        } else if (stallNanos > 0) {
            schedule(kind, stallNanos, task);
        } else {
            long accessCount = disk.getAccessCount();
            long refusedCount = disk.getRefusedOperationCount();
            taskRunner.accept(task);
            if (kind == ExecutorKind.CORE && !isStopped && disk.getAccessCount() != accessCount) {
                throw Invariant.NO_IO_ON_CORE.createViolation(
                        "a core task accessed directory=%s", disk.getDirectoryPath());
            }
            if (disk.getRefusedOperationCount() == refusedCount) {
                completedCounts[kind.ordinal()]++;
            } else {
                context.counters().increment(Counter.FULL_DISKS);
            }
        }
    }

    private final class SerialExecutor implements Executor {
        private final ExecutorKind kind;
        private final long typicalNanos;
        private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        private final Runnable step = this::runFirstTask;

        SerialExecutor(ExecutorKind kind, long typicalNanos) {
            this.kind = kind;
            this.typicalNanos = typicalNanos;
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
            if (tasks.size() == 1) {
                schedule(kind, context.drawDelay(typicalNanos), step);
            }
        }

        private void runFirstTask() {
            tasks.getFirst().run();
            tasks.removeFirst();
            if (!tasks.isEmpty()) {
                schedule(kind, context.drawDelay(typicalNanos), step);
            }
        }
    }
}
