package io.cinnabar.inventory;

import io.cinnabar.inventory.state.Line;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.ImportFence;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Parts;

/** The checks that handlers apply to a parsed request: above all, that it declares what it may touch. */
final class RequestValidator {
    static final long ALL_COACH_PARTS = Parts.toPartMask(Parts.ALL_COACHES);

    private final Request request;

    RequestValidator(Request request) {
        this.request = request;
    }

    /** The coaches of a stored booking depend on the state, so execution checks those. */
    void validateBooking() {
        requireInEveryKey(1L << Parts.getBookingPart(request.idHigh, request.idLow));
        Request.checkRange(
                "departure count", Integer.bitCount(request.getLineKeyMask()), 0, Limits.MAX_DEPARTURES_PER_BOOKING);
        for (int index = 0; index < request.lineCount; index++) {
            Line line = request.lines[index].line;
            Request.checkRange(
                    "seat count on one departure",
                    request.countSeats(line.keyIndex),
                    1,
                    Limits.MAX_BOOKED_SEATS_PER_DEPARTURE);
            if (request.lines[index].isBestAvailable) {
                requireParts(line.keyIndex, ALL_COACH_PARTS);
            } else {
                requireParts(line.keyIndex, Parts.toPartMask(line.getCoachMask()));
                requireDistinctSeats(line);
            }
        }
    }

    private static void requireDistinctSeats(Line line) {
        for (int index = 1; index < line.seatCount; index++) {
            for (int earlierIndex = 0; earlierIndex < index; earlierIndex++) {
                if (line.seats[earlierIndex] == line.seats[index]) {
                    throw new MalformedMessageException(
                            "a line names seat=%d twice".formatted((int) line.seats[index]));
                }
            }
        }
    }

    /** A canonical encoding lets execution compare definitions by their bytes, and encode them again. */
    void validateDefinition() {
        requireInOnlyKey(Envelope.ALL_PARTS);
        DepartureDefinition definition = request.decodeDefinition();
        if (!request.hasTail(DefinitionCodec.encode(definition))) {
            throw new MalformedMessageException(
                    "the definition of departure=%s is not in canonical form".formatted(definition.id()));
        }
        long segmentKey = Envelope.getSegmentKey(request.array, request.offset, 0);
        if (segmentKey != definition.id().getSegmentKey()) {
            throw new MalformedMessageException(
                    "segmentKey=%x is not the key of departure=%s".formatted(segmentKey, definition.id()));
        }
    }

    void requireFenceKey(int keyIndex) {
        if (!isFenceKey(keyIndex)) {
            throw new MalformedMessageException("keyIndex=%d must have segmentKey=%x of the import fence"
                    .formatted(keyIndex, ImportFence.SEGMENT_KEY));
        }
    }

    private boolean isFenceKey(int keyIndex) {
        return Envelope.getSegmentKey(request.array, request.offset, keyIndex) == ImportFence.SEGMENT_KEY;
    }

    void requireInOnlyKey(long requiredMask) {
        Request.checkRange("keyCount", request.keyCount, 1, 1);
        requireInEveryKey(requiredMask);
    }

    void requireInEveryKey(long requiredMask) {
        for (int keyIndex = 0; keyIndex < request.keyCount; keyIndex++) {
            if (isFenceKey(keyIndex) && request.opcode.isCommand()) {
                throw new MalformedMessageException(
                        "segmentKey=%x is reserved for the import fence".formatted(ImportFence.SEGMENT_KEY));
            }
            long partMask = request.getPartMask(keyIndex);
            if (partMask != Envelope.ALL_PARTS && partMask >>> Parts.PART_COUNT != 0) {
                throw new MalformedMessageException(
                        "partMask=%x has a part above %d".formatted(partMask, Parts.PART_COUNT - 1));
            }
            requireParts(keyIndex, requiredMask);
        }
    }

    void requireParts(int keyIndex, long requiredMask) {
        long partMask = request.getPartMask(keyIndex);
        if ((requiredMask & ~partMask) != 0) {
            throw new MalformedMessageException("opcode=%s needs partMask=%x at keyIndex=%d, but declares %x"
                    .formatted(request.opcode, requiredMask, keyIndex, partMask));
        }
    }
}
