package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.DetailsConsumer;
import io.cinnabar.engine.image.VersionClosedException;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.recovery.RecoveryContext;
import java.util.function.Consumer;

/** Lists the details that a snapshot refers to, in several background tasks. Confined to the core thread. */
final class ParallelScan {
    /** Leaves background threads for responses and reads. */
    private static final int TASK_COUNT = 3;

    /** Consumes the references of some partitions, which {@code lister} passes to its argument. Thread-safe. */
    @FunctionalInterface
    interface Sink {
        void addPartitions(Consumer<DetailsConsumer> lister);
    }

    private final Runnable completion;
    private int remainingTaskCount = TASK_COUNT;

    private ParallelScan(Runnable completion) {
        this.completion = completion;
    }

    /**
     * Runs {@code completion} on the core thread after the last task, also if the scan is incomplete. In that case {@code
     * session} has ended, as it has if {@code sink} throws for damage.
     */
    static void startScan(
            RecoveryContext context, SnapshotFetch.Session session, Snapshot snapshot, Sink sink, Runnable completion) {
        ParallelScan scan = new ParallelScan(completion);
        for (int taskIndex = 0; taskIndex < TASK_COUNT; taskIndex++) {
            int firstNumber = taskIndex;
            context.background().execute(() -> {
                Runnable outcome = SnapshotFetch.runGuarded(session, () -> {
                    try {
                        sink.addPartitions(consumer -> listDetails(
                                snapshot, firstNumber, context.stateMachines().get(), consumer));
                        return () -> {};
                    } catch (VersionClosedException e) {
                        return () -> session.fail(e);
                    }
                });
                context.core().execute(() -> {
                    outcome.run();
                    scan.finishTask();
                });
            });
        }
    }

    private static void listDetails(
            Snapshot snapshot, int firstNumber, StateMachine stateMachine, DetailsConsumer consumer) {
        try (Partition scratch = new Partition(firstNumber)) {
            for (int number = firstNumber; number < Partition.COUNT; number += TASK_COUNT) {
                snapshot.listDetails(number, stateMachine, scratch, consumer);
            }
        }
    }

    private void finishTask() {
        if (--remainingTaskCount == 0) {
            completion.run();
        }
    }
}
