package io.cinnabar.api.connection;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ScanPage;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.replica.request.RequestHandler;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** The snapshot scans that one connection has started last, so that they end with it. Confined to its event loop. */
final class StartedScans {
    /** Earlier ones have ended, or expire. */
    private static final int MAX_COUNT = 8;

    private static final RequestBatch.Callback IGNORING_CALLBACK = new RequestBatch.Callback() {
        @Override
        public void onResults(RequestBatch.Results results) {}

        @Override
        public void onRefused(Refusal refusal) {}
    };

    private final Deque<byte[]> endingReads = new ArrayDeque<>(0);

    /** Notes the scans that valid reads start. */
    void recordReads(byte[] envelopes, RequestValidator validator) {
        for (int offset = 0, end; offset < envelopes.length; offset = end) {
            end = offset + Envelope.getLength(envelopes, offset);
            if (validator.isSnapshotScan(envelopes, offset) && Bytes.getInt(envelopes, end - Integer.BYTES) == 0) {
                byte[] read = Arrays.copyOfRange(envelopes, offset, end);
                Bytes.putInt(read, read.length - Integer.BYTES, ScanPage.END_INDEX);
                // A client repeats the first read while its page is pending.
                endingReads.removeIf(earlier -> Arrays.equals(earlier, read));
                endingReads.addLast(read);
                if (endingReads.size() > MAX_COUNT) {
                    endingReads.removeFirst();
                }
            }
        }
    }

    @SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
    void endScans(RequestHandler handler) {
        if (!endingReads.isEmpty()) {
            ByteWriter envelopes = new ByteWriter();
            endingReads.forEach(envelopes::writeBytes);
            handler.submit(new RequestBatch(false, envelopes.finish(), endingReads.size(), IGNORING_CALLBACK));
        }
    }
}
