package io.cinnabar.engine.snapshot;

import io.cinnabar.engine.segment.Details;
import io.cinnabar.engine.segment.Segment;
import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.engine.segment.SegmentMemory;
import io.cinnabar.engine.segment.SegmentState;
import io.cinnabar.engine.segment.SegmentTable;
import io.cinnabar.engine.segment.SegmentVersion;
import io.cinnabar.engine.table.KeyedHash;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The state at one log point. A segment is read in place until a later command reaches it, and from the copy that this
 * command made afterwards.
 *
 * <p>Thread-safe unless a method says otherwise. Reading needs {@link #isReady}, and throws
 * {@link SnapshotReleasedException} for a released key or a closed snapshot. An unknown key is an empty segment.
 */
public final class Snapshot implements AutoCloseable {
    private static final ThreadLocal<ByteWriter> SCRATCH = ThreadLocal.withInitial(ByteWriter::new);

    private final SnapshotRegistry registry;
    private final SegmentMemory memory;
    private final LogPoint point;
    private final long epoch;
    private final @Nullable Segment[] segmentsById;
    private final AtomicLong retainedBytes = new AtomicLong();
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final List<Runnable> readyCallbacks = new ArrayList<>();
    private volatile boolean isReady;
    private volatile @Nullable KeyIndex keyIndex;

    // The elements of both are guarded by the monitor of the segment with that id.
    private final @Nullable SegmentVersion[] versionsById;
    private final boolean[] isReleasedById;

    Snapshot(
            SnapshotRegistry registry, SegmentMemory memory, LogPoint point, long epoch, @Nullable Segment[] segments) {
        this.registry = registry;
        this.memory = memory;
        this.point = point;
        this.epoch = epoch;
        this.segmentsById = segments;
        this.versionsById = new SegmentVersion[segments.length];
        this.isReleasedById = new boolean[segments.length];
    }

    public LogPoint getPoint() {
        return point;
    }

    /** Returns whether all commands up to the point are applied and all segments are installed. */
    public boolean isReady() {
        return isReady;
    }

    /** Posts {@code callback} to core once the snapshot is ready, unless it is closed by then. Called on core. */
    public void whenReady(Runnable callback) {
        if (isReady) {
            postToCore(callback);
        } else {
            readyCallbacks.add(callback);
        }
    }

    /**
     * Returns the keys in ascending signed order, in an array that must not be modified. Some may be empty segments,
     * and which of those appear differs between replicas. The first call takes milliseconds, so avoid it on core.
     */
    public long[] getKeys() {
        return getKeyIndex().sortedKeys();
    }

    /** Appends the segment's head. Returns false, having appended nothing, for an empty segment. */
    public boolean copyHead(long key, ByteWriter target) {
        return readSegment(key, false, state -> {
            state.copyHead(0, state.getHeadLength(), target);
            return true;
        });
    }

    /** Returns the length of the segment's head, or 0 for an empty segment. */
    public int getHeadLength(long key) {
        return readSegment(key, 0, SegmentState::getHeadLength);
    }

    /** Appends a byte range of the segment's head. */
    public void copyHead(long key, int headOffset, int length, ByteWriter target) {
        Objects.checkFromIndexSize(headOffset, length, getHeadLength(key));
        readSegment(key, false, state -> {
            state.copyHead(headOffset, length, target);
            return true;
        });
    }

    /** Returns the hash of the segment's head, or {@link SegmentHead#ABSENT_HASH} for an empty segment. */
    public long getHash(long key) {
        return readSegment(key, SegmentHead.ABSENT_HASH, state -> state.getHash(SCRATCH.get()));
    }

    /** Is {@link #getHash(long)}, checked against the bytes in memory as far as {@code mode} says. */
    public long getHash(long key, HashMode mode) {
        if (mode == HashMode.CACHED) {
            return getHash(key);
        }
        long[] detailsHashes = mode == HashMode.FULL ? computeDetailsHashes(key) : SegmentHead.STORED_DETAILS_HASHES;
        return readSegment(
                key, SegmentHead.ABSENT_HASH, state -> SegmentHead.computeHash(state, detailsHashes, SCRATCH.get()));
    }

    /** Appends a byte range of the part's details. Blocks on the local disk if the range is not resident. */
    public void copyDetails(long key, int part, int detailsOffset, int length, ByteWriter target) {
        Objects.checkFromIndexSize(detailsOffset, length, getDetailsLength(key, part));
        readDetails(key, allDetails -> {
            for (Details details : allDetails) {
                if (details.getPart() == part) {
                    details.copyRange(detailsOffset, length, target);
                }
            }
        });
    }

    /** Computes the digest in background tasks, and passes it to {@code callback} on core unless closed meanwhile. */
    public void computeDigest(HashMode mode, LongConsumer callback) {
        whenReady(() -> registry.getBackground().execute(new DigestTask(this, registry, mode, false, callback)));
    }

    /** Is {@link #computeDigest} as the snapshot's only use: releases each key once hashed, and closes at the end. */
    public void computeDigestAndClose(HashMode mode, LongConsumer callback) {
        whenReady(() -> registry.getBackground().execute(new DigestTask(this, registry, mode, true, callback)));
    }

    /** Gives up one segment, which frees its copy or avoids making one. */
    public void release(long key) {
        int id = (int) getKeyIndex().idsByKey().get(KeyedHash.permuteKey(key));
        if (id != SegmentTable.ABSENT_ID && memory.enter()) {
            try {
                releaseId(id);
            } finally {
                memory.exit();
            }
        }
    }

    /** Returns the bytes of the head copies that this snapshot holds. Other snapshots may share them. */
    public long getRetainedBytes() {
        return retainedBytes.get();
    }

    public boolean isClosed() {
        return isClosed.get() || memory.isClosed();
    }

    /** Releases all keys, in a background task. Reads in progress on other threads complete or throw. */
    @Override
    public void close() {
        if (!isClosed.getAndSet(true) && !memory.isClosed()) {
            registry.getBackground().execute(this::releaseAndRemove);
        }
    }

    long getEpoch() {
        return epoch;
    }

    void markReady() {
        isReady = true;
        readyCallbacks.forEach(this::postToCore);
        readyCallbacks.clear();
    }

    /** The caller holds the monitor of {@code segment}. */
    boolean needsSegment(int id, Segment segment) {
        return id < segmentsById.length && segmentsById[id] == segment && !isReleasedById[id];
    }

    /** The caller holds the monitor of the segment. */
    void addVersion(int id, SegmentVersion version) {
        version.retain();
        versionsById[id] = version;
        retainedBytes.addAndGet(version.getHeadLength());
    }

    void releaseAll() {
        for (int id = SegmentTable.ABSENT_ID + 1; id < segmentsById.length; id++) {
            releaseId(id);
        }
    }

    private int getDetailsLength(long key, int part) {
        return readSegment(key, 0, state -> state.getDetailsLength(part));
    }

    private long[] computeDetailsHashes(long key) {
        LongArrayList hashes = new LongArrayList();
        readDetails(key, allDetails -> {
            for (Details details : allDetails) {
                hashes.addLong(details.computeHash(getDetailsLength(key, details.getPart())));
            }
        });
        return hashes.toLongArray();
    }

    private void releaseAndRemove() {
        if (memory.enter()) {
            try {
                releaseAll();
                registry.remove(this);
            } finally {
                memory.exit();
            }
        }
    }

    private void releaseId(int id) {
        Segment segment = segmentsById[id];
        if (segment == null) {
            return;
        }
        synchronized (segment) {
            SegmentVersion version = versionsById[id];
            isReleasedById[id] = true;
            versionsById[id] = null;
            if (version != null) {
                retainedBytes.addAndGet(-version.getHeadLength());
                version.release();
            }
        }
    }

    private void postToCore(Runnable callback) {
        registry.getCore().execute(() -> {
            if (!isClosed()) {
                callback.run();
            }
        });
    }

    /** Applies {@code reader} to the segment's state at the point, under the monitor that holds back its writers. */
    private <T> T readSegment(long key, T resultIfEmpty, Function<SegmentState, T> reader) {
        int id = (int) getKeyIndex().idsByKey().get(KeyedHash.permuteKey(key));
        enter(key);
        try {
            Segment segment = Objects.requireNonNull(segmentsById[id]);
            synchronized (segment) {
                if (isReleasedById[id]) {
                    throw new SnapshotReleasedException(key, point.index());
                }
                SegmentState state = segment.getSnapshotEpoch() < epoch ? segment : versionsById[id];
                return state == null || state.isEmpty() ? resultIfEmpty : reader.apply(state);
            }
        } finally {
            memory.exit();
        }
    }

    /** Runs {@code reader} on the segment's details without its monitor, since it may take long. */
    private void readDetails(long key, Consumer<List<Details>> reader) {
        enter(key);
        List<Details> allDetails = List.of();
        try {
            allDetails = readSegment(key, List.of(), SegmentState::retainDetails);
            reader.accept(allDetails);
        } finally {
            allDetails.forEach(Details::release);
            memory.exit();
        }
    }

    private void enter(long key) {
        if (!isClosed() && !isReady) {
            throw new IllegalStateException("the snapshot at index=%d is not ready".formatted(point.index()));
        }
        if (isClosed.get() || !memory.enter()) {
            throw new SnapshotReleasedException(key, point.index());
        }
    }

    private KeyIndex getKeyIndex() {
        KeyIndex index = keyIndex;
        return index != null ? index : buildKeyIndex();
    }

    private synchronized KeyIndex buildKeyIndex() {
        KeyIndex index = keyIndex;
        if (index == null) {
            Long2LongHashMap idsByKey = new Long2LongHashMap(2 * segmentsById.length, 0.6f, SegmentTable.ABSENT_ID);
            long[] keys = new long[segmentsById.length];
            for (int id = SegmentTable.ABSENT_ID + 1; id < segmentsById.length; id++) {
                Segment segment = segmentsById[id];
                if (segment != null) {
                    keys[idsByKey.size()] = segment.getKey();
                    idsByKey.put(KeyedHash.permuteKey(segment.getKey()), id);
                }
            }
            index = new KeyIndex(Arrays.copyOf(keys, idsByKey.size()), idsByKey);
            Arrays.sort(index.sortedKeys());
            keyIndex = index;
        }
        return index;
    }

    private record KeyIndex(long[] sortedKeys, Long2LongHashMap idsByKey) {}
}
