package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.event.CallerRuns;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.SegmentScan;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.events.EventRead;
import io.cinnabar.storage.LogPoint;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one entry, run of reads or snapshot. Each has one access per partition, and is named by its first.
 * An access is a record of two words in one array, so a worker finds all that it needs in one cache line.
 *
 * <p>The dispatcher fills a batch before a scheduler publishes it. Afterwards only dependency counts, links, the output
 * and the count of incomplete operations change.
 */
final class Batch {
    enum Kind {
        COMMANDS,
        READS,
        SWEEP,
        /** One operation per partition, for a snapshot. */
        CAPTURE
    }

    /** What all batches of reads share. {@code classifier} is confined to core. */
    record ReadEnvironment(StateMachine classifier, EngineSettings settings, AtomicLong undeliveredBytes) {}

    /** A read that the event store answers, and its index in the batch. */
    record DeferredRead(int index, EventRead read) {}

    /** In place of an envelope's offset: the operation has no request to execute. */
    static final int NO_ENVELOPE = -1;

    static final long NO_REFERENCE = 0;

    private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int RECORD_WORDS = 2;

    /** The word with a reference to the next operation on the access's partition. */
    private static final int LINK = 0;

    /** The word of a first access with: u8 dependency count, u8 access count, u16 index, i32 envelope offset. */
    private static final int FIELDS = 1;

    /** An estimate of the scheduling records of one operation. */
    private static final int OPERATION_BYTES = 32;

    private static final byte[] NO_BYTES = {};

    final Kind kind;
    final byte[] array;

    /** The point after the batch. */
    final LogPoint point;

    final int formatVersion;
    final int count;
    final BatchOutput output;

    private final @Nullable Snapshot snapshot;
    private final AtomicInteger incompleteCount;
    private byte[] partitionsByAccess;
    private long[] words;
    private int accessCount;
    private int envelopeBytes;
    private int largeReadCount;
    private CallerRuns callers = CallerRuns.NONE;
    private @Nullable DeferredRead eventRead;

    // Set by the BatchTable.
    int slot;
    long sequence;

    /** Of reads. */
    private @Nullable ResultBudget budget;

    /** Runs on core once every operation has been executed. */
    Runnable completionCallback = () -> {};

    private Batch(
            Kind kind,
            byte[] array,
            LogPoint point,
            int formatVersion,
            BatchOutput output,
            @Nullable Snapshot snapshot) {
        this.kind = kind;
        this.array = array;
        this.point = point;
        this.formatVersion = formatVersion;
        this.count = output.getCount();
        this.output = output;
        this.snapshot = snapshot;
        partitionsByAccess = new byte[count + count / 4];
        words = new long[partitionsByAccess.length * RECORD_WORDS];
        incompleteCount = new AtomicInteger(count);
    }

    static Batch createCommands(byte[] payload, LogPoint point, boolean keepsResults, EngineSettings settings) {
        BatchOutput output = new BatchOutput(CommandBatch.getCount(payload), settings.workerCount(), keepsResults);
        Batch batch = new Batch(Kind.COMMANDS, payload, point, CommandBatch.getFormatVersion(payload), output, null);
        batch.addRequests(CommandBatch.HEADER_BYTES, null);
        batch.callers = CallerRuns.decode(payload, CommandBatch.HEADER_BYTES + batch.envelopeBytes, batch.count);
        return batch;
    }

    static Batch createReads(
            byte[] array, int offset, int count, LogPoint point, int formatVersion, ReadEnvironment environment) {
        Objects.checkIndex(count, CommandBatch.MAX_COUNT + 1);
        BatchOutput output = new BatchOutput(count, environment.settings().workerCount(), true);
        Batch batch = new Batch(Kind.READS, array, point, formatVersion, output, null);
        batch.budget = new ResultBudget(environment.settings().maxReadResultBytes(), environment.undeliveredBytes());
        batch.addRequests(offset, environment.classifier());
        return batch;
    }

    static Batch createSweep(byte[] payload, LogPoint point, EngineSettings settings) {
        BatchOutput output = new BatchOutput(1, settings.workerCount(), false);
        Batch batch = new Batch(Kind.SWEEP, NO_BYTES, point, SweepEntry.getFormatVersion(payload), output, null);
        batch.addPartitionOperations(SweepEntry.getPartitionNumber(payload));
        return batch;
    }

    static Batch createCapture(Snapshot snapshot) {
        BatchOutput output = new BatchOutput(Partition.COUNT, 0, false);
        Batch batch =
                new Batch(Kind.CAPTURE, NO_BYTES, snapshot.getPoint(), snapshot.getFormatVersion(), output, snapshot);
        batch.addPartitionOperations(0);
        return batch;
    }

    /** Returns what this batch counts for in the window. */
    long getByteCount() {
        return envelopeBytes + (long) count * OPERATION_BYTES;
    }

    CallerRuns getCallers() {
        return callers;
    }

    @Nullable
    DeferredRead getEventRead() {
        return eventRead;
    }

    ResultBudget getBudget() {
        return Objects.requireNonNull(budget);
    }

    Snapshot getSnapshot() {
        return Objects.requireNonNull(snapshot);
    }

    static int getSlot(long reference) {
        return (int) (reference >>> Integer.SIZE);
    }

    static int getAccess(long reference) {
        return (int) reference;
    }

    /** Returns a positive number that names an access across batches. */
    long toReference(int access) {
        return (long) slot << Integer.SIZE | access;
    }

    /** Includes a scan. */
    int getLargeReadCount() {
        return largeReadCount;
    }

    int getAccessCount() {
        return accessCount;
    }

    /** Returns the access after the last of an operation, which is the next operation. */
    int getEnd(int operation) {
        return operation + Byte.toUnsignedInt((byte) (getFields(operation) >>> Byte.SIZE));
    }

    /** Returns how many operations precede this one. */
    int getIndex(int operation) {
        return (char) (getFields(operation) >>> Character.SIZE);
    }

    int getEnvelopeOffset(int operation) {
        return (int) (getFields(operation) >> Integer.SIZE);
    }

    /** Returns the log position of a command. */
    long getPosition(int operation) {
        return point.position() - count + getIndex(operation) + 1;
    }

    /** At first, each access is one dependency. */
    int getDependencyCount(int operation) {
        return (byte) (long) WORD.getVolatile(words, operation * RECORD_WORDS + FIELDS);
    }

    /** Returns whether the dependency was the last, which is not recorded, to save a write to a shared cache line. */
    boolean resolveDependency(int operation) {
        return getDependencyCount(operation) == 1
                || (byte) (long) WORD.getAndAdd(words, operation * RECORD_WORDS + FIELDS, -1L) == 1;
    }

    long getLink(int access) {
        return (long) WORD.getAcquire(words, access * RECORD_WORDS + LINK);
    }

    /** Is for a batch that is not yet published. */
    void setLink(int access, long link) {
        words[access * RECORD_WORDS + LINK] = link;
    }

    /** Returns false if the access already has a link. */
    boolean trySetLink(int access, long link) {
        return WORD.compareAndSet(words, access * RECORD_WORDS + LINK, NO_REFERENCE, link);
    }

    long getAndSetLink(int access, long link) {
        return (long) WORD.getAndSet(words, access * RECORD_WORDS + LINK, link);
    }

    /** The accesses of one operation have distinct partitions. */
    int getPartition(int access) {
        return Byte.toUnsignedInt(partitionsByAccess[access]);
    }

    /** Counts {@code operationCount} more operations as executed, and returns whether they were the last. */
    boolean completeOperations(int operationCount) {
        return incompleteCount.addAndGet(-operationCount) == 0;
    }

    private long getFields(int operation) {
        return words[operation * RECORD_WORDS + FIELDS];
    }

    private void addPartitionOperations(int firstPartition) {
        for (int index = 0; index < count; index++) {
            addAccess(firstPartition + index);
            endOperation(index, index, NO_ENVELOPE);
        }
    }

    /** With a {@code classifier}, the requests are reads. Only their first scan and their first read of events are executed, which bounds their work. */
    private void addRequests(int firstOffset, @Nullable StateMachine classifier) {
        int offset = firstOffset;
        boolean hasScan = false;
        for (int index = 0; index < count; index++) {
            int operation = accessCount;
            long firstKey = Envelope.getSegmentKey(array, offset, 0);
            boolean isEventRead = classifier != null && firstKey == EventRead.SEGMENT_KEY;
            if (isEventRead && eventRead == null) {
                eventRead = new DeferredRead(index, EventRead.decodeEnvelope(array, offset));
            }
            boolean isScan = classifier != null && !isEventRead && classifier.isScan(array, offset);
            addAccess(Partition.getNumber(firstKey));
            if (!isScan) {
                for (int keyIndex = 1; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
                    addDistinctAccess(operation, Partition.getNumber(Envelope.getSegmentKey(array, offset, keyIndex)));
                }
            } else if (!hasScan) {
                int endPartition = SegmentScan.getEndPartition(firstKey);
                for (int partition = Partition.getNumber(firstKey) + 1; partition < endPartition; partition++) {
                    addAccess(partition);
                }
            }
            endOperation(operation, index, isEventRead || (isScan && hasScan) ? NO_ENVELOPE : offset);
            if (isScan ? !hasScan : classifier != null && !isEventRead && classifier.isLargeRead(array, offset)) {
                largeReadCount++;
            }
            hasScan |= isScan;
            offset += Envelope.getLength(array, offset);
        }
        envelopeBytes = offset - firstOffset;
    }

    private void endOperation(int operation, int index, int envelopeOffset) {
        long length = (long) accessCount - operation;
        words[operation * RECORD_WORDS + FIELDS] =
                (long) envelopeOffset << Integer.SIZE | (long) index << Character.SIZE | length << Byte.SIZE | length;
    }

    private void addDistinctAccess(int operation, int partition) {
        for (int access = operation; access < accessCount; access++) {
            if (getPartition(access) == partition) {
                return;
            }
        }
        addAccess(partition);
    }

    private void addAccess(int partition) {
        if (accessCount == partitionsByAccess.length) {
            partitionsByAccess = Arrays.copyOf(partitionsByAccess, 2 * accessCount);
            words = Arrays.copyOf(words, 2 * words.length);
        }
        partitionsByAccess[accessCount++] = (byte) partition;
    }
}
