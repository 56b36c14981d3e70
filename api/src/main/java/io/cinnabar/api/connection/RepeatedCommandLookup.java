package io.cinnabar.api.connection;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.wire.InvalidRequest;
import io.cinnabar.replica.request.RequestBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds out which of a frame's commands that the memory limit would refuse repeat an earlier attempt, and so must get an
 * answer. Those commands enter the log first, alone and as {@link Deadlines#toLookup lookups}, because a frame that has a
 * refused command must have no effect.
 */
final class RepeatedCommandLookup implements RequestBatch.Callback {
    private final List<InvalidRequest> refusedRequests;
    private final RequestBatch.Callback frameCallback;
    private final Consumer<List<InvalidRequest>> listener;

    private RepeatedCommandLookup(
            List<InvalidRequest> refusedRequests,
            RequestBatch.Callback frameCallback,
            Consumer<List<InvalidRequest>> listener) {
        this.refusedRequests = refusedRequests;
        this.frameCallback = frameCallback;
        this.listener = listener;
    }

    static boolean isNeeded(List<InvalidRequest> invalidRequests) {
        return invalidRequests.stream().allMatch(request -> request.refusal() == Refusal.MEMORY_FULL);
    }

    /**
     * Sets the deadline of the refused commands in {@code envelopes}, and returns a batch of only those.
     *
     * @param frameCallback learns if that batch is refused
     * @param listener otherwise receives, on any thread, the requests that stay refused
     */
    static RequestBatch createBatch(
            byte[] envelopes,
            String tokenName,
            List<InvalidRequest> refusedRequests,
            RequestBatch.Callback frameCallback,
            Consumer<List<InvalidRequest>> listener) {
        ByteWriter lookups = new ByteWriter();
        int offset = 0;
        int index = 0;
        for (InvalidRequest request : refusedRequests) {
            for (; index < request.index(); index++) {
                offset += Envelope.getLength(envelopes, offset);
            }
            Envelope.setDeadline(envelopes, offset, Deadlines.toLookup(Envelope.getDeadline(envelopes, offset)));
            lookups.writeBytes(envelopes, offset, Envelope.getLength(envelopes, offset));
        }
        return new RequestBatch(
                true,
                lookups.finish(),
                refusedRequests.size(),
                tokenName,
                new RepeatedCommandLookup(refusedRequests, frameCallback, listener));
    }

    @Override
    public void onResults(RequestBatch.Results results) {
        ByteWriter copy = new ByteWriter();
        results.copyTo(copy);
        ByteReader reader = new ByteReader(copy.finish());
        List<InvalidRequest> unanswered = new ArrayList<>();
        for (InvalidRequest request : refusedRequests) {
            int length = reader.readInt();
            if (ResultCode.read(reader) == ResultCode.DEADLINE_EXCEEDED) {
                unanswered.add(request);
            }
            reader.skip(length - 1);
        }
        listener.accept(unanswered);
    }

    @Override
    public void onRefused(Refusal refusal) {
        frameCallback.onRefused(refusal);
    }

    @Override
    public long getClientOutstandingBytes() {
        return frameCallback.getClientOutstandingBytes();
    }

    @Override
    public long getClientWaitMillis() {
        return frameCallback.getClientWaitMillis();
    }
}
