package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.partition.RequestGroup;
import io.cinnabar.inventory.state.Rules;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import org.jspecify.annotations.Nullable;

/** The handlers of the commands on one booking. */
final class BookingHandlers {
    private BookingHandlers() {}

    abstract static class BookingHandler extends CommandHandler {
        @Override
        void validate(Request request, RequestValidator validator) {
            validator.validateBooking();
        }

        @Override
        KeyRetention selectRetention(Request request, boolean isAccepted) {
            return isAccepted ? KeyRetention.GUARDED : KeyRetention.REJECTED;
        }

        @Override
        boolean hasReceipt() {
            return true;
        }

        static @Nullable Cause writeReceiptUnlessRejected(
                @Nullable Cause cause, Operations operations, ByteWriter result) {
            if (cause == null) {
                operations.encoder.writeReceipt(result);
            }
            return cause;
        }
    }

    private abstract static class SaleHandler extends BookingHandler {
        @Override
        void prefetch(RequestPrefetcher prefetcher, RequestGroup group, int index) {
            prefetcher.addSales(group, index);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return writeReceiptUnlessRejected(operations.sell.createBooking(), operations, result);
        }

        @Override
        @Nullable
        Cause findRepeatRejection(Operations operations, ExecutionContext context) {
            return operations.sell.checkIdUnused();
        }
    }

    static final class Hold extends SaleHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readBookingId();
            request.readLines();
            request.readHoldMillis();
            request.readTail(0);
        }
    }

    static final class Buy extends SaleHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readBookingId();
            request.readLines();
            request.readDetails();
        }
    }

    static final class Purchase extends BookingHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readBookingUpdate();
            request.readDetails();
        }

        @Override
        void prefetch(RequestPrefetcher prefetcher, RequestGroup group, int index) {
            prefetcher.addLookups(group, index, /* freesSeats= */ false);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return writeReceiptUnlessRejected(operations.sell.purchaseHold(), operations, result);
        }

        @Override
        @Nullable
        Cause findRepeatRejection(Operations operations, ExecutionContext context) {
            return operations.workspace.readBookingForUpdate(BookingStatus.HELD);
        }
    }

    static final class Extend extends BookingHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readBookingUpdate();
            request.readHoldMillis();
        }

        @Override
        void prefetch(RequestPrefetcher prefetcher, RequestGroup group, int index) {
            prefetcher.addLookups(group, index, /* freesSeats= */ false);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return writeReceiptUnlessRejected(operations.sell.extendHold(), operations, result);
        }

        @Override
        @Nullable
        Cause findRepeatRejection(Operations operations, ExecutionContext context) {
            return operations.workspace.readBookingForUpdate(BookingStatus.HELD);
        }

        @Override
        KeyRetention selectRetention(Request request, boolean isAccepted) {
            return KeyRetention.selectForUpdate(request, isAccepted, KeyRetention.REPEATABLE);
        }
    }

    static final class Release extends BookingHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readBookingUpdate();
        }

        @Override
        void prefetch(RequestPrefetcher prefetcher, RequestGroup group, int index) {
            prefetcher.addLookups(group, index, /* freesSeats= */ true);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return writeReceiptUnlessRejected(operations.sell.releaseHold(), operations, result);
        }

        @Override
        @Nullable
        Cause findRepeatRejection(Operations operations, ExecutionContext context) {
            return operations.workspace.readBookingForUpdate(BookingStatus.HELD);
        }
    }

    static final class Cancel extends BookingHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readBookingUpdate();
            request.readLineMask();
        }

        @Override
        void prefetch(RequestPrefetcher prefetcher, RequestGroup group, int index) {
            prefetcher.addLookups(group, index, /* freesSeats= */ true);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return writeReceiptUnlessRejected(operations.afterSale.cancelLines(), operations, result);
        }

        @Override
        @Nullable
        Cause findRepeatRejection(Operations operations, ExecutionContext context) {
            return operations.workspace.readBookingForUpdate(BookingStatus.PURCHASED);
        }

        @Override
        KeyRetention selectRetention(Request request, boolean isAccepted) {
            return KeyRetention.selectForUpdate(
                    request, isAccepted, request.lineMask == 0 ? KeyRetention.GUARDED : KeyRetention.DESTRUCTIVE);
        }
    }

    static class Exchange extends BookingHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readLineChange(1, Limits.MAX_LINES_PER_BOOKING);
            request.readOptionalDetails();
        }

        @Override
        void prefetch(RequestPrefetcher prefetcher, RequestGroup group, int index) {
            prefetcher.addLookups(group, index, /* freesSeats= */ true);
            prefetcher.addSales(group, index);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return writeReceiptUnlessRejected(operations.afterSale.exchangeLines(), operations, result);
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

    static final class EraseDetails extends BookingHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readBookingUpdate();
        }

        @Override
        void prefetch(RequestPrefetcher prefetcher, RequestGroup group, int index) {
            prefetcher.addLookups(group, index, /* freesSeats= */ false);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return writeReceiptUnlessRejected(operations.afterSale.eraseDetails(), operations, result);
        }

        /** The used id of an erasure may be on a departure that only the current reference names. */
        @Override
        @Nullable
        Cause findRepeatRejection(Operations operations, ExecutionContext context) {
            return Rules.forEntry(context).recordsUnguardedRequests()
                            && operations.workspace.readBookingForUpdate(BookingStatus.PURCHASED)
                                    == Cause.STALE_REFERENCE
                    ? Cause.STALE_REFERENCE
                    : null;
        }

        @Override
        KeyRetention selectRetention(Request request, boolean isAccepted) {
            return KeyRetention.selectForUpdate(request, isAccepted, KeyRetention.DESTRUCTIVE);
        }
    }
}
