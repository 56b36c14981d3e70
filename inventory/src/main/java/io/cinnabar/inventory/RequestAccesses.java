package io.cinnabar.inventory;

import io.cinnabar.engine.AccessHints;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Parts;

/** Predicts the memory that a valid request accesses in a departure, from its opcode and booking id alone. */
final class RequestAccesses {
    /** The fields that a sale reads, for 12 coaches and 32 stops. */
    private static final int HEADER_BYTES = 81;

    /** A typical coach's matrix, and the holds of a busy one. */
    private static final int COACH_BYTES = 640;

    private static final int ID_OFFSET = 1;
    private static final int ID_END = ID_OFFSET + 2 * Long.BYTES;
    private static final long COACH_PARTS_MASK = Parts.toPartMask(Parts.ALL_COACHES);
    private static final Opcode[] OPCODES = Opcode.values();

    private RequestAccesses() {}

    static void listAccesses(byte[] array, int offset, boolean isCommand, AccessHints hints) {
        int bodyOffset =
                isCommand ? Envelope.getCommandBodyOffset(array, offset) : Envelope.getReadBodyOffset(array, offset);
        hints.addParts(Parts.HEADER_MASK, HEADER_BYTES);
        hints.addParts(COACH_PARTS_MASK, COACH_BYTES);
        switch (OPCODES[array[bodyOffset]]) {
            case HOLD, EXTEND, RELEASE -> addBooking(array, bodyOffset, hints);
            case CANCEL, EXCHANGE, ERASE_DETAILS, GET_BOOKING ->
                hints.addDetails(addBooking(array, bodyOffset, hints), 0);
            case BUY, PURCHASE ->
                hints.addDetails(
                        addBooking(array, bodyOffset, hints),
                        offset + Envelope.getLength(array, offset) - bodyOffset - ID_END);
            default -> {} // The other requests name no booking.
        }
    }

    /** Returns the booking's part. */
    private static int addBooking(byte[] array, int bodyOffset, AccessHints hints) {
        long idHigh = Bytes.getLong(array, bodyOffset + ID_OFFSET);
        long idLow = Bytes.getLong(array, bodyOffset + ID_OFFSET + Long.BYTES);
        int part = Parts.getBookingPart(idHigh, idLow);
        hints.addRecord(part, idHigh, idLow);
        return part;
    }
}
