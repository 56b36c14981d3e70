package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import java.util.Arrays;
import java.util.function.Predicate;

/** Executes chosen commands with the last bit flipped, as a machine with faulty memory might. */
record FaultyStateMachine(StateMachine delegate, Predicate<byte[]> isCorrupted) implements StateMachine {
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
        if (isCorrupted.test(envelope)) {
            envelope[envelope.length - 1] ^= 1;
        }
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
