package io.cinnabar.replica.request;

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
    private volatile @Nullable Refusal refusal = Refusal.RECOVERING;
    private volatile boolean isDiskFull;

    public RequestPath(CommandPipeline commands, ReadPipeline reads, Executor core, LongSupplier nanoClock) {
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
        } else if (isDiskFull && batch.isCommand()) {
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

    public void setDiskFull(boolean isFull) {
        isDiskFull = isFull;
    }

    public long getOutstandingBytes() {
        return commandLimit.getOutstandingBytes() + readLimit.getOutstandingBytes();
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
