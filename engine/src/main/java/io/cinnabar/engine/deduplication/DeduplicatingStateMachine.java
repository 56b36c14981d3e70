package io.cinnabar.engine.deduplication;

import io.cinnabar.engine.EngineRules;
import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.ForwardingStateMachine;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.RequestGroup;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.CommandFingerprints;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.TimedIds;
import java.time.Duration;
import java.util.Map;

/**
 * Stores each command's result under its first key and request id until the command's
 * {@link Deadlines#getRetentionEnd retention end}, answers a retry from there, and refuses the command after its deadline. Every result starts with a {@link ResultCode}. The results are in
 * the shared segment, which the delegate must not use.
 */
public final class DeduplicatingStateMachine extends ForwardingStateMachine {
    /** Bounds the result in one record. A longer one continues in further records. */
    public static final int MAX_RESULT_LENGTH = 31_990;

    private static final int CAPACITY_BYTES = 512 << 20;
    private static final int FULL_IMAGE_CAPACITY_BYTES = 128 << 20;
    private static final int RESERVE_DIVISOR = 16;

    /** No retailer is refused before a partition's results take this fraction of its capacity. */
    private static final int RETAILER_DIVISOR = 8;

    // What a retailer is charged for the records of an opaque id, whose real lifetime depends on their departure.
    private static final int ID_RECORD_BYTES = 24;
    private static final long ID_RECORD_MILLIS = Duration.ofDays(90).toMillis();

    private final ResultPolicy policy;
    private final int capacityBytes;
    private final ResultStore results = new ResultStore();
    private final ByteWriter encodedRecord = new ByteWriter();

    public DeduplicatingStateMachine(StateMachine delegate) {
        this(delegate, ResultPolicy.DEFAULT);
    }

    public DeduplicatingStateMachine(StateMachine delegate, ResultPolicy policy) {
        this(delegate, policy, CAPACITY_BYTES);
    }

    /** All replicas must use the same {@code capacityBytes} per partition: it decides which commands are refused. */
    DeduplicatingStateMachine(StateMachine delegate, ResultPolicy policy, int capacityBytes) {
        super(delegate);
        this.policy = policy;
        this.capacityBytes = capacityBytes;
    }

    @Override
    public void prefetch(RequestGroup group) {
        for (int index = 0; index < group.getCount(); index++) {
            if (group.isCommand(index)) {
                byte[] array = group.getArray(index);
                int offset = group.getOffset(index);
                results.prefetchLookup(
                        group.getSharedSegment(index),
                        ResultIndex.computeHash(
                                Envelope.getSegmentKey(array, offset, 0),
                                Envelope.getRequestIdHigh(array, offset),
                                Envelope.getRequestIdLow(array, offset)),
                        getMinRetentionEnd(array, offset, TimedIds.isTimed(Envelope.getRequestIdHigh(array, offset)))
                                - group.getLogTime(index),
                        group.getPrefetcher());
            }
        }
        delegate.prefetch(group);
        results.prefetchAppends(group);
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        long logTime = context.getLogTime();
        long field = Envelope.getDeadline(array, offset);
        long deadline = EngineRules.forEntry(context).hasPackedDeadlines() ? Deadlines.getDeadline(field) : field;
        if (deadline > logTime + ResultCode.MAX_DEADLINE_MILLIS
                || Deadlines.getExtraRetentionMillis(field) > Deadlines.MAX_EXTRA_RETENTION_MILLIS) {
            result.writeEnum(ResultCode.DEADLINE_TOO_FAR);
            return;
        }
        Segment shared = context.getSharedSegment();
        convertResults(context);
        results.reclaim(shared, logTime);
        int record = findRecord(array, offset, 0, context);
        if (record != Image.NULL && !isIgnoredByLookup(array, offset, record, context)) {
            answerRetry(array, offset, record, context, result);
        } else if (hasIdOutsideWindow(array, offset, context)) {
            policy.describeExpiry(array, offset, context, result.writeEnum(ResultCode.ID_EXPIRED));
        } else if (Deadlines.isLookup(field)) {
            answerLookup(array, offset, context, ResultCode.DEADLINE_EXCEEDED, result);
        } else if (deadline < logTime) {
            result.writeEnum(ResultCode.DEADLINE_EXCEEDED);
        } else if (!hasCapacity(array, offset, context)) {
            result.writeEnum(ResultCode.RESULT_STORE_FULL);
        } else if (!policy.hasCapacityForIds(array, offset, context)) {
            answerLookup(array, offset, context, ResultCode.RESULT_STORE_FULL, result);
        } else {
            executeAndStore(array, offset, context, result);
        }
    }

    private void answerLookup(
            byte[] array, int offset, ExecutionContext context, ResultCode missCode, ByteWriter result) {
        int codeOffset = result.getLength();
        if (!delegate.answerWithoutGrowth(array, offset, context, result.writeEnum(ResultCode.EXECUTED))) {
            result.truncate(codeOffset);
            result.writeEnum(missCode);
        } else if (policy.isLookupRefused(array, offset)) {
            result.truncate(codeOffset);
            result.writeEnum(ResultCode.REQUEST_ID_REUSED);
        }
    }

    @Override
    public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        delegate.executeRead(array, offset, context, result.writeEnum(ResultCode.EXECUTED));
    }

    @Override
    public void sweepShared(ExecutionContext context) {
        Segment shared = context.getSharedSegment();
        convertResults(context);
        results.sweep(shared, context.getLogTime());
        shared.getImage().mergeFreeBlocksIfExhausted(EngineRules.forEntry(context), /* isSweep= */ true);
    }

    @Override
    public long measureSharedOpaqueIdBytes(Segment segment) {
        return ResultStore.measureOpaqueIdBytes(segment);
    }

    @Override
    public Map<Long, Long> measureRetailerBytes(Segment segment, long logTime) {
        return RetailerLedger.sumBytes(segment, logTime);
    }

    @Override
    public void buildSharedIndexes(Segment segment, long logTime) {
        if (segment.getRoot() != Image.NULL) {
            results.buildIndex(segment, logTime);
        }
    }

    /** Returns whether the entry's rules treat the command's request id as {@link TimedIds timed}. */
    public static boolean hasTimedRequestId(byte[] array, int offset, ExecutionContext context) {
        return TimedIds.isTimed(Envelope.getRequestIdHigh(array, offset))
                && EngineRules.forEntry(context).hasTimedIds();
    }

    /** Returns the origin under which the entry's rules store and find the records of the command's request id. */
    public static IdOrigin getIdOrigin(ResultPolicy policy, byte[] array, int offset, ExecutionContext context) {
        return EngineRules.forEntry(context).hasIdOrigins() ? policy.getIdOrigin(array, offset) : IdOrigin.UNKNOWN;
    }

    private boolean hasIdOutsideWindow(byte[] array, int offset, ExecutionContext context) {
        long logTime = context.getLogTime();
        return EngineRules.forEntry(context).hasTimedIds()
                && (TimedIds.isOutsideWindow(Envelope.getRequestIdHigh(array, offset), logTime)
                        || TimedIds.isOutsideWindow(policy.getCreatedIdHigh(array, offset), logTime));
    }

    /** No attempt executes after its timed id has expired, so that result needs no extra retention. */
    private static long getMinRetentionEnd(byte[] array, int offset, boolean isTimed) {
        long field = Envelope.getDeadline(array, offset);
        return isTimed
                ? Math.max(
                        Deadlines.getDeadline(field), TimedIds.getExpiryTime(Envelope.getRequestIdHigh(array, offset)))
                : Deadlines.getRetentionEnd(field);
    }

    private void convertResults(ExecutionContext context) {
        if (EngineRules.forEntry(context).convertsResults()) {
            results.convertResults(context.getSharedSegment(), context.getLogTime(), policy);
        }
    }

    private boolean isIgnoredByLookup(byte[] array, int offset, int record, ExecutionContext context) {
        return Deadlines.isLookup(Envelope.getDeadline(array, offset))
                && policy.isSharedIdLookup(array, offset, context)
                && !isSameRequest(array, offset, record, context);
    }

    private boolean isSameRequest(byte[] array, int offset, int record, ExecutionContext context) {
        return CommandFingerprints.isSameRequest(
                ResultRecords.getFingerprint(context.getSharedSegment().getImage(), record),
                policy.getFingerprint(array, offset));
    }

    /** Keeps a share of the capacity for administrative commands, so that no load can prevent closing sales. */
    private boolean hasCapacity(byte[] array, int offset, ExecutionContext context) {
        EngineRules rules = EngineRules.forEntry(context);
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            Image image = context.getSegment(keyIndex).getImage();
            if (image.isExhausted(rules) && !findRoomInExhaustedImage(image, array, offset, rules)) {
                return false;
            }
        }
        Segment shared = context.getSharedSegment();
        int chunkBytes = ResultStore.getChunkBytes(shared);
        int reserveBytes = capacityBytes / RESERVE_DIVISOR;
        // A retailer can choose ids that select one partition, and could fill it within its budget for all.
        if (chunkBytes >= capacityBytes / RETAILER_DIVISOR
                && isCountedRetailer(context)
                && exceedsRetailerShare(context)) {
            return false;
        }
        // A full image still has room for what cancels and expires its content, but not for the whole capacity.
        int limitBytes = shared.getImage().isFullFor(MAX_RESULT_LENGTH, rules)
                ? Math.min(capacityBytes, FULL_IMAGE_CAPACITY_BYTES)
                : capacityBytes;
        return chunkBytes < limitBytes - reserveBytes
                || (chunkBytes < limitBytes && delegate.isAdministrative(array, offset));
    }

    private boolean exceedsRetailerShare(ExecutionContext context) {
        return new RetailerBudget(
                                capacityBytes / 2,
                                RetailerLedger.sumBytes(context.getSharedSegment(), context.getLogTime()))
                        .computeUtilization(CallerNames.hashTokenName(context.getCallerName()))
                >= 1;
    }

    /** Merges free blocks if that is due, and returns whether the command may then execute on {@code image}. */
    private boolean findRoomInExhaustedImage(Image image, byte[] array, int offset, EngineRules rules) {
        image.mergeFreeBlocksIfExhausted(rules, /* isSweep= */ false);
        return !image.isExhausted(rules)
                || (image.hasCapacityForRetirement(rules)
                        && delegate.isAdministrative(array, offset)
                        && !delegate.canGrowState(array, offset));
    }

    private void executeAndStore(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        int codeOffset = result.getLength();
        int resultOffset = result.writeEnum(ResultCode.EXECUTED).getLength();
        delegate.executeCommand(array, offset, context, result);
        Segment shared = context.getSharedSegment();
        long logTime = context.getLogTime();
        long retentionEnd = policy.getRetentionEnd(array, offset, logTime, ResultStore.getLongLivedBytes(shared));
        if (retentionEnd == ResultPolicy.ID_REUSED) {
            result.truncate(codeOffset);
            result.writeEnum(ResultCode.REQUEST_ID_REUSED);
            return;
        }
        if (retentionEnd == ResultPolicy.NOT_STORED) {
            return;
        }
        boolean isTimed = hasTimedRequestId(array, offset, context);
        long minRetentionEnd = getMinRetentionEnd(array, offset, isTimed);
        retentionEnd = isTimed ? minRetentionEnd : retentionEnd;
        boolean isLongLived = retentionEnd > minRetentionEnd;
        if (isTimed && result.getLength() - resultOffset < MAX_RESULT_LENGTH) {
            storeCompactRecord(array, offset, context, retentionEnd, result, resultOffset);
        } else {
            storeRecords(array, offset, context, retentionEnd, isLongLived, result, resultOffset);
        }
        chargeRetailer(result.getLength() - resultOffset, retentionEnd, context);
        if (isCountedRetailer(context) && policy.leavesIdRecord(array, offset)) {
            RetailerLedger.addBytes(
                    shared,
                    RetailerBudget.getIdRecordAccount(CallerNames.hashTokenName(context.getCallerName())),
                    ID_RECORD_BYTES,
                    logTime + ID_RECORD_MILLIS,
                    logTime);
        }
        if (EngineRules.forEntry(context).convertsResults()) {
            results.markConverted(shared); // This result may have created the store.
        }
    }

    private static void chargeRetailer(int resultLength, long retentionEnd, ExecutionContext context) {
        if (isCountedRetailer(context)) {
            RetailerLedger.addBytes(
                    context.getSharedSegment(),
                    CallerNames.hashTokenName(context.getCallerName()),
                    ResultRecords.HEADER_BYTES + resultLength,
                    retentionEnd,
                    context.getLogTime());
        }
    }

    private static boolean isCountedRetailer(ExecutionContext context) {
        return CallerNames.isRetailer(context.getCallerName())
                && EngineRules.forEntry(context).countsRetailerResults();
    }

    private void storeCompactRecord(
            byte[] array,
            int offset,
            ExecutionContext context,
            long retentionEnd,
            ByteWriter result,
            int resultOffset) {
        int length = result.getLength() - resultOffset;
        IdOrigin origin = getIdOrigin(policy, array, offset, context);
        ResultRecords.writeCompactHeader(
                encodedRecord,
                Envelope.getRequestIdHigh(array, offset),
                ScopedRequestIds.computeIdLow(array, offset, origin, context),
                ResultRecords.packFields(retentionEnd, false, length, origin),
                policy.getFingerprint(array, offset));
        encodedRecord.writeBytes(result.getArray(), resultOffset, length);
        results.append(context.getSharedSegment(), encodedRecord, context.getLogTime());
    }

    private void storeRecords(
            byte[] array,
            int offset,
            ExecutionContext context,
            long retentionEnd,
            boolean isLongLived,
            ByteWriter result,
            int firstResultOffset) {
        Segment shared = context.getSharedSegment();
        long logTime = context.getLogTime();
        int resultOffset = firstResultOffset;
        long fingerprint = policy.getFingerprint(array, offset);
        int extension = CommandFingerprints.getExtension(fingerprint);
        IdOrigin origin = getIdOrigin(policy, array, offset, context);
        int part = 0;
        do {
            if (part == Partition.COUNT) {
                throw new IllegalStateException("a result exceeds %d records".formatted(part));
            }
            int length = Math.min(MAX_RESULT_LENGTH, result.getLength() - resultOffset);
            ResultRecords.writeHeader(
                    encodedRecord,
                    getRecordKey(array, offset, part++),
                    Envelope.getRequestIdHigh(array, offset),
                    ScopedRequestIds.computeIdLow(array, offset, origin, context),
                    ResultRecords.packFields(retentionEnd, isLongLived, length, origin),
                    (int) fingerprint);
            if (extension != 0 && EngineRules.forEntry(context).storesFingerprintExtensions()) {
                ResultRecords.appendExtension(encodedRecord, extension);
            }
            results.append(shared, encodedRecord.writeBytes(result.getArray(), resultOffset, length), logTime);
            resultOffset += length;
        } while (resultOffset < result.getLength());
    }

    private void answerRetry(byte[] array, int offset, int firstRecord, ExecutionContext context, ByteWriter result) {
        Segment shared = context.getSharedSegment();
        if (!isSameRequest(array, offset, firstRecord, context)) {
            result.writeEnum(ResultCode.REQUEST_ID_REUSED);
            return;
        }
        int codeOffset = result.getLength();
        int resultOffset = result.writeEnum(ResultCode.EXECUTED).getLength();
        long retentionEnd = getMinRetentionEnd(array, offset, hasTimedRequestId(array, offset, context));
        boolean isExtended = retentionEnd > ResultRecords.getRetentionEnd(shared.getImage(), firstRecord);
        for (int part = 1, record = firstRecord; record != Image.NULL; part++) {
            // A copy of this attempt can reach the log until its own deadline, and its caller may repeat it in turn.
            results.extendRetention(shared, record, retentionEnd);
            ResultRecords.copyResult(shared.getImage(), record, result);
            boolean isRecordFull = result.getLength() - resultOffset == part * MAX_RESULT_LENGTH;
            record = isRecordFull ? findRecord(array, offset, part, context) : Image.NULL;
        }
        if (isExtended && retentionEnd >= context.getLogTime()) {
            chargeRetailer(result.getLength() - resultOffset, retentionEnd, context);
        }
        ByteReader stored = new ByteReader(result.getArray(), resultOffset, result.getLength() - resultOffset);
        if (EngineRules.forEntry(context).checksStoredResults() && !policy.canAnswer(array, offset, stored)) {
            result.truncate(codeOffset);
            result.writeEnum(ResultCode.REQUEST_ID_REUSED);
        }
    }

    private int findRecord(byte[] array, int offset, int part, ExecutionContext context) {
        Segment shared = context.getSharedSegment();
        long key = getRecordKey(array, offset, part);
        long idHigh = Envelope.getRequestIdHigh(array, offset);
        IdOrigin origin = getIdOrigin(policy, array, offset, context);
        long idLow = ScopedRequestIds.computeIdLow(array, offset, origin, context);
        int record = results.findRecord(shared, key, idHigh, idLow, origin, context.getLogTime());
        if (record != Image.NULL || !ScopedRequestIds.hasFormerRetailerId(origin, context)) {
            return record;
        }
        long formerIdLow = ScopedRequestIds.computeRetailerIdLow(array, offset, context.getCallerName());
        return results.findRecord(shared, key, idHigh, formerIdLow, context.getLogTime());
    }

    /** The keys of later parts belong to other partitions, so no command finds such a record as its first. */
    private static long getRecordKey(byte[] array, int offset, int part) {
        return Envelope.getSegmentKey(array, offset, 0) + part;
    }
}
