package io.cinnabar.engine.deduplication;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinnabar.engine.AccessHints;
import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.ForwardingStateMachine;
import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.table.RecordTable;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.ResultCode;

/**
 * Stores each command's result in a result part of its home segment until the command's deadline, answers a retry from
 * there, and refuses the command after the deadline. Every result starts with a {@link ResultCode}.
 *
 * <p>A stored payload is: u48 deadline, i32 fingerprint of the command's keys and body, result. A result may have up to
 * {@link #MAX_RESULT_LENGTH} bytes.
 */
public final class DeduplicatingStateMachine extends ForwardingStateMachine {
    private static final int FINGERPRINT_OFFSET = 6;
    private static final int RESULT_OFFSET = 10;
    private static final long DEADLINE_MASK = (1L << 48) - 1;
    private static final int RESERVE_DIVISOR = 16;
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    public static final int MAX_RESULT_LENGTH = RecordTable.MAX_PAYLOAD_LENGTH - RESULT_OFFSET;

    private final ResultPolicy policy;
    private final int partCapacityBytes;
    private final RecordTable results = new RecordTable((buffer, record) -> getDeadline(buffer, record) + 1);

    public DeduplicatingStateMachine(StateMachine delegate) {
        this(delegate, ResultPolicy.DEFAULT);
    }

    public DeduplicatingStateMachine(StateMachine delegate, ResultPolicy policy) {
        this(delegate, policy, RecordTable.MAX_CAPACITY_BYTES);
    }

    /** All replicas must use the same {@code partCapacityBytes}: it decides which commands are refused. */
    DeduplicatingStateMachine(StateMachine delegate, ResultPolicy policy, int partCapacityBytes) {
        super(delegate);
        this.policy = policy;
        this.partCapacityBytes = partCapacityBytes;
    }

    @Override
    public void listAccesses(byte[] array, int offset, int keyIndex, boolean isCommand, AccessHints hints) {
        if (isCommand && keyIndex == 0) {
            long idLow = Envelope.getRequestIdLow(array, offset);
            hints.addInsertion(Envelope.getResultPart(idLow), Envelope.getRequestIdHigh(array, offset), idLow);
        }
        delegate.listAccesses(array, offset, keyIndex, isCommand, hints);
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        long logTime = context.getLogTime();
        long deadline = Envelope.getDeadline(array, offset);
        if (deadline > logTime + ResultCode.MAX_DEADLINE_MILLIS) {
            result.writeEnum(ResultCode.DEADLINE_TOO_FAR);
            return;
        }
        long idHigh = Envelope.getRequestIdHigh(array, offset);
        long idLow = Envelope.getRequestIdLow(array, offset);
        int fingerprint = policy.getFingerprint(array, offset);
        results.wrap(context.getSegment(0), Envelope.getResultPart(idLow), logTime);
        int record = results.find(idHigh, idLow);
        if (record != RecordTable.NOT_FOUND) {
            answerRetry(record, fingerprint, deadline, result);
        } else if (deadline == Envelope.LOOKUP_ONLY) {
            int codeOffset = result.getLength();
            if (!delegate.answerWithoutGrowth(array, offset, context, result.writeEnum(ResultCode.EXECUTED))) {
                result.truncate(codeOffset);
                result.writeEnum(ResultCode.DEADLINE_EXCEEDED);
            }
        } else if (deadline < logTime) {
            result.writeEnum(ResultCode.DEADLINE_EXCEEDED);
        } else if (!makeRoom(array, offset, context)) {
            result.writeEnum(ResultCode.RESULT_STORE_FULL);
        } else {
            int resultOffset = result.writeEnum(ResultCode.EXECUTED).getLength();
            delegate.executeCommand(array, offset, context, result);
            long retentionEnd = policy.getRetentionEnd(
                    array, offset, logTime, results.getBuffer().getLength());
            if (retentionEnd == ResultPolicy.NOT_STORED) {
                return;
            }
            int resultLength = result.getLength() - resultOffset;
            record = results.insert(idHigh, idLow, RESULT_OFFSET + resultLength, retentionEnd + 1);
            putDeadline(record, retentionEnd);
            results.getBuffer().putInt(record + FINGERPRINT_OFFSET, fingerprint);
            results.getBuffer().putBytes(record + RESULT_OFFSET, result.getArray(), resultOffset, resultLength);
        }
    }

    @Override
    public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        delegate.executeRead(array, offset, context, result.writeEnum(ResultCode.EXECUTED));
    }

    @Override
    public void sweep(ExecutionContext context) {
        for (int index = 0; index < Envelope.RESULT_PART_COUNT; index++) {
            results.wrap(context.getSegment(0), Envelope.FIRST_RESULT_PART + index, context.getLogTime());
            results.sweep();
        }
        delegate.sweep(context);
    }

    /** Keeps a share of the capacity for administrative commands, so that no load can prevent closing sales. */
    private boolean makeRoom(byte[] array, int offset, ExecutionContext context) {
        if (context.getSegment(0).getFormatVersion() < FormatVersion.THIRD) {
            return results.makeRoom(partCapacityBytes);
        }
        return results.makeRoom(partCapacityBytes - partCapacityBytes / RESERVE_DIVISOR)
                || (delegate.isAdministrative(array, offset) && results.makeRoom(partCapacityBytes));
    }

    private void answerRetry(int record, int fingerprint, long deadline, ByteWriter result) {
        PartBuffer buffer = results.getBuffer();
        if (buffer.getInt(record + FINGERPRINT_OFFSET) != fingerprint) {
            result.writeEnum(ResultCode.REQUEST_ID_REUSED);
            return;
        }
        // A copy of this attempt can reach the log until its own deadline, so the result must be kept that long.
        if (deadline > getDeadline(buffer, record)) {
            results.prepareForWrite();
            putDeadline(record, deadline);
        }
        int resultLength = results.getPayloadLength(record) - RESULT_OFFSET;
        int resultOffset = result.writeEnum(ResultCode.EXECUTED).reserve(resultLength);
        buffer.getBytes(record + RESULT_OFFSET, result.getArray(), resultOffset, resultLength);
    }

    private void putDeadline(int record, long deadline) {
        results.getBuffer().putInt(record, (int) deadline);
        results.getBuffer().putChar(record + Integer.BYTES, (char) (deadline >>> Integer.SIZE));
    }

    private static long getDeadline(PartBuffer buffer, int record) {
        return buffer.getLong(record) & DEADLINE_MASK;
    }

    /** Covers the keys and the body, but not the deadline, which a retry through another front end may change. */
    static int computeFingerprint(byte[] array, int offset) {
        int bodyOffset = Envelope.getCommandBodyOffset(array, offset);
        long hash = HASHER.hashBytesToLong(array, bodyOffset, offset + Envelope.getLength(array, offset) - bodyOffset);
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            hash = Hashes.hashId(
                    hash ^ Envelope.getSegmentKey(array, offset, keyIndex),
                    Envelope.getPartMask(array, offset, keyIndex));
        }
        return (int) hash;
    }
}
