package io.cinnabar.inventory;

import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.DepartureHeader;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Varints;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Rejection.Cause;

/** Encodes the results that describe the booking draft, as {@link Receipt}, {@link Rejection} and {@link Booking}. */
final class ResultEncoder {
    private final Workspace workspace;
    private final Request request;
    private final BookingDraft booking;

    ResultEncoder(Workspace workspace) {
        this.workspace = workspace;
        request = workspace.request;
        booking = workspace.booking;
    }

    void writeRejection(ByteWriter result, Cause cause) {
        result.writeBoolean(false).writeEnum(cause.getBaseCause()).writeByte(workspace.rejectedLineIndex);
        if (cause.hasCurrentBooking()) {
            booking.writeReference(result);
            Varints.write(result, booking.getVersion());
        }
        if (cause != cause.getBaseCause()) {
            result.writeEnum(cause);
        }
        if (cause == Cause.BOOKINGS_NOT_CONFIRMED) {
            Varints.write(result, workspace.rejectedBookingCount);
        }
    }

    void writeReceipt(ByteWriter result) {
        result.writeBoolean(true);
        if (booking.getLineMask() == 0) {
            result.writeEnum(booking.isHeld() ? BookingStatus.RELEASED : BookingStatus.CANCELLED);
            Varints.write(result, booking.getVersion());
            return;
        }
        writeStatus(result);
        for (int keyIndex = 0; keyIndex < request.keyCount; keyIndex++) {
            Varints.write(result, Integer.toUnsignedLong(booking.getCoachMask(keyIndex)));
        }
        for (int index = 0; index < request.lineCount; index++) {
            Request.RequestedLine requested = request.lines[index];
            result.writeByte(requested.lineNumber);
            if (requested.line.isWholeCompartment()) {
                result.writeByte(requested.line.seatCount);
            }
            if (requested.isBestAvailable) {
                writeSeats(result, requested.line);
            }
        }
    }

    void writeBooking(ByteWriter result, boolean includeDetails) {
        booking.writeReference(result);
        writeStatus(result);
        result.writeByte(Integer.bitCount(booking.getShareMask()));
        for (int remaining = booking.getShareMask(); remaining != 0; remaining &= remaining - 1) {
            writeShare(result, Integer.numberOfTrailingZeros(remaining));
        }
        if (includeDetails) {
            workspace.reader.readDetails(result);
        } else {
            result.writeInt(0);
        }
    }

    /** Writes the sale, the masks of the disrupted lines and of those with terms, and the terms. Returns whether it has any. */
    boolean writeBookingTrailer(ByteWriter result) {
        booking.writeSale(result);
        long disruptedLineMask = 0;
        long termsMask = 0;
        for (int remaining = booking.getLineMask(); remaining != 0; remaining &= remaining - 1) {
            Line line = booking.getFirstLine(remaining);
            termsMask |= line.terms == 0 ? 0 : 1L << Integer.numberOfTrailingZeros(remaining);
            if (workspace.departures.getHeader(line.keyIndex).checkCancellation(line.fromStop, line.toStop) != null) {
                disruptedLineMask |= 1L << Integer.numberOfTrailingZeros(remaining);
            }
        }
        Varints.write(result, termsMask << Integer.SIZE | disruptedLineMask);
        for (int remaining = (int) termsMask; remaining != 0; remaining &= remaining - 1) {
            Line line = booking.getFirstLine(remaining);
            workspace.departures.get(line.keyIndex).describeTerms(line).write(result);
        }
        return booking.hasSale() || termsMask != 0 || disruptedLineMask != 0;
    }

    /**
     * Writes u16 {@code bookingIndex}, u8 line number and u8 count for each line that has a {@link Line#getBoughtSeatCount}.
     * These follow all trailers, because release 0.3.0 ignores only the end of a result.
     */
    void writeBoughtSeatCounts(ByteWriter result, int bookingIndex) {
        for (int remaining = booking.getLineMask(); remaining != 0; remaining &= remaining - 1) {
            int count = booking.getFirstLine(remaining).getBoughtSeatCount();
            if (count != 0) {
                result.writeShort(bookingIndex)
                        .writeByte(Integer.numberOfTrailingZeros(remaining))
                        .writeByte(count);
            }
        }
    }

    private void writeStatus(ByteWriter result) {
        result.writeEnum(booking.isHeld() ? BookingStatus.HELD : BookingStatus.PURCHASED);
        Varints.write(result, booking.getVersion());
        if (booking.isHeld()) {
            Varints.write(result, booking.getExpiryTime());
        }
    }

    private void writeShare(ByteWriter result, int keyIndex) {
        DepartureHeader header = workspace.departures.getHeader(keyIndex);
        int lineMask = booking.getLineMask(keyIndex);
        header.writeId(result);
        result.writeInt(header.getDefinitionHash()).writeByte(Integer.bitCount(lineMask));
        for (int remaining = lineMask; remaining != 0; remaining &= remaining - 1) {
            Line line = booking.getFirstLine(remaining);
            result.writeByte(Integer.numberOfTrailingZeros(remaining))
                    .writeByte(line.fromStop)
                    .writeByte(line.toStop)
                    .writeByte(line.seatCount);
            writeSeats(result, line);
        }
    }

    private static void writeSeats(ByteWriter result, Line line) {
        for (int index = 0; index < line.seatCount; index++) {
            result.writeShort(line.seats[index]);
        }
    }
}
