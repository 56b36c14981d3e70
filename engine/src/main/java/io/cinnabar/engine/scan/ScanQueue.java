package io.cinnabar.engine.scan;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.engine.image.VersionClosedException;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.ScanPage;
import io.cinnabar.protocol.ScanPage.Status;
import io.cinnabar.protocol.events.EventCursor;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot scans of one kind. Pages are produced one at a time, in background tasks and ahead of their readers, so a
 * snapshot usually closes long before its scan ends. Thread-safe.
 */
final class ScanQueue {
    static final int MAX_SCAN_COUNT = 64;

    /** Above 1, so that a scan whose reader is slow or gone does not block the others. */
    static final int MAX_SNAPSHOT_COUNT = 4;

    /** A snapshot retains overwritten lines. */
    static final long MAX_SNAPSHOT_MILLIS = 10 * 60_000;

    /** Beyond this, for all scans together, only a scan with at most one page gets another. */
    static final int MAX_BUFFERED_BYTES = 8 << 20;

    private static final byte[] NO_ROWS = {};

    private static final class Scan {
        final byte[] envelope;
        final long startTime;
        final ArrayDeque<byte[]> pages = new ArrayDeque<>();
        int firstPageIndex;
        long readTime;
        EventCursor cursor = EventCursor.ORIGIN;
        boolean hasLastPage;

        /** Present while the scan has a snapshot. */
        @Nullable
        PageProducer producer;

        Scan(byte[] envelope, long startTime) {
            this.envelope = envelope;
            this.startTime = startTime;
            this.readTime = startTime;
        }

        boolean needsSnapshot() {
            return producer == null && !hasLastPage;
        }

        boolean isExpired(long logTime) {
            return logTime - (needsSnapshot() ? startTime : readTime) > SnapshotScans.TIMEOUT_MILLIS
                    || (producer != null && logTime - startTime > MAX_SNAPSHOT_MILLIS);
        }
    }

    private final Supplier<StateMachine> stateMachines;
    private final Supplier<@Nullable Snapshot> snapshots;
    private final Executor core;
    private final Executor background;

    /** In order of arrival, by envelope without page index: a read continues only a scan that it could have started. */
    private final Map<ByteBuffer, Scan> scans = new LinkedHashMap<>();

    /** The scan for which a snapshot is being opened or a page produced. */
    private @Nullable Scan activeScan;

    /** Whether a background task uses the producer of {@link #activeScan}. */
    private boolean isProducing;

    private long bufferedBytes;
    private volatile boolean hasScans;

    ScanQueue(
            Supplier<StateMachine> stateMachines,
            Supplier<@Nullable Snapshot> snapshots,
            Executor core,
            Executor background) {
        this.stateMachines = stateMachines;
        this.snapshots = snapshots;
        this.core = core;
        this.background = background;
    }

    synchronized void writePage(byte[] array, int offset, long logTime, ByteWriter result) {
        byte[] envelope = Arrays.copyOfRange(array, offset, offset + Envelope.getLength(array, offset));
        int pageIndex = Bytes.getInt(envelope, envelope.length - Integer.BYTES);
        expireScans(logTime);
        if (pageIndex == 0 && scans.size() < MAX_SCAN_COUNT) {
            scans.putIfAbsent(getScanKey(envelope), new Scan(envelope, logTime));
            hasScans = true;
        }
        if (pageIndex == ScanPage.END_INDEX) {
            removeScans(ended -> getScanKey(ended.envelope).equals(getScanKey(envelope)));
        }
        Scan scan = scans.get(getScanKey(envelope));
        if (scan == null
                || pageIndex < scan.firstPageIndex
                || pageIndex > scan.firstPageIndex + scan.pages.size() - (scan.hasLastPage ? 1 : 0)) {
            writeResult(Status.EXPIRED, EventCursor.ORIGIN, NO_ROWS, result);
            return;
        }
        scan.readTime = logTime;
        for (; scan.firstPageIndex < pageIndex; scan.firstPageIndex++) {
            bufferedBytes -= scan.pages.removeFirst().length;
        }
        startNextTask();
        if (scan.pages.isEmpty()) {
            writeResult(Status.PENDING, EventCursor.ORIGIN, NO_ROWS, result);
        } else if (scan.hasLastPage && scan.pages.size() == 1) {
            writeResult(Status.LAST, scan.cursor, scan.pages.getFirst(), result);
            removeScans(scan::equals);
        } else {
            writeResult(Status.MORE, scan.cursor, scan.pages.getFirst(), result);
        }
    }

    void expireScans(long logTime) {
        if (hasScans) {
            removeScans(scan -> scan.isExpired(logTime));
        }
    }

    boolean closeSnapshots(long maxIndex) {
        return removeScans(scan -> scan.producer != null && scan.cursor.index() <= maxIndex);
    }

    /** Returns whether it has removed any. */
    private synchronized boolean removeScans(Predicate<Scan> predicate) {
        int formerCount = scans.size();
        for (Scan scan : List.copyOf(scans.values())) {
            if (predicate.test(scan)) {
                scans.remove(getScanKey(scan.envelope));
                scan.pages.forEach(page -> bufferedBytes -= page.length);
                if (scan != activeScan) {
                    closeProducer(scan);
                } else if (!isProducing) {
                    closeProducer(scan);
                    activeScan = null;
                }
            }
        }
        hasScans = !scans.isEmpty();
        startNextTask();
        return scans.size() < formerCount;
    }

    /** Prefers the oldest scan, so a snapshot opens only while all open ones wait for their readers. */
    private void startNextTask() {
        if (activeScan != null) {
            return;
        }
        int snapshotCount = 0;
        for (Scan scan : scans.values()) {
            PageProducer producer = scan.producer;
            if (producer != null && (bufferedBytes < MAX_BUFFERED_BYTES || scan.pages.size() <= 1)) {
                activeScan = scan;
                isProducing = true;
                background.execute(() -> producePage(scan, producer));
                return;
            } else if (producer != null) {
                snapshotCount++;
            } else if (scan.needsSnapshot() && snapshotCount < MAX_SNAPSHOT_COUNT) {
                activeScan = scan;
                core.execute(() -> openSnapshot(scan));
                return;
            }
        }
    }

    /** The snapshot is not older than the first read, which makes the scan linearizable. */
    private synchronized void openSnapshot(Scan scan) {
        if (scan != activeScan) {
            return;
        }
        Snapshot snapshot = snapshots.get();
        if (snapshot == null) {
            activeScan = null; // The next read tries again.
            return;
        }
        scan.cursor = EventCursor.createAfterEntry(
                snapshot.getPoint().index(), snapshot.getPoint().logTime());
        long logTime = Math.max(scan.startTime, snapshot.getPoint().logTime());
        scan.producer = new PageProducer(snapshot, logTime, scan.envelope, stateMachines.get());
        // A scan reads no details, and its reader must not keep them from being collected.
        snapshot.releaseDetails();
        snapshot.whenReady(() -> finishTask(scan));
    }

    private void producePage(Scan scan, PageProducer producer) {
        byte[] page = NO_ROWS;
        try {
            page = producer.producePage();
        } catch (VersionClosedException | DamagedStateException e) {
            // The engine has closed, or its memory is damaged, which the next digest reports.
            removeScans(scan::equals);
        }
        addPage(scan, page, producer.isFinished());
    }

    private synchronized void addPage(Scan scan, byte[] page, boolean isLast) {
        isProducing = false;
        boolean isRemoved = scans.get(getScanKey(scan.envelope)) != scan;
        if (!isRemoved) {
            scan.pages.add(page);
            scan.hasLastPage = isLast;
            bufferedBytes += page.length;
        }
        if (isRemoved || isLast) {
            closeProducer(scan);
        }
        finishTask(scan);
    }

    private synchronized void finishTask(Scan scan) {
        if (scan == activeScan) {
            activeScan = null;
            startNextTask();
        }
    }

    private static void closeProducer(Scan scan) {
        if (scan.producer != null) {
            scan.producer.close();
            scan.producer = null;
        }
    }

    private static ByteBuffer getScanKey(byte[] envelope) {
        return ByteBuffer.wrap(envelope, 0, envelope.length - Integer.BYTES);
    }

    private static void writeResult(Status status, EventCursor cursor, byte[] rows, ByteWriter result) {
        cursor.write(result.writeEnum(ResultCode.EXECUTED).writeEnum(status)).writeBytes(rows);
    }
}
