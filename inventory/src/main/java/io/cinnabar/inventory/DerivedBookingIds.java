package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.deduplication.KeySettings;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.inventory.state.BookingHistory;
import io.cinnabar.inventory.state.DeclaredDepartures;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Parts;
import java.nio.ByteBuffer;

/**
 * The booking id of a sale whose request id was derived from a key. Any caller can compute that request id, which up to format
 * version 7 was also the booking id. The booking id now depends on a secret of the partition that stores the result.
 */
final class DerivedBookingIds {
    private final DeclaredDepartures departures = new DeclaredDepartures();
    private final BookingHistory history = new BookingHistory(departures);

    /** The id keeps the expiry of a timed request id, and selects the booking part that the command declares. */
    static BookingId computeId(byte[] array, int keyedOffset, Segment shared) {
        long requestIdHigh = Envelope.getRequestIdHigh(array, keyedOffset);
        long requestIdLow = Envelope.getRequestIdLow(array, keyedOffset);
        ByteBuffer content = ByteBuffer.allocate(KeySettings.SECRET_BYTES + 2 * Long.BYTES);
        KeySettings.copySecret(shared, content);
        ByteBuffer hash = ByteBuffer.wrap(Hashes.computeSha256(
                content.putLong(requestIdHigh).putLong(requestIdLow).array()));
        long low = hash.getLong();
        long high = TimedIds.isTimed(requestIdHigh) ? requestIdHigh : TimedIds.toOpaqueHigh(hash.getLong());
        while (Parts.getBookingPart(high, low) != Parts.getBookingPart(requestIdHigh, requestIdLow)) {
            low++;
        }
        return new BookingId(high, low);
    }

    /** Returns whether the request id is a booking id that the key may have created before sales left a record. */
    boolean isFormerIdUsed(byte[] array, int keyedOffset, ExecutionContext context, int keyCount) {
        departures.bind(context, keyCount);
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            if (history.isIdUsedByFormerKey(
                    keyIndex,
                    Envelope.getRequestIdHigh(array, keyedOffset),
                    Envelope.getRequestIdLow(array, keyedOffset),
                    context.getCallerName())) {
                return true;
            }
        }
        return false;
    }
}
