package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.segment.SegmentTable;
import io.cinnabar.protocol.Envelope;
import java.util.ArrayDeque;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;

/**
 * Takes the accesses of its segments in order. An access whose operation still lacks others holds its parts, and later
 * accesses that conflict queue up behind it while the worker moves on. The last access to arrive runs the operation,
 * and its worker then tells the others to release theirs.
 */
final class EarlyWorker extends Worker {
    /** Marks a message as "execute this operation" rather than "release this access". */
    private static final long EXECUTION_FLAG = Long.MIN_VALUE;

    private static final int INBOX = 0;
    private static final int MAX_SPARE_COUNT = 4096;

    private final int workerIndex;
    private final EarlyWorker[] workers;
    private final OperationRunner runner;
    private final AccessStream stream;
    private final GroupPrefetcher waiterPrefetcher;
    private final long[] waiterGroup = new long[GroupPrefetcher.GROUP_LENGTH];

    /** The top of a lock-free stack of messages, linked through the accesses that they name. */
    private final PaddedCounters inbox = new PaddedCounters(1);

    private final Int2ObjectHashMap<ParkedSegment> parkedSegments = new Int2ObjectHashMap<>();
    private final ArrayDeque<ParkedSegment> releasedSegments = new ArrayDeque<>();
    private final ArrayDeque<ParkedSegment> sparePool = new ArrayDeque<>();
    private long takenMessage = Batch.NO_REFERENCE;

    EarlyWorker(WorkerEnvironment environment, int workerIndex, ReferenceQueue queue, EarlyWorker[] workers) {
        super(environment, workerIndex);
        this.workerIndex = workerIndex;
        this.workers = workers;
        this.runner = new OperationRunner(environment, workerIndex);
        this.stream = new AccessStream(queue, new GroupPrefetcher(batches, runner, this::getMaskExcludedOnTaking));
        this.waiterPrefetcher = new GroupPrefetcher(batches, runner, this::getMaskExcludedOnResuming);
    }

    /** Asks this worker to run an operation whose accesses have all arrived. Called on any thread. */
    void postExecution(Batch batch, int operation) {
        post(batch, operation, EXECUTION_FLAG);
    }

    /** Prefers older work, which other workers may be waiting for. */
    @Override
    boolean step() {
        return handleMessage() || resumeWaiter() || takeAccess();
    }

    @Override
    boolean hasWork() {
        return takenMessage != Batch.NO_REFERENCE
                || inbox.getVolatile(INBOX) != Batch.NO_REFERENCE
                || !releasedSegments.isEmpty()
                || !stream.isEmpty();
    }

    @Override
    boolean expectsWork() {
        return !parkedSegments.isEmpty();
    }

    @Override
    void flush() {
        runner.flush();
    }

    private void post(Batch batch, int access, long flag) {
        long top;
        do {
            top = inbox.getVolatile(INBOX);
            batch.setLink(access, top);
        } while (!inbox.compareAndSet(INBOX, top, batch.toReference(access) | flag));
        wake();
    }

    private boolean handleMessage() {
        if (takenMessage == Batch.NO_REFERENCE) {
            if (inbox.getVolatile(INBOX) == Batch.NO_REFERENCE) {
                return false;
            }
            takenMessage = inbox.getAndSet(INBOX, Batch.NO_REFERENCE);
        }
        boolean isExecution = (takenMessage & EXECUTION_FLAG) != 0;
        Batch batch = batches.getBatch(takenMessage & ~EXECUTION_FLAG);
        int access = Batch.getAccess(takenMessage);
        takenMessage = batch.getLink(access);
        if (isExecution) {
            execute(batch, access);
            releaseOthers(batch, access);
        }
        release(batch, access);
        return true;
    }

    private boolean resumeWaiter() {
        ParkedSegment segment = releasedSegments.peekFirst();
        if (segment == null) {
            return false;
        }
        long reference = segment.waiters.peekLong();
        if (reference != Batch.NO_REFERENCE) {
            Batch batch = batches.getBatch(reference);
            int access = Batch.getAccess(reference);
            if ((batch.getMask(access) & segment.heldMask) == 0) {
                if (segment.prefetchedCount == 0) {
                    prefetchWaiters();
                }
                segment.prefetchedCount--;
                segment.waiters.pollLong();
                arrive(batch, access);
                return true;
            }
        }
        releasedSegments.removeFirst();
        segment.isReleased = false;
        removeIfUnused(segment);
        return true;
    }

    private boolean takeAccess() {
        long reference = stream.peek();
        if (reference == Batch.NO_REFERENCE) {
            return false;
        }
        stream.advance();
        Batch batch = batches.getBatch(reference);
        int access = Batch.getAccess(reference);
        ParkedSegment segment = parkedSegments.get(batch.getSegmentId(access));
        if (segment != null && (!segment.waiters.isEmpty() || (batch.getMask(access) & segment.heldMask) != 0)) {
            segment.waiters.addLong(reference);
        } else {
            arrive(batch, access);
        }
        return true;
    }

    private void arrive(Batch batch, int access) {
        int operation = batch.getOperation(access);
        if (batch.resolveOrClaim(operation)) {
            execute(batch, operation);
            releaseOthers(batch, access);
            runner.completeAccesses(batch, 1);
        } else {
            // A release can only be handled after this, since this thread handles it.
            hold(batch.getSegmentId(access), batch.getMask(access));
        }
    }

    /** Leaves out what will wait, or may run elsewhere: it is prefetched right before it runs. */
    private long getMaskExcludedOnTaking(Batch batch, int access) {
        ParkedSegment segment = parkedSegments.get(batch.getSegmentId(access));
        return segment != null && !segment.waiters.isEmpty()
                ? Envelope.ALL_PARTS
                : getMaskExcludedOnResuming(batch, access);
    }

    private long getMaskExcludedOnResuming(Batch batch, int access) {
        if (batch.hasFlag(access, Batch.SPANNING)) {
            return Envelope.ALL_PARTS;
        }
        ParkedSegment segment = parkedSegments.get(batch.getSegmentId(access));
        return segment == null ? 0 : segment.heldMask;
    }

    /** Prefetches the first waiters of the first released segments. */
    private void prefetchWaiters() {
        int count = 0;
        for (ParkedSegment segment : releasedSegments) {
            if (count == waiterGroup.length || segment.prefetchedCount > 0) {
                break;
            }
            LongArrayQueue.LongIterator waiters = segment.waiters.iterator();
            for (; count < waiterGroup.length && waiters.hasNext(); segment.prefetchedCount++) {
                waiterGroup[count++] = waiters.nextValue();
            }
        }
        waiterPrefetcher.prefetch(waiterGroup, count);
    }

    private void execute(Batch batch, int operation) {
        if (batch.hasFlag(operation, Batch.SPANNING)) {
            runner.addOperationPrefetch(batch, operation);
            runner.prefetch(batch);
        }
        runner.execute(batch, operation);
    }

    private void hold(int segmentId, long mask) {
        if (segmentId == SegmentTable.ABSENT_ID) {
            return;
        }
        ParkedSegment segment = parkedSegments.get(segmentId);
        if (segment == null) {
            segment = sparePool.isEmpty() ? new ParkedSegment() : sparePool.removeLast();
            segment.segmentId = segmentId;
            parkedSegments.put(segmentId, segment);
        }
        segment.heldMask |= mask;
    }

    private void releaseOthers(Batch batch, int ownAccess) {
        int operation = batch.getOperation(ownAccess);
        int end = operation + batch.getKeyCount(ownAccess);
        for (int access = operation; access < end; access++) {
            if (access == ownAccess) {
                continue;
            }
            if (batch.getWorker(access) == workerIndex) {
                release(batch, access);
            } else {
                workers[batch.getWorker(access)].post(batch, access, 0);
            }
        }
    }

    private void release(Batch batch, int access) {
        ParkedSegment segment = parkedSegments.get(batch.getSegmentId(access));
        if (segment != null) {
            segment.heldMask &= ~batch.getMask(access);
            if (!segment.isReleased && !segment.waiters.isEmpty()) {
                segment.isReleased = true;
                releasedSegments.addLast(segment);
            }
            removeIfUnused(segment);
        }
        runner.completeAccesses(batch, 1);
    }

    private void removeIfUnused(ParkedSegment segment) {
        if (segment.heldMask == 0 && !segment.isReleased && segment.waiters.isEmpty()) {
            parkedSegments.remove(segment.segmentId);
            if (sparePool.size() < MAX_SPARE_COUNT) {
                sparePool.addLast(segment);
            }
        }
    }

    /** A segment of this worker that has held parts or waiting accesses. */
    private static final class ParkedSegment {
        final LongArrayQueue waiters = new LongArrayQueue(Batch.NO_REFERENCE);
        int segmentId;
        long heldMask;

        /** How many of the first waiters have been prefetched. */
        int prefetchedCount;

        /** Whether it is in {@link #releasedSegments}. */
        boolean isReleased;
    }
}
