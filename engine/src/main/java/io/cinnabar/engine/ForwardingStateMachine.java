package io.cinnabar.engine;

import io.cinnabar.engine.details.DetailsConsumer;
import io.cinnabar.engine.partition.RequestGroup;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.ByteWriter;
import java.util.Map;

/** The base of a decorator: passes every call to another state machine. */
public abstract class ForwardingStateMachine implements StateMachine {
    protected final StateMachine delegate;

    protected ForwardingStateMachine(StateMachine delegate) {
        this.delegate = delegate;
    }

    @Override
    public void validate(byte[] array, int offset, boolean isCommand) {
        delegate.validate(array, offset, isCommand);
    }

    @Override
    public int getSinceVersion(byte[] array, int offset, boolean isCommand) {
        return delegate.getSinceVersion(array, offset, isCommand);
    }

    @Override
    public boolean isAdministrative(byte[] array, int offset) {
        return delegate.isAdministrative(array, offset);
    }

    @Override
    public boolean isInternal(byte[] array, int offset) {
        return delegate.isInternal(array, offset);
    }

    @Override
    public boolean readsDetails(byte[] array, int offset) {
        return delegate.readsDetails(array, offset);
    }

    @Override
    public boolean canGrowState(byte[] array, int offset) {
        return delegate.canGrowState(array, offset);
    }

    @Override
    public boolean needsOpaqueIdBudget(byte[] array, int offset) {
        return delegate.needsOpaqueIdBudget(array, offset);
    }

    @Override
    public long measureOpaqueIdBytes(Segment segment) {
        return delegate.measureOpaqueIdBytes(segment);
    }

    @Override
    public long measureSharedOpaqueIdBytes(Segment segment) {
        return delegate.measureSharedOpaqueIdBytes(segment);
    }

    @Override
    public Map<Long, Long> measureRetailerBytes(Segment segment, long logTime) {
        return delegate.measureRetailerBytes(segment, logTime);
    }

    @Override
    public boolean isLargeRead(byte[] array, int offset) {
        return delegate.isLargeRead(array, offset);
    }

    @Override
    public boolean isScan(byte[] array, int offset) {
        return delegate.isScan(array, offset);
    }

    @Override
    public boolean isSnapshotScan(byte[] array, int offset) {
        return delegate.isSnapshotScan(array, offset);
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        delegate.executeCommand(array, offset, context, result);
    }

    @Override
    public boolean answerWithoutGrowth(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        return delegate.answerWithoutGrowth(array, offset, context, result);
    }

    @Override
    public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        delegate.executeRead(array, offset, context, result);
    }

    @Override
    public void sweep(ExecutionContext context) {
        delegate.sweep(context);
    }

    @Override
    public void sweepShared(ExecutionContext context) {
        delegate.sweepShared(context);
    }

    @Override
    public void prefetch(RequestGroup group) {
        delegate.prefetch(group);
    }

    @Override
    public void buildIndexes(Segment segment) {
        delegate.buildIndexes(segment);
    }

    @Override
    public void buildSharedIndexes(Segment segment, long logTime) {
        delegate.buildSharedIndexes(segment, logTime);
    }

    @Override
    public void listDetails(Segment segment, DetailsConsumer consumer) {
        delegate.listDetails(segment, consumer);
    }
}
