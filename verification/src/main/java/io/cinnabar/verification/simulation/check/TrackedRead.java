package io.cinnabar.verification.simulation.check;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One attempt of a read, with the oracle's result at every position since the attempt began. */
public final class TrackedRead {
    private final Query<?> query;
    private final byte[] envelope;
    private final long startIndex;
    private final List<byte[]> allowedResults = new ArrayList<>(2);

    TrackedRead(Query<?> query, long startIndex) {
        this.query = query;
        this.startIndex = startIndex;
        ByteWriter writer = new ByteWriter();
        query.encode(writer, 0, 0, 0);
        envelope = writer.finish();
    }

    public byte[] getEnvelope() {
        return envelope;
    }

    public void checkReply(int replicaId, byte[] reply) {
        if (!isAllowed(reply)) {
            throw Invariant.READ_MATCHES_ORACLE.createViolation(
                    "replicaId=%d answered query=%s with a result that the oracle had at no index from %d on",
                    replicaId, query, startIndex);
        }
    }

    void allowResult(byte[] result) {
        if (!isAllowed(result)) {
            allowedResults.add(result);
        }
    }

    private boolean isAllowed(byte[] result) {
        for (byte[] allowedResult : allowedResults) {
            if (Arrays.equals(allowedResult, result)) {
                return true;
            }
        }
        return false;
    }
}
