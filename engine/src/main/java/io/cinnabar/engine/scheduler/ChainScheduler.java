package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.PartitionInstaller;
import org.agrona.collections.LongArrayList;

/**
 * Links each access to the next one on its partition. An operation depends on each predecessor that has not run, and the
 * worker that resolves its last dependency takes it over, so no operation waits for a particular thread.
 */
final class ChainScheduler implements Scheduler {
    /** The link of an access whose operation ran before it got a successor. */
    static final long EXECUTED = -1;

    private static final int EDGE_WORDS = 4;

    private final PartitionInstaller installer;
    private final BatchTable batches = new BatchTable();
    private final ChainPool pool;

    // By partition: its last access, and the sequence of that batch, or 0 if there is none.
    private final long[] lastAccesses = new long[Partition.COUNT];
    private final long[] lastSequences = new long[Partition.COUNT];

    private final LongArrayList ready = new LongArrayList();

    /** For each partition of a batch: its number, its last sequence and access before, and its first operation. */
    private final LongArrayList edges = new LongArrayList();

    private long sequence;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long prefetchSum;

    ChainScheduler(WorkerEnvironment environment) {
        installer = environment.installer();
        pool = new ChainPool(environment, batches);
    }

    @Override
    public void schedule(Batch batch, long inFlightCount) {
        batches.add(batch, ++sequence);
        for (int operation = 0; operation < batch.getAccessCount(); operation = batch.getEnd(operation)) {
            long reference = batch.toReference(operation);
            for (int access = operation, end = batch.getEnd(operation); access < end; access++) {
                int partition = batch.getPartition(access);
                if (lastSequences[partition] == sequence) {
                    batch.setLink(Batch.getAccess(lastAccesses[partition]), reference);
                } else {
                    edges.addLong(partition);
                    edges.addLong(lastSequences[partition]);
                    edges.addLong(lastAccesses[partition]);
                    edges.addLong(reference);
                    lastSequences[partition] = sequence;
                }
                lastAccesses[partition] = batch.toReference(access);
            }
        }
        // The first edge publishes the batch, so all its own links must be set by now.
        linkEdges(batch);
        pool.submitNew(ready, inFlightCount);
        ready.clear();
        edges.clear();
    }

    @Override
    public void retire(Batch batch) {
        batches.remove(batch);
    }

    private void linkEdges(Batch batch) {
        // The compare-and-set of each edge would otherwise wait for its cache miss alone.
        long loaded = 0;
        for (int edge = 0; edge < edges.size(); edge += EDGE_WORDS) {
            long predecessor = edges.getLong(edge + 2);
            Batch earlier = batches.findBatch(predecessor, edges.getLong(edge + 1));
            loaded += earlier == null ? 0 : earlier.getLink(Batch.getAccess(predecessor));
        }
        prefetchSum += loaded;
        for (int edge = 0; edge < edges.size(); edge += EDGE_WORDS) {
            int partition = (int) edges.getLong(edge);
            long predecessorSequence = edges.getLong(edge + 1);
            long successor = edges.getLong(edge + 3);
            if (predecessorSequence == 0 && installer.isPending(partition)) {
                installer.whenInstalled(partition, () -> resume(batch, successor));
            } else if (!tryLink(edges.getLong(edge + 2), predecessorSequence, successor)
                    && batch.resolveDependency(Batch.getAccess(successor))) {
                ready.addLong(successor);
            }
        }
    }

    /** Returns false if the predecessor has already run. */
    private boolean tryLink(long predecessor, long predecessorSequence, long successor) {
        Batch batch = batches.findBatch(predecessor, predecessorSequence);
        int access = Batch.getAccess(predecessor);
        return batch != null && batch.getLink(access) != EXECUTED && batch.trySetLink(access, successor);
    }

    /** Thread-safe. */
    private void resume(Batch batch, long operation) {
        if (batch.resolveDependency(Batch.getAccess(operation))) {
            LongArrayList resumed = new LongArrayList();
            resumed.addLong(operation);
            pool.submitResumed(resumed, 0);
        }
    }
}
