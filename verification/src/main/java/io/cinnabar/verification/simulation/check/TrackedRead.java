package io.cinnabar.verification.simulation.check;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.DeparturePage;
import io.cinnabar.protocol.inventory.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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

    public boolean isList() {
        return query instanceof Query.ListDepartures;
    }

    /** {@code mayLackDetails} is whether the replica found damage, or was fetching details, during this attempt. */
    public void checkReply(int replicaId, byte[] reply, boolean mayLackDetails) {
        boolean isValid =
                reply.length == 0 ? maySkip(mayLackDetails) : isAllowed(reply) || (isList() && isAllowedList(reply));
        if (!isValid) {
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

    /**
     * An empty reply tells the client to send the read again. A replica gives it for a second list in one batch, and for
     * details that are damaged or whose transfer has failed.
     */
    private boolean maySkip(boolean mayLackDetails) {
        boolean readsDetails = query instanceof Query.GetBooking
                || query instanceof Query.GetSellerBooking
                || (query instanceof Query.GetManifest manifest && manifest.includeDetails());
        return isList() || (readsDetails && mayLackDetails);
    }

    /** A replica may end a page early, so lists are compared by their rows. */
    private boolean isAllowedList(byte[] reply) {
        DeparturePage page = decodePage(reply);
        return allowedResults.stream()
                .map(this::decodePage)
                .anyMatch(expected -> page.nextCursor() == null
                        ? page.equals(expected)
                        : Collections.indexOfSubList(expected.departures(), page.departures()) == 0);
    }

    private DeparturePage decodePage(byte[] result) {
        ByteReader reader = new ByteReader(result);
        ResultCode.read(reader);
        return (DeparturePage) query.decodeResult(reader).getValue();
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
