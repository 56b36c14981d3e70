package io.cinnabar.inventory;

import io.cinnabar.inventory.state.DepartureHeader;
import io.cinnabar.inventory.state.StoredDeparture;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import org.jspecify.annotations.Nullable;

/** Computes a departure's entity tag, and evaluates preconditions. Logs contain tags, so a change needs a format version. */
final class DepartureTags {
    private DepartureTags() {}

    /** Covers all that an operator's commands set on an existing departure, and no booking. */
    @SuppressWarnings("EnumOrdinal") // The ordinal is the encoding.
    static long computeTag(StoredDeparture departure) {
        DepartureHeader header = departure.getHeader();
        long tag =
                Hashes.hashId(header.getDefinitionHash(), header.decodeState().delayMinutes());
        tag = Hashes.hashId(tag, 2L * header.getStatus().ordinal() + (header.isSalesOpen() ? 1 : 0));
        for (int column = 0; column < header.getColumnCount(); column++) {
            tag = Hashes.hashId(tag, departure.getSeats().getBlockedSeats(column));
        }
        for (Quota quota : departure.getQuotas().listQuotas()) {
            ByteWriter encoded = new ByteWriter();
            quota.write(encoded);
            for (byte value : encoded.finish()) {
                tag = Hashes.hashId(tag, value);
            }
        }
        Cancellation cancellation = header.decodeState().cancellation();
        for (int stopIndex : cancellation.stopIndexes()) {
            tag = Hashes.hashId(tag, stopIndex);
        }
        return cancellation.isWhole() ? Hashes.hashId(tag, -1) : tag;
    }

    /** A missing departure precedes the precondition, unless the command can create it (RFC 9110, section 13.2.1). */
    static @Nullable Cause evaluatePrecondition(Precondition precondition, Opcode opcode, StoredDeparture departure) {
        DepartureHeader header = departure.getHeader();
        if (!header.exists() && opcode != Opcode.LOAD_DEPARTURE) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        if (!precondition.acceptsTag(header.exists() ? computeTag(departure) : null)) {
            return Cause.PRECONDITION_FAILED;
        }
        Boolean expected = precondition.salesOpen();
        return expected != null && expected != (!header.exists() || header.isSalesOpen())
                ? Cause.SALES_OPEN_MISMATCH
                : null;
    }
}
