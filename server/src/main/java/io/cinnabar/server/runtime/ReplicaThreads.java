package io.cinnabar.server.runtime;

import io.cinnabar.replica.ReplicaExecutors;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The real threads behind {@link ReplicaExecutors}. */
public final class ReplicaThreads implements AutoCloseable {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long IDLE_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** Background tasks block on the disk, so a small machine needs more threads than cores. */
    private static final int BACKGROUND_THREAD_COUNT =
            Math.clamp(Runtime.getRuntime().availableProcessors(), 6, 16);

    private final Thread.UncaughtExceptionHandler failureHandler;
    private final List<SerialExecutor> serialExecutors = new ArrayList<>();
    private final ThreadPoolExecutor background;
    private final int workerCount;

    private volatile boolean isClosed;

    public ReplicaThreads(int workerCount, Thread.UncaughtExceptionHandler failureHandler) {
        this.failureHandler = failureHandler;
        background = new ThreadPoolExecutor(
                BACKGROUND_THREAD_COUNT,
                BACKGROUND_THREAD_COUNT,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                createFactory("background-"),
                new ThreadPoolExecutor.DiscardPolicy());
        this.workerCount = workerCount;
    }

    public Executor getBackground() {
        return background;
    }

    /** Starts the serial executors. The core's tasks run on {@code coreThread}, which the caller must stop first. */
    public ReplicaExecutors startExecutors(Executor coreThread) {
        return new ReplicaExecutors(
                new FailStopExecutor(coreThread, failureHandler),
                startSerialExecutor("log"),
                startSerialExecutor("log-files"),
                startSerialExecutor("metadata"),
                IntStream.range(0, workerCount)
                        .mapToObj(index -> startSerialExecutor("worker-" + index))
                        .toList(),
                background);
    }

    /** Runs {@code tick} every few milliseconds until closed, and less often while {@code isIdle}. */
    public void startTimer(Runnable tick, BooleanSupplier isIdle) {
        createFactory("timer-")
                .newThread(() -> {
                    while (!isClosed) {
                        tick.run();
                        LockSupport.parkNanos(isIdle.getAsBoolean() ? IDLE_TICK_NANOS : TICK_NANOS);
                    }
                })
                .start();
    }

    /** Waits for the running tasks, and discards the others. */
    @Override
    public void close() {
        isClosed = true;
        serialExecutors.forEach(SerialExecutor::stop);
        background.shutdown();
        background.getQueue().clear();
        background.close();
    }

    /** Starts a thread that runs tasks in order until {@link #close}. */
    public Executor startSerialExecutor(String name) {
        SerialExecutor executor = new SerialExecutor(name, failureHandler);
        serialExecutors.add(executor);
        return executor;
    }

    private ThreadFactory createFactory(String prefix) {
        return Thread.ofPlatform()
                .name(prefix, 0)
                .daemon()
                .uncaughtExceptionHandler(failureHandler)
                .factory();
    }
}
