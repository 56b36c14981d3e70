package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.ForwardingStateMachine;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import java.util.Arrays;
import java.util.function.Consumer;

/** Executes a copy of each command, which {@code interceptor} sees first and may corrupt. */
final class InterceptedStateMachine extends ForwardingStateMachine {
    private final Consumer<byte[]> interceptor;

    InterceptedStateMachine(StateMachine delegate, Consumer<byte[]> interceptor) {
        super(delegate);
        this.interceptor = interceptor;
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        byte[] envelope = Arrays.copyOfRange(array, offset, offset + Envelope.getLength(array, offset));
        interceptor.accept(envelope);
        // Details are stored by their offset, so the copy keeps it.
        byte[] copy = new byte[offset + envelope.length];
        System.arraycopy(envelope, 0, copy, offset, envelope.length);
        delegate.executeCommand(copy, offset, context, result);
    }
}
