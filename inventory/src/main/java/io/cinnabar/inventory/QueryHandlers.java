package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.partition.RequestGroup;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.ScanPage;
import io.cinnabar.protocol.Varints;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import org.jspecify.annotations.Nullable;

/** The handlers of the queries. */
final class QueryHandlers {
    private QueryHandlers() {}

    /** A query whose result has no details. It has no fields, unless it overrides {@link #parse}. */
    abstract static class PublicQueryHandler extends OperationHandler {
        @Override
        void parse(Request request, ByteReader reader) {}

        @Override
        boolean readsDetails(Request request) {
            return false;
        }
    }

    static final class GetBooking extends OperationHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readBookingId();
            if (request.opcode == Opcode.GET_SELLER_BOOKING) {
                request.seller = reader.readBytes(request.readByte("seller length", 1, Limits.MAX_NAME_BYTES));
                if (CallerNames.isRetailer(request.seller)) {
                    throw new MalformedMessageException("the seller is not the name of a token");
                }
            }
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            validator.validateBooking();
        }

        @Override
        void prefetch(RequestPrefetcher prefetcher, RequestGroup group, int index) {
            prefetcher.addLookups(group, index, /* freesSeats= */ false);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.queries.readBooking(result);
        }

        @Override
        boolean readsDetails(Request request) {
            return true;
        }
    }

    static final class GetAvailability extends PublicQueryHandler {
        /** Each range is three bytes: key index, fromStop and toStop. */
        @Override
        void parse(Request request, ByteReader reader) {
            request.elementCount = request.readByte("rangeCount", 1, Limits.MAX_AVAILABILITY_RANGES);
            request.readTail(3 * request.elementCount);
            for (int index = 0; index < request.tailLength; index += 3) {
                Request.checkRange("keyIndex", request.getTailByte(index), 0, request.keyCount - 1);
                Request.checkStops(request.getTailByte(index + 1), request.getTailByte(index + 2));
            }
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInEveryKey(RequestValidator.ALL_COACH_PARTS);
        }

        @Override
        void prefetch(RequestPrefetcher prefetcher, RequestGroup group, int index) {
            prefetcher.addCounts(group, index);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.queries.readAvailability(result);
        }
    }

    static final class GetSeatMap extends PublicQueryHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readTail(2);
            Request.checkStops(request.getTailByte(0), request.getTailByte(1));
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInOnlyKey(RequestValidator.ALL_COACH_PARTS);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.queries.readSeatMap(result);
        }
    }

    static final class GetManifest extends OperationHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.maxBookingCount =
                    Varints.readInRange(reader, "maxBookingCount", 1, Limits.MAX_MANIFEST_PAGE_BOOKINGS);
            request.flag = reader.readBoolean();
            request.hasCursor = reader.readBoolean();
            if (request.hasCursor) {
                request.readBookingId();
            }
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInOnlyKey(Parts.BOOKING_PARTS_MASK);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.queries.readManifest(result);
        }

        @Override
        boolean readsDetails(Request request) {
            return request.flag;
        }
    }

    static final class ListDepartures extends PublicQueryHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.filter = DepartureFilter.read(reader);
            if (request.opcode.isSnapshotScan()) {
                Request.checkRange("pageIndex", reader.readInt(), ScanPage.END_INDEX, Integer.MAX_VALUE);
            }
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInOnlyKey(Parts.BOOKING_PARTS_MASK);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.queries.readSummary(result);
        }
    }

    static final class ScanBookings extends PublicQueryHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            Request.checkRange("pageIndex", reader.readInt(), ScanPage.END_INDEX, Integer.MAX_VALUE);
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInOnlyKey(Parts.BOOKING_PARTS_MASK);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.queries.readAllBookings(result);
        }
    }

    static final class GetDeparture extends PublicQueryHandler {
        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInOnlyKey(Parts.HEADER_MASK);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.queries.readDeparture(result);
        }
    }

    static final class GetStoredDefinition extends PublicQueryHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.definitionHash = reader.readInt();
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInOnlyKey(Parts.HEADER_MASK);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.queries.readStoredDefinition(result);
        }
    }

    static final class GetTaggedDeparture extends PublicQueryHandler {
        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInOnlyKey(Envelope.ALL_PARTS);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.queries.readTaggedDeparture(result);
        }
    }

    static final class GetSummaries extends PublicQueryHandler {
        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInEveryKey(Parts.BOOKING_PARTS_MASK);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.queries.readSummaries(result);
        }
    }

    static final class GetImportRecord extends PublicQueryHandler {
        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInOnlyKey(Parts.HEADER_MASK);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.queries.readImportRecord(result);
        }
    }

    static final class GetImportFence extends PublicQueryHandler {
        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInOnlyKey(Parts.HEADER_MASK);
            validator.requireFenceKey(0);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.queries.readImportFence(result);
        }
    }
}
