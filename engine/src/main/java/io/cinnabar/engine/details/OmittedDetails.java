package io.cinnabar.engine.details;

import io.cinnabar.storage.LogPoint;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * The details of a transferred state that will never be stored, because a later entry has released them. The store is
 * then complete only for the states from {@link #getPoint} on. Thread-safe.
 */
public final class OmittedDetails {
    private IdSet omittedIds = new IdSet();

    /** The missing details whose last reference the local execution has released. */
    private IdSet releasedIds = new IdSet();

    private long releasedBytes;
    private volatile LogPoint point = LogPoint.ORIGIN;
    private volatile long retryIndex;

    OmittedDetails() {}

    /** Returns a point by which all omitted details were released, or {@link LogPoint#ORIGIN} if there are none. */
    public LogPoint getPoint() {
        return point;
    }

    /** Reports that any details which were released by {@code releasePoint} may be omitted. */
    public synchronized void advancePoint(LogPoint releasePoint) {
        point = LogPoint.selectLater(point, releasePoint);
    }

    public synchronized boolean contains(long id) {
        return omittedIds.contains(id);
    }

    /** Returns {@link #contains} without its lock, for a scan during which no ids are added. */
    public synchronized LongPredicate createIdFilter() {
        return omittedIds::contains;
    }

    /** Returns the index from which on no read that has failed so far would need its omitted details, or 0. */
    public long getRetryIndex() {
        return retryIndex;
    }

    /** Returns whether a read of {@code id} must fail. */
    synchronized boolean tryFailRead(long id) {
        boolean isOmitted = omittedIds.contains(id);
        if (isOmitted) {
            retryIndex = point.index();
        }
        return isOmitted;
    }

    /** Returns whether the local execution has released missing details, which may therefore be omitted. */
    public synchronized boolean isReleased(long id) {
        return releasedIds.contains(id);
    }

    /** Returns the size of the details for which {@link #isReleased} holds. */
    public synchronized long getReleasedBytes() {
        return releasedBytes;
    }

    synchronized void add(long[] ids, LogPoint releasePoint) {
        advancePoint(releasePoint);
        Arrays.stream(ids).forEach(omittedIds::add);
    }

    synchronized void recordRelease(long id, int byteCount) {
        releasedIds.add(id);
        releasedBytes += byteCount;
    }

    /** Frees the sets, once no read before the point is open. */
    synchronized void clearIds() {
        omittedIds = new IdSet();
        releasedIds = new IdSet();
    }
}
