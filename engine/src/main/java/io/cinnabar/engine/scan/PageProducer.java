package io.cinnabar.engine.scan;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.DetailsAccess;
import io.cinnabar.engine.event.EventAccess;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.RequestExecutor;
import io.cinnabar.engine.partition.State;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;

/** Executes one read on every segment of a ready snapshot, through a copy of one partition at a time. Not thread-safe. */
final class PageProducer implements AutoCloseable {
    /** A page ends with the segment that takes it to this size, or that is to be continued. */
    static final int PAGE_BYTES = 128 * 1024;

    /** A page also ends once this much has been copied for it, which bounds the duration of a background task. */
    private static final int MAX_COPIED_BYTES = 128 << 20;

    private static final DetailsAccess NO_DETAILS = new DetailsAccess() {
        @Override
        public void store(long id, byte[] array, int offset, int length, int checksum) {
            throw new IllegalStateException("a snapshot scan cannot store the details with id=" + id);
        }

        @Override
        public void release(long id, int garbageBytes, boolean isLastReference, long position) {
            throw new IllegalStateException("a snapshot scan cannot release the details with id=" + id);
        }

        @Override
        public void read(long id, int length, ByteWriter result) {
            throw new IllegalStateException("a snapshot scan cannot read the details with id=" + id);
        }
    };

    private final Snapshot snapshot;
    private final byte[] envelope;
    private final long logTime;
    private final Partition scratch = new Partition(0);
    private final RequestExecutor executor;
    private int nextPartitionNumber;
    private int nextRow;

    /** In the segment of {@link #nextRow}. */
    private int nextPosition;

    PageProducer(Snapshot snapshot, long logTime, byte[] envelope, StateMachine stateMachine) {
        this.snapshot = snapshot;
        this.logTime = logTime;
        this.envelope = envelope;
        executor = new RequestExecutor(State.createAliased(scratch), stateMachine, NO_DETAILS, EventAccess.NONE);
    }

    Snapshot getSnapshot() {
        return snapshot;
    }

    boolean isFinished() {
        return nextPartitionNumber == Partition.COUNT && nextRow == scratch.getSegmentCount();
    }

    /** Returns the sized results of the next segments, which may be none. */
    byte[] producePage() {
        ByteWriter page = new ByteWriter();
        long copiedBytes = 0;
        while (!isFinished() && page.getLength() < PAGE_BYTES && copiedBytes < MAX_COPIED_BYTES) {
            if (nextRow < scratch.getSegmentCount()) {
                nextPosition = executor.readSegment(
                        envelope, 0, scratch.getKey(nextRow), nextPosition, logTime, snapshot.getFormatVersion(), page);
                if (nextPosition > 0) {
                    break;
                }
                nextRow++;
                continue;
            }
            try (ImageVersion version = snapshot.getVersion(nextPartitionNumber++)) {
                if (version.getLength() > 0) {
                    scratch.load(version);
                    nextRow = 0;
                    copiedBytes += version.getLength();
                }
            }
        }
        return page.toByteArray();
    }

    @Override
    public void close() {
        snapshot.close();
        scratch.close();
    }
}
