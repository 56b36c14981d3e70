package io.cinnabar.engine;

import io.cinnabar.engine.segment.DamagedSegmentException;
import io.cinnabar.engine.segment.DetailsDescriptor;
import io.cinnabar.engine.segment.DetailsLoader;
import io.cinnabar.engine.segment.MemoryUsage;
import io.cinnabar.engine.segment.Prefetcher;
import io.cinnabar.engine.segment.RequestContext;
import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.engine.segment.SegmentInstallation;
import io.cinnabar.engine.segment.SegmentInstaller;
import io.cinnabar.engine.segment.SegmentMemory;
import io.cinnabar.engine.segment.SegmentScan;
import io.cinnabar.engine.segment.SegmentTable;
import io.cinnabar.engine.snapshot.HashMode;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.engine.snapshot.SnapshotRegistry;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.storage.LogPoint;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Runs a state machine on the calling thread, one request at a time, on the same segments as {@link Engine}. It is for
 * tests and for hosts with their own replication. Not thread-safe, but its snapshots are.
 */
public final class SynchronousEngine implements AutoCloseable {
    private static final int STREAM_VERSION = 1;

    private final StateMachine stateMachine;
    private final SegmentMemory memory;
    private final SegmentTable table;
    private final SnapshotRegistry snapshots;
    private final RequestContext context;
    private final Prefetcher prefetcher;
    private long entryIndex;

    public SynchronousEngine(StateMachine stateMachine) {
        this.stateMachine = stateMachine;
        this.memory = new SegmentMemory(stateMachine.getPartCount(), stateMachine.getDetailsPartMask(), this::free);
        this.table = new SegmentTable(memory);
        this.snapshots = new SnapshotRegistry(memory, Runnable::run, Runnable::run);
        this.context = new RequestContext(memory);
        this.prefetcher = new Prefetcher(stateMachine);
    }

    /** Sets the {@link FormatVersion} that later commands and sweeps write, to replay an old log. It is the current one. */
    public void setFormatVersion(int formatVersion) {
        context.setFormatVersion(formatVersion);
    }

    /** Executes a valid command as an entry of its own, and appends its result. */
    public void executeCommand(byte[] array, int offset, long logTime, ByteWriter result) {
        executeCommand(array, offset, logTime, entryIndex + 1, 0, result);
    }

    /** Executes a valid command at a given log position, which makes the digest comparable with a replica's. */
    public void executeCommand(
            byte[] array, int offset, long logTime, long index, int commandIndex, ByteWriter result) {
        requireOpen();
        entryIndex = index;
        long epoch = snapshots.getEpoch();
        int keyCount = Envelope.getKeyCount(array, offset);
        context.begin(table.getSegmentsById(), logTime, RequestContext.toGeneration(index, commandIndex), true);
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            long key = Envelope.getSegmentKey(array, offset, keyIndex);
            int id = table.findId(key);
            if (id == SegmentTable.ABSENT_ID) {
                id = table.addEmpty(key);
                context.setSegments(table.getSegmentsById());
            } else if (epoch != SnapshotRegistry.NO_EPOCH) {
                snapshots.preserve(id, table.getSegment(id), epoch);
            }
            context.declare(key, id, stateMachine.addImpliedParts(Envelope.getPartMask(array, offset, keyIndex)));
        }
        stateMachine.executeCommand(array, offset, context, result);
    }

    /**
     * Loads the memory of {@code count} valid, adjacent requests into the processor's cache, as a worker of
     * {@link Engine} does, so that their cache misses overlap. About 32 are best.
     */
    public void prefetch(byte[] array, int offset, int count, boolean isCommand) {
        requireOpen();
        int envelopeOffset = offset;
        for (int index = 0; index < count; index++) {
            for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, envelopeOffset); keyIndex++) {
                int id = table.findId(Envelope.getSegmentKey(array, envelopeOffset, keyIndex));
                prefetcher.addRequest(id, table.getSegment(id), 0, array, envelopeOffset, keyIndex, isCommand);
            }
            envelopeOffset += Envelope.getLength(array, envelopeOffset);
        }
        prefetcher.load(table.getSegmentsById());
    }

    /** Executes a valid read, and appends its result. */
    public void executeRead(byte[] array, int offset, long logTime, ByteWriter result) {
        requireOpen();
        if (!stateMachine.isScan(array, offset)) {
            executeKeyedRead(array, offset, logTime, result);
            return;
        }
        SegmentScan scan = new SegmentScan(table, array, offset, SegmentScan.MAX_SEGMENT_COUNT);
        scan.writeResultHeader(scan.getSegmentCount(), result);
        for (int index = 0; index < scan.getSegmentCount(); index++) {
            ByteWriter read = new ByteWriter();
            scan.writeRead(index, read);
            ByteWriter segmentResult = new ByteWriter();
            executeKeyedRead(read.getArray(), 0, logTime, segmentResult);
            result.writeSizedBytes(segmentResult.finish());
        }
    }

    private void executeKeyedRead(byte[] array, int offset, long logTime, ByteWriter result) {
        context.begin(table.getSegmentsById(), logTime, 0, false);
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            long key = Envelope.getSegmentKey(array, offset, keyIndex);
            context.declare(
                    key,
                    table.findId(key),
                    stateMachine.addImpliedParts(Envelope.getPartMask(array, offset, keyIndex)));
        }
        stateMachine.executeRead(array, offset, context, result);
    }

    /** Sweeps every segment. */
    public void sweepAll(long logTime) {
        long index = entryIndex + 1;
        for (int bucket = 0; bucket < SweepEntry.BUCKET_COUNT; bucket++) {
            sweep(bucket, logTime, index);
        }
    }

    /** Sweeps one bucket as an entry of its own. */
    public void sweep(int bucket, long logTime) {
        sweep(bucket, logTime, entryIndex + 1);
    }

    /** Sweeps one bucket as the entry at {@code index}. */
    public void sweep(int bucket, long logTime, long index) {
        visitBucket(bucket, logTime, index, stateMachine::sweep);
    }

    /** Runs {@link StateMachine#purgeDetails} on every segment, as part of the last entry. */
    public void purgeDetails(long logTime) {
        for (int bucket = 0; bucket < SweepEntry.BUCKET_COUNT; bucket++) {
            visitBucket(bucket, logTime, entryIndex, stateMachine::purgeDetails);
        }
    }

    private void visitBucket(int bucket, long logTime, long index, Consumer<ExecutionContext> action) {
        requireOpen();
        entryIndex = index;
        long epoch = snapshots.getEpoch();
        for (int id : table.getBucketIds(bucket)) {
            context.begin(table.getSegmentsById(), logTime, RequestContext.toGeneration(index, 0), true);
            context.declare(table.getKey(id), id, Envelope.ALL_PARTS);
            context.setFirstWriteListener(() -> snapshots.preserve(id, table.getSegment(id), epoch));
            if (!table.getSegment(id).isEmpty()) {
                action.accept(context);
            }
            if (table.getSegment(id).isEmpty()) {
                table.remove(id);
            }
        }
    }

    /** Returns a ready snapshot that other threads may read while this one executes. Its point has only an index. */
    public Snapshot openSnapshot() {
        requireOpen();
        Snapshot snapshot = snapshots.open(new LogPoint(entryIndex, 0, 0, 0), table);
        snapshots.markReady(entryIndex);
        return snapshot;
    }

    /** Returns the digest of the current state, from the bytes in memory. */
    public long computeDigest() {
        try (Snapshot snapshot = openSnapshot()) {
            long digest = 0;
            for (long key : snapshot.getKeys()) {
                digest = SegmentHead.addToDigest(digest, key, snapshot.getHash(key, HashMode.FULL));
            }
            return digest;
        }
    }

    public MemoryUsage getMemoryUsage() {
        context.publishByteCounts();
        return memory.getUsage();
    }

    /** Returns the number of segments, including those that became empty since their last sweep. */
    public int getSegmentCount() {
        return table.getSegmentCount();
    }

    /** Serializes a ready snapshot for {@link #restore}, releasing each key as it goes. Runs on any thread. */
    public static void writeSnapshot(Snapshot snapshot, DataOutput output) throws IOException {
        output.writeInt(STREAM_VERSION);
        output.writeLong(snapshot.getPoint().index());
        output.writeInt(snapshot.getKeys().length);
        for (long key : snapshot.getKeys()) {
            output.writeLong(key);
        }
        ByteWriter buffer = new ByteWriter();
        for (long key : snapshot.getKeys()) {
            buffer.truncate(0);
            boolean exists = snapshot.copyHead(key, buffer);
            output.writeInt(buffer.getLength());
            if (exists) {
                for (DetailsDescriptor details :
                        SegmentHead.parseDescriptors(buffer.getArray(), 0, buffer.getLength())) {
                    snapshot.copyDetails(key, details.part(), 0, details.length(), buffer);
                }
            }
            output.write(buffer.getArray(), 0, buffer.getLength());
            snapshot.release(key);
        }
    }

    /** Loads what {@link #writeSnapshot} wrote. This engine must not have executed a command. */
    public void restore(DataInput input) throws IOException {
        requireOpen();
        int version = input.readInt();
        if (version != STREAM_VERSION) {
            throw new DamagedSegmentException("stream version=%d, expected %d".formatted(version, STREAM_VERSION));
        }
        long lastIndex = input.readLong();
        long[] keys = new long[input.readInt()];
        for (int index = 0; index < keys.length; index++) {
            keys[index] = input.readLong();
        }
        restoreSegments(lastIndex, keys, input);
    }

    /** Is {@link #restore} for what follows the keys: per key, a big-endian head length, the head and its details. */
    public void restoreSegments(long lastIndex, long[] keys, DataInput input) throws IOException {
        requireOpen();
        entryIndex = lastIndex;
        SegmentInstaller installer = new SegmentInstaller(table, memory, keys, DetailsLoader.NONE, () -> {});
        ByteWriter buffer = new ByteWriter();
        try {
            for (long key : keys) {
                restoreSegment(installer, key, input, buffer);
            }
        } finally {
            installer.abortAll();
        }
    }

    @Override
    public void close() {
        memory.close();
    }

    private static void restoreSegment(SegmentInstaller installer, long key, DataInput input, ByteWriter buffer)
            throws IOException {
        int headLength = input.readInt();
        if (headLength == 0) {
            installer.installEmpty(key);
            return;
        }
        SegmentInstallation installation =
                installer.beginInstall(key, readBytes(input, headLength, buffer), 0, headLength);
        for (DetailsDescriptor details : installation.getDescriptors()) {
            installation.expectSuffix(details.part(), 0, 0);
            installation.writeDetails(
                    details.part(), 0, readBytes(input, details.length(), buffer), 0, details.length());
        }
        installation.commit();
    }

    private static byte[] readBytes(DataInput input, int length, ByteWriter buffer) throws IOException {
        buffer.truncate(0);
        buffer.reserve(length);
        input.readFully(buffer.getArray(), 0, length);
        return buffer.getArray();
    }

    private void requireOpen() {
        if (memory.isClosed()) {
            throw new IllegalStateException("the engine is closed");
        }
    }

    private void free() {
        snapshots.free();
        table.free();
    }
}
