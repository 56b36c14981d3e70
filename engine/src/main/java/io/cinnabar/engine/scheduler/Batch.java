package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.segment.Segment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The operations of one entry or of one group of reads. Each access is a record of four words in one array, so a worker
 * finds all it needs in one cache line and the dispatcher allocates per batch only.
 *
 * <p>The dispatcher fills a batch before a scheduler publishes it. Afterwards only dependency counts, links and the
 * completion count change, atomically.
 */
final class Batch {
    enum Kind {
        COMMANDS,
        READS,
        SWEEP,
        /** Operations that execute nothing, and order a segment's accesses across two workers. */
        HANDOFF
    }

    /** No earlier access to the segment is in flight. */
    static final int IDLE = 1;
    /** Conflicts with every access to the segment, whatever it declares. */
    static final int EXCLUSIVE = 1 << 1;
    /** Must copy the segment for the open snapshots first. */
    static final int PRESERVING = 1 << 2;
    /** Waits for an installation or a handoff, until which another thread may be changing the segment. */
    static final int AWAITING = 1 << 3;
    /** Its operation has accesses on several workers. */
    static final int SPANNING = 1 << 4;

    static final int RECORD_BYTES = 32;

    /** No access has this reference, since sequences start at 1. */
    static final long NO_REFERENCE = 0;

    private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);
    private static final boolean[] NO_FLAGS = {};
    private static final int ACCESS_BITS = 24;
    private static final int RECORD_WORDS = RECORD_BYTES / Long.BYTES;

    // The words of a record.
    private static final int MASK = 0;
    private static final int LOCATION = 1; // envelope offset << 32 | segment id
    private static final int LINK = 2; // belongs to the scheduler
    private static final int FIELDS = 3; // the dependency count in the low 16 bits, then the fields below

    private static final int FLAGS_SHIFT = 16;
    private static final int KEY_INDEX_SHIFT = 24;
    private static final int KEY_COUNT_SHIFT = 32;
    private static final int WORKER_SHIFT = 40;
    private static final int REQUEST_INDEX_SHIFT = 48;
    private static final int DEPENDENCY_COUNT_MASK = 0xFFFF;

    /** Separates the completion count, in the last word, from the records, which workers only read. */
    private static final int TRAILER_WORDS = 8;

    /** What the operations of a batch have in common. {@code array} holds their envelopes. */
    record Source(Kind kind, byte[] array, long entryIndex, long logTime, long snapshotEpoch) {}

    final long sequence;
    final Kind kind;
    final byte[] array;
    final long entryIndex;
    final long logTime;
    final long snapshotEpoch;
    final int formatVersion;
    final @Nullable ResultCollector results;

    /** Set by the dispatcher once every segment of the batch is in the table. */
    @Nullable
    Segment[] segmentsById = new Segment[0];

    /** Set by the late scheduler: the edges into this batch's operations. */
    long @Nullable [] edges;

    /** Of a sweep, by access: whether the worker left the segment empty. */
    final boolean[] isEmptied;

    /** What this batch counts for in the window. */
    long byteCount;

    private long[] words;
    private int accessCount;

    Batch(long sequence, Source source, int expectedAccessCount, @Nullable ResultCollector results) {
        this.sequence = sequence;
        this.kind = source.kind();
        this.array = source.array();
        this.entryIndex = source.entryIndex();
        this.logTime = source.logTime();
        this.snapshotEpoch = source.snapshotEpoch();
        this.formatVersion = switch (kind) {
            case COMMANDS -> CommandBatch.getFormatVersion(array);
            case SWEEP -> SweepEntry.getFormatVersion(array);
            case READS, HANDOFF -> FormatVersion.CURRENT;
        };
        this.results = results;
        this.isEmptied = kind == Kind.SWEEP ? new boolean[expectedAccessCount] : NO_FLAGS;
        this.words = new long[expectedAccessCount * RECORD_WORDS + TRAILER_WORDS];
    }

    /** Returns the sequence of the batch that a {@link #toReference} belongs to. */
    static long getSequence(long reference) {
        return reference >>> ACCESS_BITS;
    }

    static int getAccess(long reference) {
        return (int) reference & ((1 << ACCESS_BITS) - 1);
    }

    /** Returns a positive number that names an access, or anything else that the batch indexes, across batches. */
    long toReference(int access) {
        return sequence << ACCESS_BITS | access;
    }

    /** Appends an access and returns its index. The accesses of one operation are adjacent. */
    int addAccess(int requestIndex, int envelopeOffset, int keyIndex, int keyCount, long mask) {
        int base = accessCount * RECORD_WORDS;
        if (base + RECORD_WORDS + TRAILER_WORDS > words.length) {
            words = Arrays.copyOf(words, 2 * words.length);
        }
        words[base + MASK] = mask;
        words[base + LOCATION] = (long) envelopeOffset << Integer.SIZE;
        words[base + FIELDS] = (long) requestIndex << REQUEST_INDEX_SHIFT
                | (long) keyCount << KEY_COUNT_SHIFT
                | (long) keyIndex << KEY_INDEX_SHIFT;
        return accessCount++;
    }

    int getAccessCount() {
        return accessCount;
    }

    /** Returns the mask that decides conflicts. */
    long getMask(int access) {
        return words[access * RECORD_WORDS + MASK];
    }

    int getSegmentId(int access) {
        return (int) words[access * RECORD_WORDS + LOCATION];
    }

    /** May be called once per access. */
    void setSegmentId(int access, int segmentId) {
        words[access * RECORD_WORDS + LOCATION] |= segmentId;
    }

    int getEnvelopeOffset(int access) {
        return (int) (words[access * RECORD_WORDS + LOCATION] >>> Integer.SIZE);
    }

    int getRequestIndex(int access) {
        return (int) (words[access * RECORD_WORDS + FIELDS] >>> REQUEST_INDEX_SHIFT);
    }

    int getKeyIndex(int access) {
        return getByteField(access, KEY_INDEX_SHIFT);
    }

    int getKeyCount(int access) {
        return getByteField(access, KEY_COUNT_SHIFT);
    }

    int getOperation(int access) {
        return access - getKeyIndex(access);
    }

    boolean hasFlag(int access, int flag) {
        return (getByteField(access, FLAGS_SHIFT) & flag) != 0;
    }

    void addFlags(int access, int flags) {
        words[access * RECORD_WORDS + FIELDS] |= (long) flags << FLAGS_SHIFT;
        if ((flags & EXCLUSIVE) != 0) {
            words[access * RECORD_WORDS + MASK] = -1L;
        }
    }

    int getWorker(int access) {
        return getByteField(access, WORKER_SHIFT);
    }

    /** May be called once per access. */
    void setWorker(int access, int worker) {
        words[access * RECORD_WORDS + FIELDS] |= (long) worker << WORKER_SHIFT;
    }

    /** Adds to the dependency count of an operation that no other thread knows yet. */
    void addDependencies(int operation, int count) {
        words[operation * RECORD_WORDS + FIELDS] += count;
    }

    int getDependencyCount(int operation) {
        return (int) (long) WORD.getVolatile(words, operation * RECORD_WORDS + FIELDS) & DEPENDENCY_COUNT_MASK;
    }

    /** Returns whether the resolved dependency was the operation's last. */
    boolean resolveDependency(int operation) {
        long previous = (long) WORD.getAndAdd(words, operation * RECORD_WORDS + FIELDS, -1L);
        return (previous & DEPENDENCY_COUNT_MASK) == 1;
    }

    /** Is {@link #resolveDependency}, but does not record the last one, which saves a write to a shared cache line. */
    boolean resolveOrClaim(int operation) {
        return getDependencyCount(operation) == 1 || resolveDependency(operation);
    }

    long getLink(int access) {
        return (long) WORD.getAcquire(words, access * RECORD_WORDS + LINK);
    }

    void setLink(int access, long link) {
        WORD.setRelease(words, access * RECORD_WORDS + LINK, link);
    }

    boolean compareAndSetLink(int access, long expected, long link) {
        return WORD.compareAndSet(words, access * RECORD_WORDS + LINK, expected, link);
    }

    long getAndSetLink(int access, long link) {
        return (long) WORD.getAndSet(words, access * RECORD_WORDS + LINK, link);
    }

    /** Counts {@code count} more accesses as complete, and returns whether they were the last. */
    boolean completeAccesses(int count) {
        return (long) WORD.getAndAdd(words, words.length - 1, (long) count) + count == accessCount;
    }

    private int getByteField(int access, int shift) {
        return (int) (words[access * RECORD_WORDS + FIELDS] >>> shift) & 0xFF;
    }
}
