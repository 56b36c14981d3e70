package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.segment.SegmentTable;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;

/**
 * Builds a dependency graph from the last operation on each part. An operation's link is the top of a lock-free stack
 * of the edges that leave it; each edge is stored in the batch of the operation that it leads to.
 */
final class LateScheduler implements Scheduler {
    /** The link of an operation that has run, to which no edge can be added. */
    static final long EXECUTED = -1;

    // The words of an edge. EDGE_NEXT holds the predecessor until the edge is linked.
    static final int EDGE_NEXT = 0;
    static final int EDGE_OPERATION = 1;
    private static final int EDGE_WORDS = 2;

    private final BatchWindow window;
    private final SegmentActivity activity;
    private final ActiveWorkerCount activeWorkerCount;
    private final LateWorker.Pool pool;
    private final PartOwners partOwners = new PartOwners();
    private final LongArrayList edges = new LongArrayList();
    private final LongConsumer predecessorCollector = this::addEdge;
    private final LongArrayList[] readyByWorker;
    private int currentOperation;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long prefetchSum;

    LateScheduler(WorkerEnvironment environment, BatchWindow window, SegmentActivity activity) {
        this.window = window;
        this.activity = activity;
        this.activeWorkerCount = new ActiveWorkerCount(environment.settings());
        this.pool = new LateWorker.Pool(environment);
        this.readyByWorker = new LongArrayList[environment.settings().workerCount()];
        Arrays.setAll(readyByWorker, index -> new LongArrayList());
    }

    @Override
    public void schedule(Batch batch) {
        int activeCount = activeWorkerCount.update(window.getAccessCount());
        pool.setActiveCount(activeCount);
        findEdges(batch, activeCount);
        long[] batchEdges = edges.toLongArray();
        batch.edges = batchEdges;
        prefetchPredecessors(batchEdges);
        for (int edge = 0; edge < batchEdges.length; edge += EDGE_WORDS) {
            int operation = (int) batchEdges[edge + EDGE_OPERATION];
            if (!linkEdge(batch, edge) && batch.resolveOrClaim(operation)) {
                addReady(batch, operation, activeCount);
            }
        }
        for (int worker = 0; worker < activeCount; worker++) {
            pool.submit(worker, readyByWorker[worker]);
            readyByWorker[worker].clear();
        }
    }

    @Override
    public void resume(Batch batch, int operation) {
        if (batch.resolveOrClaim(operation)) {
            LongArrayList ready = new LongArrayList();
            ready.addLong(batch.toReference(operation));
            pool.submit(batch.getSegmentId(operation) % pool.getActiveCount(), ready);
        }
    }

    private void findEdges(Batch batch, int activeCount) {
        partOwners.ensureCapacity(activity.getCapacity());
        partOwners.prefetch(batch);
        edges.clear();
        long completedSequence = window.getCompletedSequence();
        for (currentOperation = 0; currentOperation < batch.getAccessCount(); ) {
            int end = currentOperation + batch.getKeyCount(currentOperation);
            int firstEdge = edges.size();
            for (int access = currentOperation; access < end; access++) {
                if (batch.getSegmentId(access) != SegmentTable.ABSENT_ID) {
                    partOwners.acquire(batch, access, completedSequence, predecessorCollector);
                }
            }
            batch.addDependencies(currentOperation, (edges.size() - firstEdge) / EDGE_WORDS);
            if (batch.getDependencyCount(currentOperation) == 0) {
                addReady(batch, currentOperation, activeCount);
            }
            currentOperation = end;
        }
    }

    private void addEdge(long predecessor) {
        edges.addLong(predecessor);
        edges.addLong(currentOperation);
    }

    /** The compare-and-set of each edge would otherwise wait for its cache miss alone. */
    private void prefetchPredecessors(long[] batchEdges) {
        long loaded = 0;
        for (int edge = 0; edge < batchEdges.length; edge += EDGE_WORDS) {
            Batch predecessorBatch = window.findBatch(Batch.getSequence(batchEdges[edge + EDGE_NEXT]));
            loaded += predecessorBatch == null
                    ? 0
                    : predecessorBatch.getLink(Batch.getAccess(batchEdges[edge + EDGE_NEXT]));
        }
        prefetchSum += loaded;
    }

    /** Returns false if the edge's predecessor has already run. */
    private boolean linkEdge(Batch batch, int edge) {
        long[] batchEdges = Objects.requireNonNull(batch.edges);
        long predecessor = batchEdges[edge + EDGE_NEXT];
        Batch predecessorBatch = window.findBatch(Batch.getSequence(predecessor));
        if (predecessorBatch == null) {
            return false;
        }
        int operation = Batch.getAccess(predecessor);
        long top = predecessorBatch.getLink(operation);
        batchEdges[edge + EDGE_NEXT] = top;
        // Only the predecessor's worker competes for the link, and it sets EXECUTED.
        return top != EXECUTED && predecessorBatch.compareAndSetLink(operation, top, batch.toReference(edge));
    }

    private void addReady(Batch batch, int operation, int activeCount) {
        readyByWorker[batch.getSegmentId(operation) % activeCount].addLong(batch.toReference(operation));
    }
}
