package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.StateMachinePool;
import io.cinnabar.engine.details.DetailsCollection;
import io.cinnabar.engine.details.DetailsConsumer;
import io.cinnabar.engine.details.GarbageRecount;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import org.jspecify.annotations.Nullable;

/** Lists the details that a checkpoint's images refer to, for a collection, a recount, both or neither. Thread-safe. */
record DetailsScan(
        Snapshot snapshot,
        StateMachinePool stateMachines,
        @Nullable DetailsCollection collection,
        @Nullable GarbageRecount recount) {
    boolean isEmpty() {
        return collection == null && recount == null;
    }

    void scanPartition(int number) {
        if (recount != null) {
            recount.addPartition(counter -> listDetails(number, (id, length) -> {
                counter.accept(id, length);
                if (collection != null) {
                    collection.accept(id, length);
                }
            }));
        } else if (collection != null) {
            listDetails(number, collection);
        }
    }

    /** Follows the last partition. */
    void finish() {
        if (recount != null) {
            recount.finish();
        }
    }

    private void listDetails(int number, DetailsConsumer consumer) {
        try (Partition scratch = new Partition(number)) {
            stateMachines.runTask(stateMachine -> snapshot.listDetails(number, stateMachine, scratch, consumer));
        }
    }
}
