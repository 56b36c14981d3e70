package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.SegmentScan;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.storage.LogPoint;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one entry, run of reads or snapshot, and the partitions that each accesses. Workers change only its
 * output and its count of incomplete operations.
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

    /** In place of an envelope's offset: the operation has no request to execute. */
    static final int NO_ENVELOPE = -1;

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
    private final int[] envelopeOffsets;

    /** An operation's accesses are from its element to before the next. */
    private final int[] firstAccesses;

    private final AtomicInteger incompleteCount;
    private byte[] partitionsByAccess;
    private int envelopeBytes;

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
        envelopeOffsets = new int[count];
        firstAccesses = new int[count + 1];
        partitionsByAccess = new byte[count + count / 2];
        incompleteCount = new AtomicInteger(count);
    }

    static Batch createCommands(byte[] payload, LogPoint point, boolean keepsResults, EngineSettings settings) {
        BatchOutput output = new BatchOutput(CommandBatch.getCount(payload), settings.workerCount(), keepsResults);
        Batch batch = new Batch(Kind.COMMANDS, payload, point, CommandBatch.getFormatVersion(payload), output, null);
        batch.addRequests(CommandBatch.HEADER_BYTES, null);
        return batch;
    }

    static Batch createReads(byte[] array, int offset, int count, LogPoint point, ReadEnvironment environment) {
        Objects.checkIndex(count, CommandBatch.MAX_COUNT + 1);
        BatchOutput output = new BatchOutput(count, environment.settings().workerCount(), true);
        Batch batch = new Batch(Kind.READS, array, point, FormatVersion.CURRENT, output, null);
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

    ResultBudget getBudget() {
        return Objects.requireNonNull(budget);
    }

    Snapshot getSnapshot() {
        return Objects.requireNonNull(snapshot);
    }

    int getEnvelopeOffset(int operation) {
        return envelopeOffsets[operation];
    }

    /** Returns the log position of a command. */
    long getPosition(int operation) {
        return point.position() - count + operation + 1;
    }

    /** Also accepts {@link #count}, for which it returns the number of accesses. */
    int getFirstAccess(int operation) {
        return firstAccesses[operation];
    }

    /** The accesses of one operation have distinct partitions. */
    int getPartition(int access) {
        return Byte.toUnsignedInt(partitionsByAccess[access]);
    }

    /** Counts {@code operationCount} more operations as executed, and returns whether they were the last. */
    boolean completeOperations(int operationCount) {
        return incompleteCount.addAndGet(-operationCount) == 0;
    }

    private void addPartitionOperations(int firstPartition) {
        for (int operation = 0; operation < count; operation++) {
            envelopeOffsets[operation] = NO_ENVELOPE;
            partitionsByAccess[operation] = (byte) (firstPartition + operation);
            firstAccesses[operation + 1] = operation + 1;
        }
    }

    /** With a {@code classifier}, the requests are reads. Only their first scan is executed, which bounds their work. */
    private void addRequests(int firstOffset, @Nullable StateMachine classifier) {
        int offset = firstOffset;
        int accessCount = 0;
        boolean hasScan = false;
        for (int operation = 0; operation < count; operation++) {
            envelopeOffsets[operation] = offset;
            long firstKey = Envelope.getSegmentKey(array, offset, 0);
            int firstAccess = accessCount;
            accessCount = addAccess(accessCount, Partition.getNumber(firstKey));
            if (classifier == null || !classifier.isScan(array, offset)) {
                for (int keyIndex = 1; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
                    int partition = Partition.getNumber(Envelope.getSegmentKey(array, offset, keyIndex));
                    if (!hasPartition(firstAccess, accessCount, partition)) {
                        accessCount = addAccess(accessCount, partition);
                    }
                }
            } else if (hasScan) {
                envelopeOffsets[operation] = NO_ENVELOPE;
            } else {
                hasScan = true;
                int endPartition = SegmentScan.getEndPartition(firstKey);
                for (int partition = Partition.getNumber(firstKey) + 1; partition < endPartition; partition++) {
                    accessCount = addAccess(accessCount, partition);
                }
            }
            firstAccesses[operation + 1] = accessCount;
            offset += Envelope.getLength(array, offset);
        }
        envelopeBytes = offset - firstOffset;
    }

    private boolean hasPartition(int firstAccess, int endAccess, int partition) {
        for (int access = firstAccess; access < endAccess; access++) {
            if (getPartition(access) == partition) {
                return true;
            }
        }
        return false;
    }

    private int addAccess(int accessCount, int partition) {
        if (accessCount == partitionsByAccess.length) {
            partitionsByAccess = Arrays.copyOf(partitionsByAccess, 2 * accessCount);
        }
        partitionsByAccess[accessCount] = (byte) partition;
        return accessCount + 1;
    }
}
