package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.inventory.state.StoredImportFence;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.ImportFence;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The handlers of an import's commands. */
final class ImportHandlers {
    private ImportHandlers() {}

    static final class Import extends CommandHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.importSource = DepartureState.readImportSource(reader);
            request.expectedState = reader.readBoolean() ? DepartureState.read(reader) : null;
            request.readTail(reader.getRemaining());
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            validator.validateDefinition();
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.operate.importDeparture(result);
        }
    }

    static final class Withdraw extends DepartureHandlers.WholeDepartureHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.expectedState = DepartureState.read(reader);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.operate.withdrawDeparture(result);
        }
    }

    static final class Replace extends CommandHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            readConditions(request, reader);
            request.newStopIndexes = new int[request.readByte("stop count", 2, Limits.MAX_STOPS)];
            Arrays.setAll(request.newStopIndexes, _ -> reader.readUnsignedByte() - 1);
            request.readTail(reader.getRemaining());
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            validator.validateDefinition();
            int stopCount = request.decodeDefinition().stops().size();
            for (int index : request.newStopIndexes) {
                Request.checkRange("new stop index", index, -1, stopCount - 1);
            }
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.operate.replaceDeparture(result);
        }
    }

    static final class Suspend extends DepartureHandlers.WholeDepartureHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            readConditions(request, reader);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.operate.suspendDeparture(result);
        }
    }

    /** A command whose last key is the import fence's. */
    private abstract static class FencedHandler extends CommandHandler {
        abstract @Nullable Cause executeFenced(Operations operations, ExecutionContext context, ByteWriter result);

        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireFenceKey(request.keyCount);
            validator.requireParts(request.keyCount, Envelope.ALL_PARTS);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            Request request = operations.workspace.request;
            Segment fenceSegment = context.getSegment(request.keyCount);
            ImportFence fence = StoredImportFence.read(fenceSegment);
            if (fence.importId() != request.importId && !fence.equals(request.expectedFence)) {
                return Cause.CONCURRENT_IMPORT;
            }
            // An importer that reads no records would create a second departure for a train that it does not recognize.
            if (request.importRecord == null && StoredImportFence.hasFeedRecords(fenceSegment)) {
                return Cause.CONCURRENT_IMPORT;
            }
            Cause cause = executeFenced(operations, context, result);
            if (cause == null) {
                operations.operate.storeImportRecord();
                StoredImportFence.write(fenceSegment, new ImportFence(request.importId, fence.commandCount() + 1));
            }
            return cause;
        }

        static void readFence(Request request, ByteReader reader, int departureCount) {
            request.keyCount =
                    Request.checkRange("keyCount", request.keyCount, departureCount + 1, departureCount + 1) - 1;
            request.importId = reader.readLong();
            request.expectedFence = ImportFence.read(reader);
            if (request.importId == 0) {
                throw new MalformedMessageException("importId=0 is invalid in a fenced command");
            }
        }

        static void readRecord(Request request, ByteReader reader, int minBytes, int maxBytes) {
            request.importRecord = reader.readSizedBytes();
            Request.checkRange("record length", request.importRecord.length, minBytes, maxBytes);
        }
    }

    static final class FencedImport extends FencedHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            boolean hasRecord = request.opcode == Opcode.RECORDED_IMPORT;
            readFence(request, reader, 1);
            request.opcode = Opcode.read(reader);
            if (!request.opcode.canBeFenced()) {
                throw new MalformedMessageException(
                        "opcode=%s is invalid in a fenced command".formatted(request.opcode));
            }
            if (hasRecord) {
                readRecord(request, reader, 0, Limits.MAX_DEPARTURE_RECORD_BYTES);
                request.keepsStatus = reader.readBoolean();
            }
            request.getInnerHandler().parse(request, reader);
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            super.validate(request, validator);
            request.getInnerHandler().validate(request, validator);
        }

        @Override
        @Nullable
        Cause executeFenced(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.workspace.request.getInnerHandler().execute(operations, context, result);
        }
    }

    static final class SetFeedRecords extends FencedHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            readFence(request, reader, 0);
            readRecord(request, reader, 1, Limits.MAX_FEED_RECORDS_BYTES);
        }

        @Override
        @Nullable
        Cause executeFenced(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.operate.setFeedRecords(result);
        }
    }

    private static void readConditions(Request request, ByteReader reader) {
        request.importSource = DepartureState.readImportSource(reader);
        request.expectedState = DepartureState.read(reader);
        request.flag = reader.readBoolean();
    }
}
