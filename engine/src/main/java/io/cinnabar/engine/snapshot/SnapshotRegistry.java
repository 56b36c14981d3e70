package io.cinnabar.engine.snapshot;

import io.cinnabar.engine.segment.Segment;
import io.cinnabar.engine.segment.SegmentMemory;
import io.cinnabar.engine.segment.SegmentTable;
import io.cinnabar.engine.segment.SegmentVersion;
import io.cinnabar.storage.LogPoint;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;

/**
 * The open snapshots of one engine. Each has an epoch, and a command belongs to the epoch of the last snapshot opened
 * before it. The first command of an epoch on a segment holds the whole segment and calls {@link #preserve}.
 */
public final class SnapshotRegistry {
    /** The epoch of commands that no open snapshot precedes. */
    public static final long NO_EPOCH = 0;

    private final SegmentMemory memory;
    private final Executor core;
    private final Executor background;
    private final List<Snapshot> openSnapshots = new CopyOnWriteArrayList<>();
    private long lastEpoch = NO_EPOCH;

    public SnapshotRegistry(SegmentMemory memory, Executor core, Executor background) {
        this.memory = memory;
        this.core = core;
        this.background = background;
    }

    /** Opens a snapshot of the table's segments. Called on the dispatching thread. */
    public Snapshot open(LogPoint point, SegmentTable table) {
        Snapshot snapshot = new Snapshot(
                this, memory, point, ++lastEpoch, table.getSegmentsById().clone());
        openSnapshots.add(snapshot);
        return snapshot;
    }

    /** Returns the epoch of a command dispatched now. Called on the dispatching thread. */
    public long getEpoch() {
        return openSnapshots.isEmpty() ? NO_EPOCH : lastEpoch;
    }

    /** Marks the snapshots up to {@code appliedIndex} as ready. Called on the dispatching thread. */
    public void markReady(long appliedIndex) {
        for (Snapshot snapshot : openSnapshots) {
            if (snapshot.getPoint().index() <= appliedIndex) {
                snapshot.markReady();
            }
        }
    }

    /** Copies the segment's head for the snapshots up to {@code epoch} that still read it in place. */
    public void preserve(int segmentId, Segment segment, long epoch) {
        synchronized (segment) {
            long passedEpoch = segment.getSnapshotEpoch();
            if (passedEpoch >= epoch) {
                return;
            }
            segment.setSnapshotEpoch(epoch);
            if (segment.isEmpty()) {
                return;
            }
            SegmentVersion version = null;
            for (Snapshot snapshot : openSnapshots) {
                if (snapshot.getEpoch() > passedEpoch
                        && snapshot.getEpoch() <= epoch
                        && snapshot.needsSegment(segmentId, segment)) {
                    version = version == null ? new SegmentVersion(segment, memory) : version;
                    snapshot.addVersion(segmentId, version);
                }
            }
        }
    }

    /** Frees what the open snapshots retain. Nothing else may be using the engine's memory. */
    public void free() {
        for (Snapshot snapshot : openSnapshots) {
            snapshot.releaseAll();
        }
    }

    Executor getCore() {
        return core;
    }

    Executor getBackground() {
        return background;
    }

    /** Writers stop taking a segment's monitor after this, so every key of {@code snapshot} must be released. */
    void remove(Snapshot snapshot) {
        openSnapshots.remove(snapshot);
    }
}
