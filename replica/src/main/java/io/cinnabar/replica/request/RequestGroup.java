package io.cinnabar.replica.request;

import io.cinnabar.engine.BatchResults;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import java.util.List;

/** Admitted batches that execute as one. The first answer wins. Confined to the core thread. */
final class RequestGroup {
    private final List<RequestBatch> batches;
    private final AdmissionLimit limit;
    private final long startNanos;
    private boolean isAnswered;

    RequestGroup(List<RequestBatch> batches, AdmissionLimit limit, long startNanos) {
        this.batches = batches;
        this.limit = limit;
        this.startNanos = startNanos;
    }

    long getStartNanos() {
        return startNanos;
    }

    boolean isAnswered() {
        return isAnswered;
    }

    /** Returns whether each command was executed, or is a lookup, no copy of which takes effect. */
    boolean isEveryResultFinal(BatchResults results) {
        int index = 0;
        for (RequestBatch batch : batches) {
            byte[] envelopes = batch.envelopes();
            for (int offset = 0; offset < envelopes.length; offset += Envelope.getLength(envelopes, offset)) {
                if (ResultCode.read(new ByteReader(results.getResult(index++))) != ResultCode.EXECUTED
                        && !Deadlines.isLookup(Envelope.getDeadline(envelopes, offset))) {
                    return false;
                }
            }
        }
        return true;
    }

    void complete(BatchResults results) {
        if (isAnswered) {
            return;
        }
        isAnswered = true;
        int nextIndex = 0;
        for (RequestBatch batch : batches) {
            int firstIndex = nextIndex;
            limit.complete(batch, target -> results.copyTo(firstIndex, batch.count(), target));
            nextIndex += batch.count();
        }
    }

    void refuse(Refusal refusal) {
        if (!isAnswered) {
            isAnswered = true;
            batches.forEach(batch -> limit.refuse(batch, refusal));
        }
    }
}
