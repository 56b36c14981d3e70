package io.cinnabar.engine.scheduler;

import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The workers of an {@link EarlyScheduler}. A ready group goes to its own worker, but one that has been idle for a while
 * takes it if that worker is busy or has lost its processor. Thread-safe.
 */
final class GroupWorkers {
    private final int SPINS_BEFORE_STEALING = Integer.getInteger("stealSpins", 128);

    private final GroupWorker[] workers;
    private final int spinCount;
    private final Consumer<Group> readyHandler = this::submit;

    /** The workers that the last round uses. They poll for work if they are several. */
    private volatile int activeCount = 1;

    GroupWorkers(WorkerEnvironment environment) {
        spinCount = environment.settings().spinCount();
        workers = new GroupWorker[environment.settings().workerCount()];
        Arrays.setAll(workers, workerIndex -> new GroupWorker(environment, workerIndex));
    }

    void setActiveCount(int newActiveCount) {
        if (activeCount != newActiveCount) {
            activeCount = newActiveCount;
        }
    }

    void submit(Group group) {
        GroupWorker worker = workers[group.workerIndex];
        worker.readyGroups.add(group);
        if (worker.wake() || !worker.isExecuting) {
            return;
        }
        // The worker may stay busy for long, as with a sweep, so another gets the chance to take the group.
        for (int index = 0, end = activeCount; index < end; index++) {
            if (workers[index].wake()) {
                return;
            }
        }
    }

    private final class GroupWorker extends Worker {
        private final Queue<Group> readyGroups = new ConcurrentLinkedQueue<>();
        private volatile boolean isExecuting;

        GroupWorker(WorkerEnvironment environment, int workerIndex) {
            super(environment, workerIndex);
        }

        @Override
        int step(OperationRunner runner) {
            Group group = takeGroup();
            if (group == null) {
                return 0;
            }
            isExecuting = true;
            group.execute(runner);
            isExecuting = false;
            group.complete(readyHandler);
            runner.flush();
            return group.getCount();
        }

        @Override
        boolean hasWork() {
            return !readyGroups.isEmpty();
        }

        private @Nullable Group takeGroup() {
            int maxSpinCount = activeCount > Math.max(1, workerIndex) ? spinCount : 0;
            for (int spin = 1; spin <= maxSpinCount; spin++) {
                Group group = spin % SPINS_BEFORE_STEALING == 0 ? stealGroup() : readyGroups.poll();
                if (group != null) {
                    return group;
                }
                Thread.onSpinWait();
            }
            return stealGroup();
        }

        /** Tries this worker's own queue first. */
        private @Nullable Group stealGroup() {
            for (int distance = 0; distance < workers.length; distance++) {
                Group group = workers[(workerIndex + distance) % workers.length].readyGroups.poll();
                if (group != null) {
                    return group;
                }
            }
            return null;
        }
    }
}
