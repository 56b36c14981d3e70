package io.cinnabar.engine;

import static org.awaitility.Awaitility.await;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Provides an engine's executors, and runs their tasks either in a seeded order or on threads. */
sealed interface TaskRunner extends AutoCloseable {
    EngineExecutors getExecutors();

    /** Returns once {@code condition}, which is evaluated on core, holds. Rethrows the failure of any task. */
    void runUntil(BooleanSupplier condition);

    <T> T callOnCore(Supplier<T> action);

    default void runOnCore(Runnable action) {
        callOnCore(() -> {
            action.run();
            return true;
        });
    }

    @Override
    void close();

    /** Runs on the calling thread. Each executor has a random speed, so that some fall far behind. */
    final class Seeded implements TaskRunner {
        private final SplittableRandom random;
        private final List<ArrayDeque<Runnable>> weightedQueues = new ArrayList<>();
        private final EngineExecutors executors;

        Seeded(long seed, int workerCount) {
            random = new SplittableRandom(seed);
            executors = new EngineExecutors(
                    addExecutor(),
                    Stream.generate(this::addExecutor).limit(workerCount).toList(),
                    addExecutor());
        }

        @Override
        public EngineExecutors getExecutors() {
            return executors;
        }

        @Override
        public void runUntil(BooleanSupplier condition) {
            while (!condition.getAsBoolean()) {
                if (isIdle()) {
                    throw new AssertionError("no task is left, but the condition does not hold");
                }
                Runnable task = weightedQueues
                        .get(random.nextInt(weightedQueues.size()))
                        .poll();
                if (task != null) {
                    task.run();
                }
            }
        }

        /** Runs tasks until the workers have none, and leaves those of core. */
        void runWorkers() {
            ArrayDeque<Runnable> coreQueue = weightedQueues.getFirst();
            weightedQueues.removeIf(queue -> queue == coreQueue);
            runAll();
            weightedQueues.addFirst(coreQueue);
        }

        void runAll() {
            runUntil(this::isIdle);
        }

        @Override
        public <T> T callOnCore(Supplier<T> action) {
            return action.get();
        }

        @Override
        public void close() {}

        private boolean isIdle() {
            for (ArrayDeque<Runnable> queue : weightedQueues) {
                if (!queue.isEmpty()) {
                    return false;
                }
            }
            return true;
        }

        private Executor addExecutor() {
            ArrayDeque<Runnable> queue = new ArrayDeque<>();
            for (int weight = 1 << random.nextInt(4); weight > 0; weight--) {
                weightedQueues.add(queue);
            }
            return queue::add;
        }
    }

    final class Threaded implements TaskRunner {
        static final int TIMEOUT_SECONDS = 30;

        private final List<ExecutorService> services = new ArrayList<>();
        private final AtomicReference<Throwable> failure = new AtomicReference<>();
        private final EngineExecutors executors;

        Threaded(int workerCount) {
            executors = new EngineExecutors(
                    addExecutor(1),
                    Stream.generate(() -> addExecutor(1)).limit(workerCount).toList(),
                    addExecutor(3));
        }

        @Override
        public EngineExecutors getExecutors() {
            return executors;
        }

        @Override
        public void runUntil(BooleanSupplier condition) {
            await().atMost(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .pollInterval(1, TimeUnit.MILLISECONDS)
                    .until(() -> failure.get() != null || callOnCore(condition::getAsBoolean));
            rethrowFailure();
        }

        @Override
        public <T> T callOnCore(Supplier<T> action) {
            return CompletableFuture.supplyAsync(action, executors.core()).join();
        }

        @Override
        public void close() {
            services.forEach(ExecutorService::shutdownNow);
            services.forEach(ExecutorService::close);
        }

        private void rethrowFailure() {
            if (failure.get() != null) {
                throw new AssertionError("a task failed", failure.get());
            }
        }

        private Executor addExecutor(int threadCount) {
            ExecutorService service = Executors.newFixedThreadPool(
                    threadCount,
                    task -> Thread.ofPlatform()
                            .daemon()
                            .uncaughtExceptionHandler((thread, exception) -> failure.compareAndSet(null, exception))
                            .unstarted(task));
            services.add(service);
            return service;
        }
    }
}
