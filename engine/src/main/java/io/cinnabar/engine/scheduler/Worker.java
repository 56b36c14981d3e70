package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.segment.SegmentMemory;
import java.util.concurrent.Executor;

/**
 * A task on a serial executor that takes steps until it runs out of work or of its quantum. Whoever gives it work calls
 * {@link #wake}, so an idle worker costs nothing.
 */
abstract class Worker {
    private static final int IS_SUBMITTED = 0;

    final BatchWindow.Index batches;

    private final Executor executor;
    private final SegmentMemory memory;
    private final int quantum;
    private final int spinCount;
    private final PaddedCounters flags = new PaddedCounters(1);
    private final Runnable task = this::runQuantum;

    Worker(WorkerEnvironment environment, int workerIndex) {
        this.batches = environment.batches();
        this.executor = environment.executors().get(workerIndex);
        this.memory = environment.memory();
        this.quantum = environment.settings().quantum();
        this.spinCount = environment.settings().spinCount();
    }

    /** Executes at most one operation. Returns false if there was nothing to do. */
    abstract boolean step();

    /** Returns whether {@link #step} would do something. Reads what other threads publish as volatile. */
    abstract boolean hasWork();

    /** Returns whether another worker is likely to supply work sooner than this one could be woken. */
    abstract boolean expectsWork();

    /** Publishes what the steps have completed. */
    abstract void flush();

    /** Submits the task unless it is. The caller's work must be visible: after a volatile write or a full fence. */
    final boolean wake() {
        if (flags.getVolatile(IS_SUBMITTED) != 0 || !flags.compareAndSet(IS_SUBMITTED, 0, 1)) {
            return false;
        }
        if (!memory.isClosed()) {
            executor.execute(task);
        }
        return true;
    }

    /** Returns whether the task is submitted or running. It then calls {@link #hasWork} again before it ends. */
    final boolean isAwake() {
        return flags.getVolatile(IS_SUBMITTED) != 0;
    }

    private void runQuantum() {
        if (!memory.enter()) {
            return;
        }
        try {
            int stepCount = 0;
            while (stepCount < quantum && (step() || spinForWork())) {
                stepCount++;
            }
            flush();
        } catch (RuntimeException e) {
            // The details loader may be closed right after the engine, whose outcome no longer matters.
            if (!memory.isClosed()) {
                throw e;
            }
            return;
        } finally {
            memory.exit();
        }
        flags.setVolatile(IS_SUBMITTED, 0);
        if (hasWork()) {
            wake();
        }
    }

    private boolean spinForWork() {
        if (!expectsWork()) {
            return false;
        }
        flush();
        for (int spin = 0; spin < spinCount; spin++) {
            if (hasWork()) {
                return true;
            }
            Thread.onSpinWait();
        }
        return false;
    }
}
