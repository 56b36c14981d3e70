package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Varints;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineSeat;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import org.jspecify.annotations.Nullable;

/** The handlers of the commands that change a part of a booking. */
final class AmendmentHandlers {
    private AmendmentHandlers() {}

    static final class CancelSeats extends BookingHandlers.BookingHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readBookingUpdate();
            request.cancelledSeats = reader.readList(LineSeat::read);
            Request.checkRange("seat count", request.cancelledSeats.size(), 1, Limits.MAX_SEATS_PER_BOOKING);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return writeReceiptUnlessRejected(operations.seatCancellation.cancelSeats(), operations, result);
        }

        @Override
        @Nullable
        Cause findRepeatRejection(Operations operations, ExecutionContext context) {
            return operations.workspace.readBookingForUpdate(BookingStatus.PURCHASED);
        }

        @Override
        KeyRetention selectRetention(Request request, boolean isAccepted) {
            return KeyRetention.selectForUpdate(request, isAccepted, KeyRetention.DESTRUCTIVE);
        }
    }

    static final class Amend extends BookingHandlers.Exchange {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readLineChange(0, Limits.MAX_LINES_PER_BOOKING);
            request.keepsAllLines = reader.readBoolean();
            request.readOptionalDetails();
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return writeReceiptUnlessRejected(operations.afterSale.amendBooking(), operations, result);
        }

        @Override
        @Nullable
        Cause findRepeatRejection(Operations operations, ExecutionContext context) {
            return operations.workspace.readBookingForUpdate(null);
        }
    }

    static final class ExchangeForHold extends BookingHandlers.Exchange {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readLineChange(0, 0);
            request.holdIdHigh = reader.readLong();
            request.holdIdLow = reader.readLong();
            request.expectedHoldVersion =
                    Varints.readInRange(reader, "expectedHoldVersion", Command.ANY_VERSION, Integer.MAX_VALUE);
            request.holdKeyMask = Varints.readInRange(reader, "holdKeyMask", 1, (1 << request.keyCount) - 1);
            request.keepsAllLines = reader.readBoolean();
            request.readOptionalDetails();
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            super.validate(request, validator);
            validator.requireInEveryKey(1L << Parts.getBookingPart(request.holdIdHigh, request.holdIdLow));
            if (request.holdIdHigh == request.idHigh && request.holdIdLow == request.idLow) {
                throw new MalformedMessageException("the hold has the id of the booking");
            }
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return writeReceiptUnlessRejected(operations.holdExchange.exchangeForHold(), operations, result);
        }
    }
}
