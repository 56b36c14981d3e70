package io.cinnabar.api.connection;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Query;
import java.util.EnumSet;
import java.util.Set;

/** Which reads a retailer may send, and what they may find. The state machine restricts its commands, by their caller. */
public final class RetailReads {
    /** It lists what is allowed, so that a new read is not. */
    private static final Set<Opcode> ALLOWED_OPCODES = EnumSet.of(
            Opcode.GET_BOOKING,
            Opcode.GET_AVAILABILITY,
            Opcode.GET_SEAT_MAP,
            Opcode.GET_DEPARTURE,
            Opcode.GET_TAGGED_DEPARTURE,
            Opcode.GET_STORED_DEFINITION,
            Opcode.GET_TIMETABLE_REVISIONS,
            Opcode.LIST_DEFINITIONS,
            Opcode.GET_TRIP_STATES,
            Opcode.GET_TIME_ZONES);

    private RetailReads() {}

    /** Returns valid reads as {@code tokenName} may execute them: for a retailer, they find only its own bookings. */
    public static byte[] restrictReads(byte[] envelopes, String tokenName) {
        if (!CallerNames.isRetailer(tokenName)) {
            return envelopes;
        }
        ByteWriter restricted = new ByteWriter(envelopes.length);
        for (int offset = 0; offset < envelopes.length; offset += Envelope.getLength(envelopes, offset)) {
            int newOffset = restricted.getLength();
            restricted.writeBytes(envelopes, offset, Envelope.getLength(envelopes, offset));
            if (getOpcode(envelopes, offset) == Opcode.GET_BOOKING) {
                Query.GetSellerBooking.convertEnvelope(restricted, newOffset, CallerNames.getTokenName(tokenName));
            }
        }
        return restricted.finish();
    }

    /** Requires a valid read of the state machine. */
    static boolean isAllowed(byte[] envelopes, int offset) {
        return ALLOWED_OPCODES.contains(getOpcode(envelopes, offset));
    }

    private static Opcode getOpcode(byte[] envelopes, int offset) {
        return Opcode.fromCode(envelopes[Envelope.getReadBodyOffset(envelopes, offset)]);
    }
}
