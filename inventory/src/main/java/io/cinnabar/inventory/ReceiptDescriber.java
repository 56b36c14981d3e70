package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.deduplication.StoredResult;
import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.inventory.state.BookingHistory;
import io.cinnabar.inventory.state.DeclaredDepartures;
import io.cinnabar.inventory.state.DepartureHeader;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Varints;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DescribedReceipt;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineTerms;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Seat;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Expands the encoded receipt of a command that was just executed, with the names of the definitions that it used. */
final class ReceiptDescriber {
    private static final BookingStatus[] STATUSES = BookingStatus.values();

    private final Request request = new Request();
    private final DeclaredDepartures departures = new DeclaredDepartures();
    private final BookingHistory history = new BookingHistory(departures);
    private final ByteWriter definition = new ByteWriter();

    /** Selects a command, and returns whether its result is a receipt. */
    boolean wrap(byte[] array, int offset, ExecutionContext context) {
        request.parse(array, offset, true);
        WrappedCommandContext.applyBookingId(context, request);
        return request.getInnerHandler().hasReceipt();
    }

    Request getRequest() {
        return request;
    }

    DescribedReceipt describeReceipt(ByteReader receipt, ExecutionContext context) {
        BookingStatus status = receipt.readEnum(STATUSES);
        int version = (int) Varints.read(receipt);
        if (status != BookingStatus.HELD && status != BookingStatus.PURCHASED) {
            return new DescribedReceipt(null, status, version, 0, List.of());
        }
        long expiryTime = status == BookingStatus.HELD ? Varints.read(receipt) : 0;
        BookingReference reference = readReference(receipt);
        departures.bind(context, request.keyCount);
        List<DescribedReceipt.Line> lines = new ArrayList<>(request.lineCount);
        for (int index = 0; index < request.lineCount; index++) {
            lines.add(describeLine(request.lines[index], receipt));
        }
        return new DescribedReceipt(reference, status, version, expiryTime, lines);
    }

    /** For an ended booking, release 0.1 reported the command's reference, which may have replaced the caller's. */
    DescribedReceipt addCommandReference(DescribedReceipt receipt) {
        if (receipt.reference() != null || request.keyCount > Limits.MAX_DEPARTURES_PER_BOOKING) {
            return receipt;
        }
        List<BookingReference.Key> keys = new ArrayList<>(request.keyCount);
        for (int keyIndex = 0; keyIndex < request.keyCount; keyIndex++) {
            keys.add(new BookingReference.Key(
                    Envelope.getSegmentKey(request.array, request.offset, keyIndex),
                    Parts.toCoachMask(Envelope.getPartMask(request.array, request.offset, keyIndex))));
        }
        BookingReference reference = new BookingReference(new BookingId(request.idHigh, request.idLow), keys);
        return new DescribedReceipt(reference, receipt.status(), receipt.version(), 0, List.of());
    }

    /** Returns whether {@code receipt}, which another command may have got at any time, fits the current definitions. */
    boolean canDescribe(ByteReader receipt, ExecutionContext context) {
        departures.bind(context, request.keyCount);
        for (int index = 0; index < request.lineCount; index++) {
            DepartureHeader header = departures.getHeader(request.lines[index].line.keyIndex);
            if (!header.exists() || header.getDefinitionHash() != request.lines[index].definitionHash) {
                return false;
            }
        }
        try {
            describeReceipt(receipt, context);
            return receipt.getRemaining() == 0;
        } catch (DamagedStateException damage) {
            throw damage;
        } catch (RuntimeException mismatch) {
            return false;
        }
    }

    /**
     * Returns whether other sales account for each use of the selected command's booking id. An id is unique only per
     * departure, so {@code stored}, a keyed result, accounts only for the departures of its reference.
     *
     * @param otherSaleMask the key indexes whose departures have the record of such a sale
     */
    boolean isIdUsedOnlyByOtherSales(@Nullable StoredResult stored, int otherSaleMask, ExecutionContext context) {
        BookingReference reference = stored == null ? null : findFirstReference(stored);
        List<BookingReference.Key> receiptKeys =
                reference != null && reference.id().equals(new BookingId(request.idHigh, request.idLow))
                        ? reference.keys()
                        : List.of();
        if (receiptKeys.isEmpty() && otherSaleMask == 0) {
            return false;
        }
        departures.bind(context, request.keyCount);
        for (int keyIndex = 0; keyIndex < request.keyCount; keyIndex++) {
            long segmentKey = Envelope.getSegmentKey(request.array, request.offset, keyIndex);
            if ((otherSaleMask & (1 << keyIndex)) == 0
                    && receiptKeys.stream().noneMatch(key -> key.segmentKey() == segmentKey)
                    && history.isIdUsed(keyIndex, request.idHigh, request.idLow)) {
                return false;
            }
        }
        return true;
    }

    private static @Nullable BookingReference findFirstReference(StoredResult stored) {
        ByteReader result = new ByteReader(stored.result());
        try {
            return result.readString().isEmpty() && result.readBoolean()
                    ? DescribedReceipt.readFirstReference(result)
                    : null;
        } catch (RuntimeException otherShape) {
            return null;
        }
    }

    private BookingReference readReference(ByteReader receipt) {
        List<BookingReference.Key> keys = new ArrayList<>(request.keyCount);
        for (int keyIndex = 0; keyIndex < request.keyCount; keyIndex++) {
            int coachMask = (int) Varints.read(receipt);
            if (coachMask != 0) {
                keys.add(new BookingReference.Key(
                        Envelope.getSegmentKey(request.array, request.offset, keyIndex), coachMask));
            }
        }
        return new BookingReference(new BookingId(request.idHigh, request.idLow), keys);
    }

    private DescribedReceipt.Line describeLine(Request.RequestedLine requested, ByteReader receipt) {
        Line line = requested.line;
        int lineNumber = receipt.readUnsignedByte();
        int seatCount = line.isWholeCompartment() ? receipt.readUnsignedByte() : line.seatCount;
        List<Seat> seats = new ArrayList<>(seatCount);
        for (int index = 0; index < seatCount; index++) {
            char seat = requested.isBestAvailable ? (char) receipt.readUnsignedShort() : line.seats[index];
            seats.add(new Seat(Line.getCoachIndex(seat), Line.getSeatIndex(seat)));
        }
        definition.truncate(0);
        departures.getHeader(line.keyIndex).writeDefinition(definition);
        return DefinitionCodec.describeLine(
                        new ByteReader(definition.getArray(), 0, definition.getLength()),
                        lineNumber,
                        line.fromStop,
                        line.toStop,
                        seats)
                .withTerms(requested.options == null ? LineTerms.NONE : requested.options.toTerms(line.countTickets()));
    }
}
