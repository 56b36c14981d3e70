package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.segment.SegmentTable;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/**
 * Links each access to the next one on its segment. An operation depends on each predecessor that has not run, and the
 * worker that resolves its last dependency takes it over, so no operation waits for a particular thread.
 */
final class ChainScheduler implements Scheduler {
    /** The link of an access whose operation ran before it got a successor. */
    static final long EXECUTED = -1;

    private final BatchWindow window;
    private final SegmentActivity activity;
    private final ChainPool pool;
    private final LongArrayList ready = new LongArrayList();

    /** Pairs of a predecessor in an earlier batch and the operation that depends on it. */
    private final LongArrayList edges = new LongArrayList();

    private long[] lastAccessesById = new long[0];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long prefetchSum;

    ChainScheduler(WorkerEnvironment environment, BatchWindow window, SegmentActivity activity) {
        this.window = window;
        this.activity = activity;
        this.pool = new ChainPool(environment);
    }

    @Override
    public void schedule(Batch batch) {
        if (lastAccessesById.length < activity.getCapacity()) {
            lastAccessesById = Arrays.copyOf(lastAccessesById, activity.getCapacity());
        }
        for (int operation = 0; operation < batch.getAccessCount(); operation += batch.getKeyCount(operation)) {
            addOperation(batch, operation);
        }
        // The first edge publishes the batch, so all dependencies must be counted by now.
        linkEdges(batch);
        pool.submitNew(ready, window.getAccessCount());
        ready.clear();
        edges.clear();
    }

    @Override
    public void resume(Batch batch, int operation) {
        if (batch.resolveOrClaim(operation)) {
            LongArrayList resumed = new LongArrayList();
            resumed.addLong(batch.toReference(operation));
            pool.submitResumed(resumed, 0);
        }
    }

    private void addOperation(Batch batch, int operation) {
        long reference = batch.toReference(operation);
        for (int access = operation, end = operation + batch.getKeyCount(operation); access < end; access++) {
            int id = batch.getSegmentId(access);
            if (!batch.hasFlag(access, Batch.IDLE)) {
                long predecessor = lastAccessesById[id];
                batch.addDependencies(operation, 1);
                if (Batch.getSequence(predecessor) == batch.sequence) {
                    batch.setLink(Batch.getAccess(predecessor), reference);
                } else {
                    edges.addLong(predecessor);
                    edges.addLong(reference);
                }
            }
            if (id != SegmentTable.ABSENT_ID) {
                lastAccessesById[id] = batch.toReference(access);
            }
        }
        if (batch.getDependencyCount(operation) == 0) {
            ready.addLong(reference);
        }
    }

    private void linkEdges(Batch batch) {
        // The compare-and-set of each edge would otherwise wait for its cache miss alone.
        long loaded = 0;
        for (int edge = 0; edge < edges.size(); edge += 2) {
            Batch predecessorBatch = window.findBatch(Batch.getSequence(edges.getLong(edge)));
            loaded += predecessorBatch == null ? 0 : predecessorBatch.getLink(Batch.getAccess(edges.getLong(edge)));
        }
        prefetchSum += loaded;
        for (int edge = 0; edge < edges.size(); edge += 2) {
            long successor = edges.getLong(edge + 1);
            if (!tryLink(edges.getLong(edge), successor) && batch.resolveOrClaim(Batch.getAccess(successor))) {
                ready.addLong(successor);
            }
        }
    }

    /** Returns false if the predecessor has already run. */
    private boolean tryLink(long predecessor, long successor) {
        Batch batch = window.findBatch(Batch.getSequence(predecessor));
        int access = Batch.getAccess(predecessor);
        return batch != null
                && batch.getLink(access) != EXECUTED
                && batch.compareAndSetLink(access, Batch.NO_REFERENCE, successor);
    }
}
