package io.cinnabar.stress;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/** An executor whose tasks run on the actor that calls {@link #runAll}. */
public final class TaskQueue implements Executor {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    /** Runs tasks until none is queued, and returns how many. */
    public int runAll() {
        int taskCount = 0;
        for (Runnable task; (task = tasks.poll()) != null; taskCount++) {
            task.run();
        }
        return taskCount;
    }
}
