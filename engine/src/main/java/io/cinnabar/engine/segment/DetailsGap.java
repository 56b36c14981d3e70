package io.cinnabar.engine.segment;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Whole records of a {@link Details} whose position and length are known, but whose bytes are not here yet. A gap
 * depends only on older gaps, so all are filled once every {@link MissingSuffix} is. Thread-safe.
 */
abstract sealed class DetailsGap permits MissingSuffix, DeferredCopy {
    final SegmentMemory memory;
    final Details target;
    final int offset;
    final int length;

    // Guarded by this until the gap is filled, and then confined to the thread that filled it.
    private final List<DeferredCopy> dependents = new ArrayList<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private boolean isFilled;
    private boolean isDemanded;
    private boolean isDemandedByRead;

    /** Describes the next {@code length} bytes of {@code target}. */
    DetailsGap(SegmentMemory memory, Details target, int length) {
        this.memory = memory;
        this.target = target;
        this.offset = target.getLength();
        this.length = length;
    }

    /** Passes a demand on, to the supplier of the bytes or to the gaps that this one waits for. */
    abstract void forwardDemand(boolean isRead, Queue<DetailsGap> demandedGaps);

    /** Frees what an unfilled gap holds, once the engine's memory has no user. */
    abstract void discard();

    final boolean overlaps(int detailsOffset, int byteCount) {
        return detailsOffset < offset + length && offset - detailsOffset < byteCount;
    }

    /** Asks for the suffixes that this gap depends on. Chains can be long, so it does not recurse. */
    final void demand(boolean isRead) {
        Queue<DetailsGap> demandedGaps = new ArrayDeque<>();
        for (DetailsGap gap = this; gap != null; gap = demandedGaps.poll()) {
            if (gap.raiseDemand(isRead)) {
                gap.forwardDemand(isRead, demandedGaps);
            }
        }
    }

    /** Runs {@code listener} once the gap is filled: now, or on the thread that fills it. */
    final void whenFilled(Runnable listener) {
        synchronized (this) {
            if (!isFilled) {
                listeners.add(listener);
                return;
            }
        }
        listener.run();
    }

    /** Returns false if the gap is already filled. */
    final synchronized boolean tryAddDependent(DeferredCopy copy) {
        return !isFilled && dependents.add(copy);
    }

    /** Reports that the target has the bytes, and performs the copies that waited only for them. */
    final void finishFilling() {
        Queue<DeferredCopy> readyCopies = new ArrayDeque<>();
        notifyWaiters(readyCopies);
        for (DeferredCopy copy; (copy = readyCopies.poll()) != null; ) {
            copy.copyRecords();
            copy.notifyWaiters(readyCopies);
        }
    }

    final void notifyWaiters(Queue<DeferredCopy> readyCopies) {
        synchronized (this) {
            isFilled = true;
        }
        for (DeferredCopy dependent : dependents) {
            if (dependent.resolveCause()) {
                readyCopies.add(dependent);
            }
        }
        dependents.clear();
        listeners.forEach(Runnable::run);
        listeners.clear();
    }

    private synchronized boolean raiseDemand(boolean isRead) {
        boolean isRaised = !isFilled && (isRead ? !isDemandedByRead : !isDemanded);
        isDemanded = true;
        isDemandedByRead |= isRead;
        return isRaised;
    }
}
