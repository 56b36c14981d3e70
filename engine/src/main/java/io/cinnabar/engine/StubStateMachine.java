package io.cinnabar.engine;

import io.cinnabar.protocol.ByteWriter;

/** The base of the state machines in every module's tests: it accepts every request, and does nothing. */
public abstract class StubStateMachine implements StateMachine {
    private final int partCount;
    private final long detailsPartMask;

    protected StubStateMachine(int partCount, long detailsPartMask) {
        this.partCount = partCount;
        this.detailsPartMask = detailsPartMask;
    }

    @Override
    public final int getPartCount() {
        return partCount;
    }

    @Override
    public final long getDetailsPartMask() {
        return detailsPartMask;
    }

    @Override
    public void validate(byte[] array, int offset, boolean isCommand) {}

    @Override
    public boolean isAdministrative(byte[] array, int offset) {
        return false;
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {}

    @Override
    public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {}

    @Override
    public void sweep(ExecutionContext context) {}
}
