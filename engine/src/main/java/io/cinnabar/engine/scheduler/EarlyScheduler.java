package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.snapshot.SnapshotRegistry;
import io.cinnabar.protocol.Envelope;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Sends each access to the worker that its segment is mapped to, so that queue order is conflict order. An operation
 * depends on the arrival of each of its accesses. A segment with accesses in flight moves to another worker through a
 * handoff: an empty operation that holds it on both.
 */
final class EarlyScheduler implements Scheduler {
    /** The interval between plans, in units of {@link EngineSettings#requestsPerWorker} accesses. */
    private static final long PLAN_INTERVAL_FACTOR = 128;

    private static final Batch.Source HANDOFF_SOURCE =
            new Batch.Source(Batch.Kind.HANDOFF, new byte[1], 0, 0, SnapshotRegistry.NO_EPOCH);

    private final BatchWindow window;
    private final SegmentActivity activity;
    private final ActiveWorkerCount activeWorkerCount;
    private final SegmentMapping mapping;
    private final ReferenceQueue[] queues;
    private final EarlyWorker[] workers;
    private final boolean[] hasNewWork;
    private final long planInterval;
    private long accessesSincePlan;

    EarlyScheduler(WorkerEnvironment environment, BatchWindow window, SegmentActivity activity) {
        EngineSettings settings = environment.settings();
        this.window = window;
        this.activity = activity;
        this.activeWorkerCount = new ActiveWorkerCount(settings);
        this.mapping = new SegmentMapping(activity, settings.workerCount(), settings.requestsPerWorker());
        this.queues = new ReferenceQueue[settings.workerCount()];
        this.workers = new EarlyWorker[settings.workerCount()];
        this.hasNewWork = new boolean[settings.workerCount()];
        this.planInterval = PLAN_INTERVAL_FACTOR * settings.requestsPerWorker();
        Arrays.setAll(queues, index -> new ReferenceQueue());
        Arrays.setAll(workers, index -> new EarlyWorker(environment, index, queues[index], workers));
    }

    @Override
    public void schedule(Batch batch) {
        int activeCount = activeWorkerCount.update(window.getAccessCount());
        boolean isResized = activeCount != mapping.getActiveCount();
        mapping.setActiveCount(activeCount);
        mapping.assignWorkers(batch, queues);
        enqueue(batch);
        accessesSincePlan += batch.getAccessCount();
        if (isResized || accessesSincePlan >= planInterval) {
            accessesSincePlan = 0;
            plan(batch);
        }
    }

    @Override
    public void resume(Batch batch, int operation) {
        if (batch.resolveOrClaim(operation)) {
            workers[batch.getWorker(operation)].postExecution(batch, operation);
        }
    }

    private void plan(Batch lastBatch) {
        Batch handoffs = new Batch(window.getNextSequence(), HANDOFF_SOURCE, 0, null);
        handoffs.segmentsById = lastBatch.segmentsById;
        mapping.plan((segmentId, oldWorker, newWorker) -> {
            if (activity.getLastSequence(segmentId) > window.getCompletedSequence()) {
                activity.setLastSequence(segmentId, handoffs.sequence);
                addHandoffAccess(handoffs, 0, segmentId, oldWorker);
                addHandoffAccess(handoffs, 1, segmentId, newWorker);
            }
        });
        if (handoffs.getAccessCount() > 0) {
            window.add(handoffs);
            enqueue(handoffs);
        }
    }

    private static void addHandoffAccess(Batch handoffs, int keyIndex, int segmentId, int worker) {
        int access = handoffs.addAccess(0, 0, keyIndex, 2, Envelope.ALL_PARTS);
        handoffs.setSegmentId(access, segmentId);
        handoffs.addFlags(access, Batch.EXCLUSIVE | Batch.AWAITING);
        handoffs.setWorker(access, worker);
    }

    private void enqueue(Batch batch) {
        for (int access = 0; access < batch.getAccessCount(); access++) {
            int worker = batch.getWorker(access);
            batch.addDependencies(batch.getOperation(access), 1);
            queues[worker].add(batch.toReference(access));
            hasNewWork[worker] = true;
        }
        for (int worker = 0; worker < workers.length; worker++) {
            if (hasNewWork[worker]) {
                queues[worker].publish();
            }
        }
        VarHandle.fullFence();
        for (int worker = 0; worker < workers.length; worker++) {
            if (hasNewWork[worker]) {
                hasNewWork[worker] = false;
                workers[worker].wake();
            }
        }
    }
}
