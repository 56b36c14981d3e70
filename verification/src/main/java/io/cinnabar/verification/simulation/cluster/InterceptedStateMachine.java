package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import java.util.Arrays;
import java.util.function.Consumer;

/** Executes a copy of each command, which {@code interceptor} sees first and may corrupt. */
record InterceptedStateMachine(StateMachine delegate, Consumer<byte[]> interceptor) implements StateMachine {
    @Override
    public int getPartCount() {
        return delegate.getPartCount();
    }

    @Override
    public long getDetailsPartMask() {
        return delegate.getDetailsPartMask();
    }

    @Override
    public void validate(byte[] array, int offset, boolean isCommand) {
        delegate.validate(array, offset, isCommand);
    }

    @Override
    public boolean isAdministrative(byte[] array, int offset) {
        return delegate.isAdministrative(array, offset);
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        byte[] envelope = Arrays.copyOfRange(array, offset, offset + Envelope.getLength(array, offset));
        interceptor.accept(envelope);
        delegate.executeCommand(envelope, 0, context, result);
    }

    @Override
    public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        delegate.executeRead(array, offset, context, result);
    }

    @Override
    public void sweep(ExecutionContext context) {
        delegate.sweep(context);
    }
}
