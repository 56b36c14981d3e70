package io.cinnabar.replica.request;

import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.admin.ArchiveRead;
import io.cinnabar.protocol.events.EventRead;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A reader's {@link RequestPath}: admits or refuses reads on the caller's thread, and refuses all that needs a voter. */
public final class ReadOnlyPath {
    private final ReadPipeline reads;
    private final Executor core;
    private final LongSupplier nanoClock;
    private volatile @Nullable Refusal refusal = Refusal.RECOVERING;
    private long readCount;

    public ReadOnlyPath(ReadPipeline reads, Executor core, LongSupplier nanoClock) {
        this.reads = reads;
        this.core = core;
        this.nanoClock = nanoClock;
    }

    public void submit(RequestBatch batch) {
        Refusal reason = batch.isCommand() || needsVoter(batch.envelopes()) ? Refusal.READ_ONLY : refusal;
        if (reason == null && reads.getLimit().tryAdmit(batch)) {
            core.execute(() -> enqueue(batch));
        } else {
            batch.callback().onRefused(Objects.requireNonNullElse(reason, Refusal.OVERLOADED));
        }
    }

    /** See {@link RequestPath#setRefusal}. Core thread only. */
    public void setRefusal(@Nullable Refusal newRefusal) {
        if (refusal != newRefusal && newRefusal != null && !RequestPath.canFinishRequests(newRefusal)) {
            reads.refuseAll(newRefusal);
        }
        refusal = newRefusal;
    }

    public @Nullable Refusal getRefusal() {
        return refusal;
    }

    /** Returns the number of reads that were admitted. Core thread only. */
    public long getReadCount() {
        return readCount;
    }

    public long getOutstandingBytes() {
        return reads.getLimit().getOutstandingBytes();
    }

    /** A reader has no change feed, and is no source of an archive. */
    private static boolean needsVoter(byte[] envelopes) {
        for (int offset = 0; offset < envelopes.length; offset += Envelope.getLength(envelopes, offset)) {
            if (EventRead.isEventRead(envelopes, offset)
                    || Envelope.getSegmentKey(envelopes, offset, 0) == ArchiveRead.SEGMENT_KEY) {
                return true;
            }
        }
        return false;
    }

    private void enqueue(RequestBatch batch) {
        Refusal reason = refusal;
        if (reason == null) {
            readCount += batch.count();
            reads.add(batch, nanoClock.getAsLong());
        } else {
            reads.getLimit().refuse(batch, reason);
        }
    }
}
