package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.BookingId;
import org.jspecify.annotations.Nullable;

/**
 * The context of a wrapped command. It hides the home segment, which precedes that command's keys.
 *
 * @param bookingId replaces the id of a hold or a buy unless it is null; see {@link DerivedBookingIds}
 */
record WrappedCommandContext(
        ExecutionContext outer, @Nullable BookingId bookingId) implements ExecutionContext {
    /** Follows the parsing of {@code request}, which will execute in {@code context}. */
    static void applyBookingId(ExecutionContext context, Request request) {
        if (context instanceof WrappedCommandContext wrapped && wrapped.bookingId != null) {
            request.idHigh = wrapped.bookingId.high();
            request.idLow = wrapped.bookingId.low();
        }
    }

    @Override
    public long getLogTime() {
        return outer.getLogTime();
    }

    @Override
    public int getFormatVersion() {
        return outer.getFormatVersion();
    }

    @Override
    public Segment getSegment(int keyIndex) {
        return outer.getSegment(keyIndex + 1);
    }

    @Override
    public Segment getSharedSegment() {
        return outer.getSharedSegment();
    }

    @Override
    public Segment getSharedSegment(int keyIndex) {
        return outer.getSharedSegment(keyIndex + 1);
    }

    @Override
    public long storeDetails(int offset, int length) {
        return outer.storeDetails(offset, length);
    }

    @Override
    public void releaseDetails(long id, int garbageBytes, boolean isLastReference) {
        outer.releaseDetails(id, garbageBytes, isLastReference);
    }

    @Override
    public void readDetails(long id, int length, ByteWriter result) {
        outer.readDetails(id, length, result);
    }

    @Override
    public byte[] getCallerName() {
        return outer.getCallerName();
    }

    @Override
    public void emitEvent(ByteWriter event) {
        outer.emitEvent(event);
    }

    @Override
    public void emitAttachment(long key, ByteWriter content) {
        outer.emitAttachment(key, content);
    }
}
