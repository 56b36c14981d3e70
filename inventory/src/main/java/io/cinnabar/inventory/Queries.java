package io.cinnabar.inventory;

import io.cinnabar.engine.table.RecordTable;
import io.cinnabar.inventory.state.BookingTable;
import io.cinnabar.inventory.state.CoachOccupancy;
import io.cinnabar.inventory.state.DepartureCursor;
import io.cinnabar.inventory.state.DepartureHeader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.SeatMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The reads. Each writes its own result, or returns why it is rejected. None changes the state. */
final class Queries {
    private final Workspace workspace;
    private final Request request;
    private final DepartureCursor departures;
    private final ResultEncoder encoder;
    private final LowestBookings lowestBookings = new LowestBookings();
    private final int[] freeSeatCounts = new int[Limits.MAX_COACHES];

    Queries(Workspace workspace, ResultEncoder encoder) {
        this.workspace = workspace;
        this.encoder = encoder;
        request = workspace.request;
        departures = workspace.departures;
    }

    @Nullable
    Cause readBooking(ByteWriter result) {
        Cause cause = workspace.readBooking();
        if (cause == null) {
            encoder.writeBooking(result.writeBoolean(true), true);
        }
        return cause;
    }

    @Nullable
    Cause readAvailability(ByteWriter result) {
        for (int index = 0; index < request.tailLength; index += 3) {
            DepartureHeader header = departures.select(request.getTailByte(index));
            int fromStop = request.getTailByte(index + 1);
            int toStop = request.getTailByte(index + 2);
            Cause cause = header.exists() ? header.checkStops(fromStop, toStop) : Cause.DEPARTURE_NOT_FOUND;
            if (cause == null) {
                writeFreeSeatCounts(result, header, fromStop, toStop);
            } else {
                encoder.writeRejection(result, cause);
            }
        }
        return null;
    }

    @Nullable
    Cause readSeatMap(ByteWriter result) {
        DepartureHeader header = departures.select(0);
        int fromStop = request.getTailByte(0);
        int toStop = request.getTailByte(1);
        if (!header.exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        if (toStop >= header.getStopCount()) {
            return Cause.STOP_NOT_FOUND;
        }
        result.writeBoolean(true).writeInt(header.getDefinitionHash()).writeByte(header.getCoachCount());
        for (int coachIndex = 0; coachIndex < header.getCoachCount(); coachIndex++) {
            int seatCount = header.getSeatCount(coachIndex);
            writeSeatStates(
                    result.writeShort(seatCount), departures.getCoachForRead(coachIndex), seatCount, fromStop, toStop);
        }
        return null;
    }

    @Nullable
    Cause readManifest(ByteWriter result) {
        if (!departures.select(0).exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        // The extra entry shows whether another page follows.
        int selectedCount = selectLowestBookings(request.maxBookingCount + 1);
        int maxPageBytes = Limits.MANIFEST_PAGE_BYTES * Math.ceilDiv(request.maxBookingCount, 1024);
        int countOffset = result.writeBoolean(true).reserve(Short.BYTES);
        int count = 0;
        while (count < Math.min(selectedCount, request.maxBookingCount)
                && result.getLength() - countOffset < maxPageBytes) {
            workspace.reader.readShare(0, lowestBookings.getPart(count), lowestBookings.getRecord(count));
            count++;
            encoder.writeBooking(result, request.flag);
        }
        Bytes.putShort(result.getArray(), countOffset, count);
        result.writeBoolean(count < selectedCount);
        return null;
    }

    @Nullable
    Cause readDeparture(ByteWriter result) {
        DepartureHeader header = departures.select(0);
        if (!header.exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        header.writeDefinition(writeDepartureStatus(result, header, header.isSalesOpen()));
        return null;
    }

    /** Writes one segment's part of the list of departures: whether it has a row, and the row. */
    @Nullable
    Cause readSummary(ByteWriter result) {
        DepartureHeader header = departures.select(0);
        boolean hasRow = header.isListed() && request.filter.matches(header.decodeId());
        result.writeBoolean(hasRow);
        if (!hasRow) {
            return null;
        }
        header.decodeState().write(result);
        if (header.exists()) {
            header.writeId(result);
            result.writeBoolean(header.isSalesOpen()).writeBoolean(hasLiveBooking());
        } else {
            header.writeDefinition(result);
        }
        return null;
    }

    private boolean hasLiveBooking() {
        for (int part = Parts.FIRST_BOOKING_PART; part < Parts.FIRST_COACH_PART; part++) {
            BookingTable table = departures.getBookings(part);
            RecordTable records = table.getRecords();
            for (int record = records.findFirst(); record != RecordTable.NOT_FOUND; record = records.findNext(record)) {
                if (table.isLive(record, departures.getLogTime())) {
                    return true;
                }
            }
        }
        return false;
    }

    private void writeFreeSeatCounts(ByteWriter result, DepartureHeader header, int fromStop, int toStop) {
        int classCount = header.getClassCount();
        Arrays.fill(freeSeatCounts, 0, classCount, 0);
        for (int coachIndex = 0; coachIndex < header.getCoachCount(); coachIndex++) {
            freeSeatCounts[header.getClassIndex(coachIndex)] +=
                    departures.getCoachForRead(coachIndex).countFreeSeats(fromStop, toStop);
        }
        writeDepartureStatus(result, header, header.isOnSaleFrom(fromStop)).writeByte(classCount);
        for (int classIndex = 0; classIndex < classCount; classIndex++) {
            result.writeShort(freeSeatCounts[classIndex]);
        }
    }

    private static ByteWriter writeDepartureStatus(ByteWriter result, DepartureHeader header, boolean isOnSale) {
        return result.writeBoolean(true).writeInt(header.getDefinitionHash()).writeBoolean(isOnSale);
    }

    private static void writeSeatStates(
            ByteWriter result, CoachOccupancy coach, int seatCount, int fromStop, int toStop) {
        int statesOffset = result.reserve(seatCount);
        byte[] states = result.getArray();
        for (int seatIndex = 0; seatIndex < seatCount; seatIndex++) {
            SeatMap.State state = coach.isBlocked(seatIndex) ? SeatMap.State.BLOCKED : SeatMap.State.FREE;
            states[statesOffset + seatIndex] = (byte) state.ordinal();
        }
        markOccupiedSeats(states, statesOffset, coach, seatCount, fromStop, toStop, SeatMap.State.HELD);
        coach.ignoreHolds();
        markOccupiedSeats(states, statesOffset, coach, seatCount, fromStop, toStop, SeatMap.State.SOLD);
    }

    private static void markOccupiedSeats(
            byte[] states,
            int offset,
            CoachOccupancy coach,
            int seatCount,
            int fromStop,
            int toStop,
            SeatMap.State state) {
        for (int wordIndex = 0; wordIndex < coach.getWordCount(); wordIndex++) {
            for (long seats = coach.getOccupiedSeats(wordIndex, fromStop, toStop); seats != 0; seats &= seats - 1) {
                int seatIndex = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(seats);
                if (seatIndex < seatCount) {
                    states[offset + seatIndex] = (byte) state.ordinal();
                }
            }
        }
    }

    /** Selects up to {@code maxCount} live bookings after the cursor, in order of id, and returns their count. */
    private int selectLowestBookings(int maxCount) {
        lowestBookings.reset(maxCount);
        workspace.forEachLiveShare((records, part, record) -> {
            long idHigh = records.getIdHigh(record);
            long idLow = records.getIdLow(record);
            if (!request.hasCursor || LowestBookings.isLess(request.idHigh, request.idLow, idHigh, idLow)) {
                lowestBookings.offer(idHigh, idLow, part, record);
            }
        });
        return lowestBookings.sort();
    }
}
