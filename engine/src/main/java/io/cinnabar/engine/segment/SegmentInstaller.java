package io.cinnabar.engine.segment;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/** Installs the segments that exist at an engine's start point. Thread-safe, also against closing the engine. */
public final class SegmentInstaller {
    private static final int PENDING = 0;
    private static final int PUBLISHING = 1;
    private static final int INSTALLED = 2;

    private final SegmentMemory memory;
    private final DetailsLoader loader;
    private final Runnable completionListener;
    private final long[] sortedKeys;
    private final Segment[] segments;
    private final AtomicIntegerArray states;
    private final AtomicInteger pendingCount;
    private final Set<SegmentInstallation> openInstallations = ConcurrentHashMap.newKeySet();

    // The elements of both are guarded by the monitor of the segment at the same index.
    private final @Nullable Runnable[] waiters;
    private final Details[] @Nullable [] nonResidentDetails;

    /** Adds {@code keys} to a new table. The thread that installs the last one runs {@code completionListener}. */
    public SegmentInstaller(
            SegmentTable table, SegmentMemory memory, long[] keys, DetailsLoader loader, Runnable completionListener) {
        this.memory = memory;
        this.loader = loader;
        this.completionListener = completionListener;
        this.sortedKeys = keys.clone();
        Arrays.sort(sortedKeys);
        this.segments = table.addPlaceholders(sortedKeys);
        this.states = new AtomicIntegerArray(keys.length);
        this.pendingCount = new AtomicInteger(keys.length);
        this.waiters = new Runnable[keys.length];
        this.nonResidentDetails = new Details[keys.length][];
    }

    /**
     * Copies a head to native memory. The caller must commit or abort the result.
     *
     * @throws DamagedSegmentException if the head is malformed
     */
    public SegmentInstallation beginInstall(long key, byte[] head, int offset, int length) {
        return beginInstall(key, SegmentHead.computeHash(head, offset, length), head, offset, length);
    }

    /** Is {@link #beginInstall(long, byte[], int, int)} for a head whose hash is known and whose bytes are verified. */
    public SegmentInstallation beginInstall(long key, long hash, byte[] head, int offset, int length) {
        getIndex(key);
        SegmentInstallation installation =
                new SegmentInstallation(this, memory, loader, key, hash, head, offset, length);
        if (memory.enter()) {
            try {
                installation.stageParts(head, offset);
                openInstallations.add(installation);
            } finally {
                memory.exit();
            }
        }
        return installation;
    }

    /** Installs a segment whose details are all non-resident. Returns as {@link SegmentInstallation#commit} does. */
    public boolean install(long key, byte[] head, int offset, int length) {
        return beginInstall(key, head, offset, length).commit();
    }

    /** Installs a key that turned out to have no head. Returns as {@link SegmentInstallation#commit} does. */
    public boolean installEmpty(long key) {
        getIndex(key);
        if (!memory.enter()) {
            return false;
        }
        try {
            Segment empty = Segment.createEmpty(key, memory);
            boolean isPublished = publish(empty, SegmentHead.ABSENT_HASH, 0);
            if (!isPublished) {
                empty.free();
            }
            return isPublished;
        } finally {
            memory.exit();
        }
    }

    /**
     * Makes all details of an installed segment resident. Calls {@code source} only for the prefixes that are still
     * needed.
     *
     * @throws DamagedSegmentException if a prefix does not match its hash; it then stays non-resident
     */
    public void fillDetails(long key, DetailsLoader source) {
        fillDetails(key, -1L, source);
    }

    /** Is {@link #fillDetails(long, DetailsLoader)} for the parts in {@code partMask}. */
    public void fillDetails(long key, long partMask, DetailsLoader source) {
        int index = getIndex(key);
        Details[] candidates;
        synchronized (segments[index]) {
            candidates = nonResidentDetails[index];
        }
        if (candidates == null || !memory.enter()) {
            return;
        }
        try {
            for (Details details : candidates) {
                if ((partMask >>> details.getPart() & 1) != 0) {
                    details.loadPrefix(source);
                }
            }
        } finally {
            memory.exit();
        }
    }

    public boolean isInstalled(long key) {
        return states.get(getIndex(key)) == INSTALLED;
    }

    /** Returns the number of segments at the start point. */
    public int getTotalCount() {
        return sortedKeys.length;
    }

    public int getPendingCount() {
        return pendingCount.get();
    }

    /** Divides the keys, in ascending order, into {@code cellCount} cells, and returns the percentage installed. */
    public byte[] getResidencyMap(int cellCount) {
        byte[] percentages = new byte[cellCount];
        for (int cell = 0; cell < cellCount; cell++) {
            int start = (int) ((long) sortedKeys.length * cell / cellCount);
            int end = (int) ((long) sortedKeys.length * (cell + 1) / cellCount);
            int installedCount = 0;
            for (int index = start; index < end; index++) {
                installedCount += states.get(index) == INSTALLED ? 1 : 0;
            }
            percentages[cell] = (byte) (start == end ? 100 : 100L * installedCount / (end - start));
        }
        return percentages;
    }

    /** Returns whether the segment with this table id still lacks its contents. */
    public boolean isPending(int segmentId) {
        return segmentId > SegmentTable.ABSENT_ID
                && segmentId <= segments.length
                && states.get(segmentId - 1) != INSTALLED;
    }

    /** Runs {@code waiter} once the segment is installed: now, or on the installing thread. One per segment. */
    public void whenInstalled(int segmentId, Runnable waiter) {
        synchronized (segments[segmentId - 1]) {
            if (isPending(segmentId)) {
                waiters[segmentId - 1] = waiter;
                return;
            }
        }
        waiter.run();
    }

    /** Frees the installations that were neither committed nor aborted. */
    public void abortAll() {
        List.copyOf(openInstallations).forEach(SegmentInstallation::abort);
    }

    boolean publish(Segment staged, long hash, long detailsBytes) {
        int index = getIndex(staged.getKey());
        if (!states.compareAndSet(index, PENDING, PUBLISHING)) {
            return false;
        }
        memory.addStateBytes(staged.getMutableBytes(), detailsBytes);
        List<Details> nonResident = staged.getAllDetails();
        nonResident.removeIf(Details::isResident);
        Runnable waiter;
        synchronized (segments[index]) {
            segments[index].adopt(staged, hash);
            nonResidentDetails[index] = nonResident.isEmpty() ? null : nonResident.toArray(new Details[0]);
            waiter = waiters[index];
            waiters[index] = null;
            states.set(index, INSTALLED);
        }
        if (waiter != null) {
            waiter.run();
        }
        if (pendingCount.decrementAndGet() == 0) {
            completionListener.run();
        }
        return true;
    }

    void forget(SegmentInstallation installation) {
        openInstallations.remove(installation);
    }

    private int getIndex(long key) {
        int index = Arrays.binarySearch(sortedKeys, key);
        if (index < 0) {
            throw new IllegalArgumentException("key=%x is not among the keys at the start point".formatted(key));
        }
        return index;
    }
}
