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
        Opcode opcode = OPCODES[array[bodyOffset]];
        switch (opcode) {
            case HOLD, BUY, PURCHASE, EXTEND, RELEASE, CANCEL, EXCHANGE, ERASE_DETAILS, GET_BOOKING ->
                listBooking(opcode, array, bodyOffset, offset + Envelope.getLength(array, offset), hints);
            default -> {} // The other requests name no booking.
        }
    }

    private static void listBooking(Opcode opcode, byte[] array, int bodyOffset, int endOffset, AccessHints hints) {
        long idHigh = Bytes.getLong(array, bodyOffset + ID_OFFSET);
        long idLow = Bytes.getLong(array, bodyOffset + ID_OFFSET + Long.BYTES);
        int part = Parts.getBookingPart(idHigh, idLow);
        if (opcode == Opcode.HOLD || opcode == Opcode.BUY) {
            hints.addInsertion(part, idHigh, idLow);
        } else {
            hints.addLookup(part, idHigh, idLow);
        }
        switch (opcode) {
            case HOLD, EXTEND, RELEASE -> {}
            case BUY, PURCHASE -> hints.addDetails(part, endOffset - bodyOffset - ID_END);
            default -> hints.addDetails(part, 0);
        }
    }
}
