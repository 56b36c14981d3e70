package io.cinnabar.server.runtime;

import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * One thread that runs tasks in order. Unlike the JDK's executors it allocates nothing and takes no lock per task. Its
 * users bound the number of tasks that they have outstanding.
 */
final class SerialExecutor implements Executor {
    private static final int QUEUE_CHUNK_LENGTH = 4096;

    private final Queue<Runnable> tasks = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_LENGTH);
    private final AtomicBoolean isParked = new AtomicBoolean();
    private final Thread thread;
    private volatile boolean isStopped;

    SerialExecutor(String name, Thread.UncaughtExceptionHandler failureHandler) {
        thread = Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler(failureHandler)
                .unstarted(this::runTasks);
        thread.start();
    }

    @Override
    public void execute(Runnable task) {
        // The offer's compare-and-set precedes this read, and the thread sets isParked before it checks the queue.
        tasks.offer(task);
        if (isParked.get() && isParked.compareAndSet(true, false)) {
            LockSupport.unpark(thread);
        }
    }

    /** Waits for the running task, and discards the others. */
    void stop() {
        isStopped = true;
        LockSupport.unpark(thread);
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while stopping thread=" + thread.getName(), e);
        }
    }

    private void runTasks() {
        while (!isStopped) {
            Runnable task = tasks.poll();
            if (task != null) {
                task.run();
                continue;
            }
            isParked.set(true);
            if (tasks.isEmpty()) {
                LockSupport.park(this);
            }
            isParked.set(false);
        }
    }
}
