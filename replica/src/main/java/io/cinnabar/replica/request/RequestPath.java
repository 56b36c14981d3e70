package io.cinnabar.replica.request;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Refusal;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Admits or refuses requests on the caller's thread, and hands them to the pipelines on the core thread. */
public final class RequestPath {
    private final AdmissionLimit commandLimit;
    private final AdmissionLimit readLimit;
    private final CommandPipeline commands;
    private final ReadPipeline reads;
    private final Executor core;
    private final LongSupplier nanoClock;
    private final StateMachine stateMachine;
    private volatile @Nullable Refusal refusal = Refusal.RECOVERING;
    private volatile boolean isDiskFull;
    private volatile boolean isLogOutOfSpace;

    public RequestPath(
            CommandPipeline commands,
            ReadPipeline reads,
            Executor core,
            LongSupplier nanoClock,
            StateMachine stateMachine) {
        this.stateMachine = stateMachine;
        this.commandLimit = commands.getLimit();
        this.readLimit = reads.getLimit();
        this.commands = commands;
        this.reads = reads;
        this.core = core;
        this.nanoClock = nanoClock;
    }

    public void submit(RequestBatch batch) {
        Refusal currentRefusal = refusal;
        AdmissionLimit limit = batch.isCommand() ? commandLimit : readLimit;
        if (currentRefusal != null) {
            batch.callback().onRefused(currentRefusal);
        } else if (isDiskFull && batch.isCommand() && (isLogOutOfSpace || canGrowState(batch.envelopes()))) {
            batch.callback().onRefused(Refusal.DISK_FULL);
        } else if (!limit.tryAdmit(batch)) {
            batch.callback().onRefused(Refusal.OVERLOADED);
        } else {
            core.execute(() -> enqueue(batch, limit));
        }
    }

    /** Sets why requests are refused, or null to accept them. */
    public void setRefusal(@Nullable Refusal newRefusal) {
        if (refusal != newRefusal) {
            refusal = newRefusal;
            if (newRefusal != null && !canFinishRequests(newRefusal)) {
                commands.refuseAll(newRefusal);
                reads.refuseAll(newRefusal);
            }
        }
    }

    /** Returns whether a replica that gives {@code refusal} to new requests still answers those that it has admitted. */
    public static boolean canFinishRequests(@Nullable Refusal refusal) {
        return refusal == null || refusal == Refusal.DRAINING || refusal == Refusal.OVERLOADED;
    }

    public @Nullable Refusal getRefusal() {
        return refusal;
    }

    public boolean isDiskFull() {
        return isDiskFull;
    }

    /** Refuses the commands that can add to the state if {@code isFull}, and all commands if {@code isOutOfSpace}. */
    public void setDiskState(boolean isFull, boolean isOutOfSpace) {
        isDiskFull = isFull || isOutOfSpace;
        isLogOutOfSpace = isOutOfSpace;
    }

    public LogThrottle getThrottle() {
        return commands.getThrottle();
    }

    public long getOutstandingBytes() {
        return commandLimit.getOutstandingBytes() + readLimit.getOutstandingBytes();
    }

    private boolean canGrowState(byte[] envelopes) {
        synchronized (stateMachine) {
            for (int offset = 0; offset < envelopes.length; offset += Envelope.getLength(envelopes, offset)) {
                if (stateMachine.canGrowState(envelopes, offset)) {
                    return true;
                }
            }
            return false;
        }
    }

    private void enqueue(RequestBatch batch, AdmissionLimit limit) {
        Refusal currentRefusal = refusal;
        if (currentRefusal != null) {
            limit.refuse(batch, currentRefusal);
        } else if (batch.isCommand()) {
            commands.add(batch);
        } else {
            reads.add(batch, nanoClock.getAsLong());
        }
    }
}
