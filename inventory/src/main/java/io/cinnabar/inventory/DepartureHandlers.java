package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Varints;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The handlers of an operator's commands on one departure. */
final class DepartureHandlers {
    private DepartureHandlers() {}

    /** A command whose only key has every part of its departure. */
    abstract static class WholeDepartureHandler extends CommandHandler {
        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInOnlyKey(Envelope.ALL_PARTS);
        }
    }

    static final class Load extends CommandHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readTail(reader.getRemaining());
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            validator.validateDefinition();
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.operate.loadDeparture(result);
        }
    }

    static final class SetSalesOpen extends WholeDepartureHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.flag = reader.readBoolean();
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.operate.setSalesOpen(result);
        }
    }

    static final class SetDelay extends WholeDepartureHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.delayMinutes = Varints.readInRange(reader, "delayMinutes", 0, Limits.MAX_DELAY_MINUTES);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.operate.setDelay(result);
        }
    }

    static final class SetSeatsBlocked extends CommandHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.definitionHash = reader.readInt();
            request.flag = reader.readBoolean();
            request.elementCount = Varints.readInRange(reader, "seatCount", 1, Limits.MAX_SEATS_PER_DEPARTURE);
            request.readTail(request.elementCount * Character.BYTES);
            for (int index = 0; index < request.elementCount; index++) {
                Request.checkRange("seat", request.getTailSeat(index), 0, Request.MAX_PACKED_SEAT);
            }
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            int coachMask = 0;
            for (int index = 0; index < request.elementCount; index++) {
                coachMask |= 1 << Line.getCoachIndex(request.getTailSeat(index));
            }
            validator.requireInOnlyKey(Parts.toPartMask(coachMask));
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.operate.setSeatsBlocked(result);
        }
    }

    static final class Retire extends WholeDepartureHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.confirmedBookingCount = request.opcode == Opcode.RETIRE_WITH_BOOKINGS
                    ? Varints.readInRange(reader, "confirmedBookingCount", 0, Integer.MAX_VALUE)
                    : 0;
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.operate.retireDeparture(result);
        }
    }

    static final class Conditional extends CommandHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.precondition = Precondition.read(reader);
            request.opcode = Opcode.read(reader);
            if (!request.opcode.canBeConditional()) {
                throw new MalformedMessageException("opcode=%s takes no precondition".formatted(request.opcode));
            }
            request.getInnerHandler().parse(request, reader);
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            validator.requireInOnlyKey(Envelope.ALL_PARTS);
            request.getInnerHandler().validate(request, validator);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            Request request = operations.workspace.request;
            Cause cause = DepartureTags.evaluatePrecondition(
                    Objects.requireNonNull(request.precondition),
                    request.opcode,
                    operations.workspace.departures.get(0));
            return cause == null ? request.getInnerHandler().execute(operations, context, result) : cause;
        }
    }
}
