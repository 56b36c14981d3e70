package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.inventory.state.DepartureHeader;
import io.cinnabar.inventory.state.StoredDeparture;
import io.cinnabar.inventory.state.StoredImportFence;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.DepartureState.Status;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.TimeZones;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The handlers of the operations from which a front end maintains its index of trips and its list of stations. */
final class SearchHandlers {
    private SearchHandlers() {}

    static final class GetRevisions extends QueryHandlers.PublicQueryHandler {
        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInEveryKey(Parts.HEADER_MASK);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            for (int keyIndex = 0; keyIndex < operations.workspace.request.keyCount; keyIndex++) {
                result.writeLong(operations.workspace.departures.get(keyIndex).getRevision());
            }
            return null;
        }
    }

    static final class ListDefinitions extends QueryHandlers.PublicQueryHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.startTime = reader.readLong();
            request.endTime = reader.readLong();
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInOnlyKey(Parts.HEADER_MASK);
        }

        /** A departure past its retire time stays until it is swept, so that the rows depend on the revision alone. */
        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            Request request = operations.workspace.request;
            StoredDeparture departure = operations.workspace.departures.get(0);
            DepartureHeader header = departure.getHeader();
            if (header.isStored()
                    && header.getStatus() != Status.RETIRED
                    && header.isScheduledWithin(request.startTime, request.endTime)) {
                result.writeLong(departure.getKey()).writeInt(header.getDefinitionHash());
            }
            return null;
        }
    }

    static final class SetTimeZones extends CommandHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readTail(reader.getRemaining());
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            Request.checkRange("keyCount", request.keyCount, 1, 1);
            validator.requireFenceKey(0);
            validator.requireParts(0, Envelope.ALL_PARTS);
            Request.checkRange("station count", decodeChanges(request).size(), 1, TimeZones.MAX_CHANGE_COUNT);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            byte[] stored = StoredImportFence.readTimeZones(context.getSegment(0));
            Map<String, String> zones = TimeZones.decode(new ByteReader(stored));
            zones.putAll(decodeChanges(operations.workspace.request));
            zones.values().removeIf(String::isEmpty);
            byte[] encoded = TimeZones.encode(zones);
            if (Arrays.equals(encoded, stored)) {
                result.writeBoolean(true).writeEnum(Change.UNCHANGED);
                return null;
            }
            if (encoded.length > TimeZones.MAX_STORED_BYTES
                    || operations.workspace.departures.get(0).isImageFullFor(encoded.length)) {
                return Cause.STORAGE_FULL;
            }
            StoredImportFence.writeTimeZones(context.getSegment(0), encoded);
            result.writeBoolean(true).writeEnum(Change.UPDATED);
            return null;
        }

        private static Map<String, String> decodeChanges(Request request) {
            return TimeZones.decode(new ByteReader(request.array, request.tailOffset, request.tailLength));
        }
    }

    static final class GetTimeZones extends QueryHandlers.PublicQueryHandler {
        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInOnlyKey(Parts.HEADER_MASK);
            validator.requireFenceKey(0);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            result.writeBoolean(true).writeBytes(StoredImportFence.readTimeZones(context.getSegment(0)));
            return null;
        }
    }
}
