package io.cinnabar.engine.scan;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link StateMachine#isSnapshotScan snapshot scans} of one engine. Each kind has its own queue and limits, so that
 * slow readers of one kind delay no other. Thread-safe.
 */
public final class SnapshotScans {
    /** The log time for which a scan waits for its next read, or for its snapshot. */
    public static final long TIMEOUT_MILLIS = 30_000;

    private final Supplier<ScanQueue> queueFactory;
    private final Map<Byte, ScanQueue> queuesByKind = new ConcurrentSkipListMap<>();

    /** {@code snapshots} is called on {@code core}, and returns null if no snapshot can be opened now. */
    public SnapshotScans(
            Supplier<StateMachine> stateMachines,
            Supplier<@Nullable Snapshot> snapshots,
            Executor core,
            Executor background) {
        queueFactory = () -> new ScanQueue(stateMachines, snapshots, core, background);
    }

    /** Appends the result of a valid read, and discards the earlier pages of its scan. It never waits for a page. */
    public void writePage(byte[] array, int offset, long logTime, ByteWriter result) {
        queuesByKind
                .computeIfAbsent(array[Envelope.getReadBodyOffset(array, offset)], _ -> queueFactory.get())
                .writePage(array, offset, logTime, result);
    }

    public void expireScans(long logTime) {
        for (ScanQueue queue : queuesByKind.values()) {
            queue.expireScans(logTime);
        }
    }

    /** Ends the scans that have a snapshot at or before {@code maxIndex}, and returns whether there were any. */
    public boolean closeSnapshots(long maxIndex) {
        boolean hasClosed = false;
        for (ScanQueue queue : queuesByKind.values()) {
            hasClosed |= queue.closeSnapshots(maxIndex);
        }
        return hasClosed;
    }

    public void closeSnapshots() {
        closeSnapshots(Long.MAX_VALUE);
    }
}
