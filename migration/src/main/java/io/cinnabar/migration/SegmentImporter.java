package io.cinnabar.migration;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.deduplication.ResultStore;
import io.cinnabar.engine.deduplication.StoredResult;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.State;
import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.inventory.state.StoredDeparture;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureState.Status;
import io.cinnabar.protocol.inventory.Parts;
import java.util.stream.IntStream;

/**
 * Adds the departures and stored results of {@link OldSegment}s to a state. A share's details get their address as id.
 *
 * <pre>
 * header  u8 version, u8 sales switch, u8 stop count, u8 coach count, i32 definition hash, i64 close time,
 *         i64 retire time, u8 class count, 2 bytes per coach, 1 byte per stop, the definition
 * result  u48 deadline, i32 fingerprint, the result
 * share   u64 state, i32 version, per other departure: i64 key, i32 coach mask;
 *         per line: u8 number, u8 fromStop, u8 toStop, u8 seat count, u16 seats
 * state   from bit 0: 3 bits of other departures, 1 for held; then 17 of retention seconds and 42 of expiry time if
 *         held, or else 18 of details length and 31 of details offset
 * coach   a bit per seat for blocked; then sold and held seats, which follow from the shares
 * </pre>
 */
final class SegmentImporter {
    private static final int HEADER_VERSION = 1;
    private static final long OTHER_KEY_COUNT_MASK = 7;
    private static final long HELD_FLAG = 8;
    private static final int FIELDS_SHIFT = 4;
    private static final int RETENTION_BITS = 17;
    private static final int DETAILS_LENGTH_BITS = 18;

    private final State state;
    private final long logTime;
    private final ResultStore results = new ResultStore();
    private final StoredDeparture departure = new StoredDeparture();
    private final BookingDraft share = new BookingDraft();
    private final Line line = new Line();

    SegmentImporter(State state, long logTime) {
        this.state = state;
        this.logTime = logTime;
    }

    void importSegment(OldSegment segment) {
        for (int part = Envelope.FIRST_RESULT_PART; part < Envelope.FIRST_APPLICATION_PART; part++) {
            segment.forEachRecord(part, record -> importResult(segment.getKey(), record));
        }
        if (segment.getPartLength(Envelope.HEADER_PART) > 0) {
            importDeparture(segment);
        } else if (IntStream.range(Envelope.FIRST_APPLICATION_PART, Long.SIZE)
                .anyMatch(part -> segment.getPartLength(part) > 0)) {
            throw new MalformedMessageException("segmentKey=%x has data, but no departure".formatted(segment.getKey()));
        }
    }

    private void importResult(long key, ByteReader record) {
        long idHigh = record.readLong();
        long idLow = record.readLong();
        long deadline = Integer.toUnsignedLong(record.readInt()) | (long) record.readUnsignedShort() << Integer.SIZE;
        if (deadline >= logTime) {
            int fingerprint = record.readInt();
            byte[] result = record.readBytes(record.getRemaining());
            results.insert(
                    state.getSharedSegment(Partition.getNumber(key)),
                    new StoredResult(key, idHigh, idLow, fingerprint, deadline, /* isLongLived= */ false, result),
                    logTime);
        }
    }

    private void importDeparture(OldSegment segment) {
        ByteReader header = segment.readPart(Envelope.HEADER_PART);
        int version = header.readUnsignedByte();
        if (version != HEADER_VERSION) {
            throw new MalformedMessageException(
                    "segmentKey=%x has a header of version=%d".formatted(segment.getKey(), version));
        }
        Status status = header.readBoolean() ? Status.OPEN : Status.CLOSED;
        int stopCount = header.readUnsignedByte();
        int coachCount = header.readUnsignedByte();
        int definitionHash = header.readInt();
        header.skip(Long.BYTES);
        if (logTime >= header.readLong()) {
            return;
        }
        header.skip(1 + 2 * coachCount + stopCount);
        DepartureDefinition definition = DefinitionCodec.decode(header);
        departure.bind(state.getSegment(segment.getKey()), logTime, FormatVersion.V2);
        departure.writeDefinition(definition, new DepartureState(status, definitionHash));
        for (int coachIndex = 0; coachIndex < coachCount; coachIndex++) {
            importBlockedSeats(coachIndex, segment.readPart(Parts.FIRST_COACH_PART + coachIndex));
        }
        for (int part = Parts.FIRST_BOOKING_PART; part < Parts.FIRST_COACH_PART; part++) {
            long detailsAddress = segment.getDetailsAddress(part);
            segment.forEachRecord(part, record -> importShare(segment.getKey(), detailsAddress, record));
        }
    }

    private void importBlockedSeats(int coachIndex, ByteReader coach) {
        for (int first = 0; first < departure.getHeader().getSeatCount(coachIndex); first += Byte.SIZE) {
            for (int bits = coach.readUnsignedByte(); bits != 0; bits &= bits - 1) {
                int seatIndex = first + Integer.numberOfTrailingZeros(bits);
                departure.getSeats().setBlocked(Line.packSeat(coachIndex, seatIndex), true);
            }
        }
    }

    private void importShare(long key, long detailsAddress, ByteReader record) {
        share.reset(record.readLong(), record.readLong());
        long shareState = record.readLong();
        share.setVersion(record.readInt());
        long fields = shareState >>> FIELDS_SHIFT;
        if ((shareState & HELD_FLAG) != 0) {
            share.setHeld(fields >>> RETENTION_BITS, 1000 * getLowBits(fields, RETENTION_BITS));
        } else if (getLowBits(fields, DETAILS_LENGTH_BITS) > 0) {
            // A details record starts with its length.
            long address = detailsAddress + (fields >>> DETAILS_LENGTH_BITS) + Integer.BYTES;
            share.setDetails(address, getLowBits(fields, DETAILS_LENGTH_BITS));
        }
        int otherKeyBytes = (int) (shareState & OTHER_KEY_COUNT_MASK) * (Long.BYTES + Integer.BYTES);
        ByteReader otherKeys = new ByteReader(record.getArray(), record.skip(otherKeyBytes), otherKeyBytes);
        while (record.getRemaining() > 0) {
            readLine(record);
        }
        share.addReferenceKey(key, share.getCoachMask(0));
        while (otherKeys.getRemaining() > 0) {
            share.addReferenceKey(otherKeys.readLong(), otherKeys.readInt());
        }
        departure.importShare(share);
    }

    private void readLine(ByteReader record) {
        int lineNumber = record.readUnsignedByte();
        line.fromStop = record.readUnsignedByte();
        line.toStop = record.readUnsignedByte();
        line.seatCount = record.readUnsignedByte();
        for (int index = 0; index < line.seatCount; index++) {
            line.seats[index] = (char) record.readUnsignedShort();
        }
        share.setLine(lineNumber, line);
    }

    private static int getLowBits(long word, int bitCount) {
        return (int) word & ((1 << bitCount) - 1);
    }
}
