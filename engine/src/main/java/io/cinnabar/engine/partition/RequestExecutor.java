package io.cinnabar.engine.partition;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.DetailsAccess;
import io.cinnabar.engine.event.EventAccess;
import io.cinnabar.engine.image.Image;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;

/** Runs valid requests on one instance of a state machine. The calling thread must own the partitions of each. */
public final class RequestExecutor {
    private static final byte[] NO_BYTES = {};

    private final State state;
    private final StateMachine stateMachine;
    private final RequestContext context;
    private final RequestGroup group;

    public RequestExecutor(State state, StateMachine stateMachine, DetailsAccess details, EventAccess events) {
        this.state = state;
        this.stateMachine = stateMachine;
        context = new RequestContext(state, details, events);
        group = new RequestGroup(state);
    }

    /** Adds one of up to {@link RequestGroup#MAX_COUNT} requests to the next {@link #prefetch}. */
    public void addPrefetch(byte[] array, int offset, long logTime, boolean isCommand) {
        group.add(array, offset, logTime, isCommand);
    }

    /** Loads the memory of the added requests into the processor's cache. No request may have run since the first. */
    public void prefetch() {
        group.loadSegments();
        stateMachine.prefetch(group);
        group.getPrefetcher().load();
        group.clear();
    }

    /** Executes the command at log position {@code position}, counted from 1, and appends its result. */
    public void executeCommand(
            byte[] array, int offset, long logTime, int formatVersion, long position, ByteWriter result) {
        context.begin(RequestContext.Kind.COMMAND, array, logTime, formatVersion, position);
        declareKeys(array, offset);
        stateMachine.executeCommand(array, offset, context, result);
    }

    /** Executes a read, and appends its result. A scan needs the partitions that {@link SegmentScan} names. */
    public void executeRead(byte[] array, int offset, long logTime, int formatVersion, ByteWriter result) {
        if (stateMachine.isScan(array, offset)) {
            SegmentScan.writePage(
                    state,
                    Envelope.getSegmentKey(array, offset, 0),
                    result,
                    key -> readSegment(array, offset, key, 0, logTime, formatVersion, result));
            return;
        }
        context.begin(RequestContext.Kind.READ, array, logTime, formatVersion, 0);
        declareKeys(array, offset);
        stateMachine.executeRead(array, offset, context, result);
    }

    /**
     * Executes a scan's read on the segment of {@code key} from {@code position}, and appends the i32 length and the bytes of
     * its result. Returns the position at which it continues, or 0.
     */
    public int readSegment(
            byte[] array, int offset, long key, int position, long logTime, int formatVersion, ByteWriter result) {
        int lengthOffset = result.reserve(Integer.BYTES);
        context.begin(RequestContext.Kind.READ, array, logTime, formatVersion, 0);
        context.declareKey(key);
        context.beginScanPart(position);
        stateMachine.executeRead(array, offset, context, result);
        Bytes.putInt(result.getArray(), lengthOffset, result.getLength() - lengthOffset - Integer.BYTES);
        return context.getNextScanPosition();
    }

    /** Sweeps a partition, for an entry that follows the command at {@code position}. */
    public void sweep(int partitionNumber, long logTime, int formatVersion, long position) {
        Partition partition = state.getPartition(partitionNumber);
        // A snapshot at this position may precede the sweep, so what it releases is gone only at the next.
        long releasePosition = position + 1;
        long opaqueIdBytes = 0;
        // Backwards, since removing a segment moves the last one to its row.
        for (int row = partition.getSegmentCount() - 1; row >= 0; row--) {
            context.begin(RequestContext.Kind.SWEEP, NO_BYTES, logTime, formatVersion, releasePosition);
            context.declareKey(partition.getKey(row));
            stateMachine.sweep(context);
            Segment segment = context.getSegment(0);
            opaqueIdBytes += segment.getRoot() == Image.NULL ? 0 : stateMachine.measureOpaqueIdBytes(segment);
        }
        context.begin(RequestContext.Kind.SWEEP, NO_BYTES, logTime, formatVersion, releasePosition);
        context.declareShared(partitionNumber);
        stateMachine.sweepShared(context);
        Segment shared = context.getSharedSegment();
        opaqueIdBytes += shared.getRoot() == Image.NULL ? 0 : stateMachine.measureSharedOpaqueIdBytes(shared);
        partition.setOpaqueIdBytes(opaqueIdBytes);
        state.getRetailerUsage().updatePartition(partitionNumber, stateMachine.measureRetailerBytes(shared, logTime));
        partition.getImage().trim();
    }

    private void declareKeys(byte[] array, int offset) {
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            context.declareKey(Envelope.getSegmentKey(array, offset, keyIndex));
        }
    }
}
