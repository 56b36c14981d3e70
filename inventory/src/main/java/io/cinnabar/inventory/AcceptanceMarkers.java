package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.deduplication.ResultStore;
import io.cinnabar.engine.deduplication.StoredResult;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.inventory.state.Rules;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Opcode;

/**
 * Shows that release 0.1 accepted a request, whichever definitions it mixed into the high half of its request id. A marker
 * is an empty stored result under the low half alone, or under the whole id of a request that it refused. Only entries of
 * format version 6 use it.
 */
public final class AcceptanceMarkers {
    private final ResultStore results = new ResultStore();

    /** {@code stored} is a result of release 0.1 in the shared segment {@code shared}. The marker has its retention. */
    public void markIfAccepted(Segment shared, StoredResult stored, long logTime) {
        if (new ByteReader(stored.result()).readBoolean()) {
            results.insertOrExtend(
                    shared, createMarker(stored.key(), 0, stored.idLow(), stored.retentionEnd()), logTime);
        }
    }

    /**
     * {@code command} is wrapped by the request at {@code keyedOffset}. Returns false unless its former request id depends on a
     * definition.
     */
    boolean hasMarker(Request command, int keyedOffset, ExecutionContext context) {
        return Rules.forEntry(context).hasAcceptanceMarkers()
                && (Envelope.getDeadline(command.array, command.offset) & KeyedCommand.UNIQUE_LOW_HALF_FLAG) != 0
                && usesDefinition(command.opcode)
                && (containsMarker(command, 0, context)
                        || containsMarker(command, Envelope.getRequestIdHigh(command.array, keyedOffset), context));
    }

    /**
     * Keeps a marker for a refused {@code command} that has one, so that a further retry is refused too. It has the whole id,
     * since new requests may share the low half.
     */
    void extendMarker(Request command, int keyedOffset, ExecutionContext context) {
        if (hasMarker(command, keyedOffset, context)) {
            StoredResult marker = createMarker(
                    Envelope.getSegmentKey(command.array, command.offset, 0),
                    Envelope.getRequestIdHigh(command.array, keyedOffset),
                    Envelope.getRequestIdLow(command.array, command.offset),
                    context.getLogTime() + KeyRetention.GUARDED.computeMillis(0));
            results.insertOrExtend(context.getSharedSegment(0), marker, context.getLogTime());
        }
    }

    private boolean containsMarker(Request command, long idHigh, ExecutionContext context) {
        return results.containsResult(
                context.getSharedSegment(0),
                getMarkerKey(Envelope.getSegmentKey(command.array, command.offset, 0)),
                idHigh,
                Envelope.getRequestIdLow(command.array, command.offset),
                context.getLogTime());
    }

    private static boolean usesDefinition(Opcode opcode) {
        return switch (opcode) {
            case HOLD, BUY, EXCHANGE, SET_SEATS_BLOCKED -> true;
            default -> false;
        };
    }

    private static StoredResult createMarker(long segmentKey, long idHigh, long idLow, long retentionEnd) {
        return new StoredResult(getMarkerKey(segmentKey), idHigh, idLow, 0, retentionEnd, false, new byte[0]);
    }

    /** The key belongs to another partition, so no command finds a marker as its result. */
    private static long getMarkerKey(long segmentKey) {
        return segmentKey - 1;
    }
}
