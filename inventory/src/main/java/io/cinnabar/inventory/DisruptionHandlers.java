package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatAssignment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The handlers of the commands with which an operator manages a disruption. */
final class DisruptionHandlers {
    private DisruptionHandlers() {}

    static final class SetCancelled extends DepartureHandlers.WholeDepartureHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.definitionHash = reader.readInt();
            request.flag = reader.readBoolean();
            request.cancellation = Cancellation.read(reader);
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.operate.setCancelled(result);
        }
    }

    static final class Reaccommodate extends BookingHandlers.Exchange {
        @Override
        void parse(Request request, ByteReader reader) {
            request.readLineChange(1, Limits.MAX_LINES_PER_BOOKING);
            request.flag = false;
        }
    }

    static final class ReseatDeparture extends CommandHandler {
        @Override
        void parse(Request request, ByteReader reader) {
            request.assignments = reader.readList(SeatAssignment::read);
            Request.checkRange("seat assignment count", request.assignments.size(), 0, Limits.MAX_SEAT_ASSIGNMENTS);
            request.readTail(reader.getRemaining());
        }

        @Override
        void validate(Request request, RequestValidator validator) {
            validator.validateDefinition();
            List<Coach> coaches = request.decodeDefinition().coaches();
            for (SeatAssignment assignment : request.assignments) {
                for (Seat seat : assignment.seats()) {
                    Request.checkRange("coachIndex", seat.coachIndex(), 0, coaches.size() - 1);
                    Request.checkRange(
                            "seatIndex",
                            seat.seatIndex(),
                            0,
                            coaches.get(seat.coachIndex()).seatLabels().size() - 1);
                }
            }
        }

        @Override
        @Nullable
        Cause execute(Operations operations, ExecutionContext context, ByteWriter result) {
            return operations.workspace.departures.getHeader(0).exists()
                    ? operations.operate.loadDeparture(result)
                    : Cause.DEPARTURE_NOT_FOUND;
        }
    }
}
