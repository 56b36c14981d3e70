package io.cinnabar.inventory;

import io.cinnabar.engine.partition.Segment;
import io.cinnabar.inventory.state.BookingTable;
import io.cinnabar.inventory.state.DeclaredDepartures;
import io.cinnabar.inventory.state.DepartureHeader;
import io.cinnabar.inventory.state.SeatMatrix;
import io.cinnabar.inventory.state.StoredDeparture;
import io.cinnabar.inventory.state.StoredImportFence;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Varints;
import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.ImportFence;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.SeatMap;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The reads. Each writes its own result, or returns why it is rejected. None changes the state. */
final class Queries {
    private static final int MAX_COLUMN_COUNT = Limits.MAX_SEATS_PER_DEPARTURE / Long.SIZE;

    /** A page of bookings ends with the one that takes it to this size, apart from the last definition. */
    private static final int SCAN_PAGE_BYTES = 128 * 1024;

    private final Workspace workspace;
    private final Request request;
    private final DeclaredDepartures departures;
    private final ResultEncoder encoder;
    private final LowestBookings lowestBookings = new LowestBookings();

    /** They end a manifest unless all are empty. A client of release 0.2 ignores them. */
    private final ByteWriter trailers = new ByteWriter();

    private final ByteWriter boughtSeatCounts = new ByteWriter();

    private final int[] freeSeatCounts = new int[Limits.MAX_COACHES];

    /** Per column of a matrix: its free seats, and how many the earlier columns have. */
    private final long[] freeSeats = new long[MAX_COLUMN_COUNT + 1];

    private final int[] earlierFreeCounts = new int[MAX_COLUMN_COUNT + 1];
    private final byte[] seatStates = new byte[Limits.MAX_SEATS_PER_DEPARTURE];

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
            int length = result.getLength();
            if (!encoder.writeBookingTrailer(result)) {
                result.truncate(length);
            }
            encoder.writeBoughtSeatCounts(result, 0);
        }
        return cause;
    }

    @Nullable
    Cause readAvailability(ByteWriter result) {
        boolean hasQuotas = false;
        for (int index = 0; index < request.tailLength; index += 3) {
            DepartureHeader header = departures.getHeader(request.getTailByte(index));
            int fromStop = request.getTailByte(index + 1);
            int toStop = request.getTailByte(index + 2);
            Cause cause = checkRange(header, fromStop, toStop);
            if (cause == null) {
                hasQuotas |= header.hasQuotas();
                writeFreeSeatCounts(result, departures.get(request.getTailByte(index)), fromStop, toStop);
                if (request.opcode == Opcode.GET_TRIP_STATES) {
                    Varints.write(result, header.decodeState().delayMinutes());
                    result.writeBoolean(header.checkCancellation(fromStop, toStop) != null)
                            .writeBoolean(header.isWithdrawn());
                }
            } else {
                encoder.writeRejection(result, cause);
            }
        }
        for (int index = 0; hasQuotas && index < request.tailLength; index += 3) {
            writeQuotaCounts(
                    result,
                    departures.get(request.getTailByte(index)),
                    request.getTailByte(index + 1),
                    request.getTailByte(index + 2));
        }
        return null;
    }

    private static @Nullable Cause checkRange(DepartureHeader header, int fromStop, int toStop) {
        return header.exists() ? header.checkStops(fromStop, toStop) : Cause.DEPARTURE_NOT_FOUND;
    }

    private static void writeQuotaCounts(ByteWriter result, StoredDeparture departure, int fromStop, int toStop) {
        if (checkRange(departure.getHeader(), fromStop, toStop) == null) {
            result.writeList(departure.getQuotas().listUsages(), (usage, target) -> {
                usage.quota().write(target);
                Varints.write(target, usage.countFree(fromStop, toStop));
            });
        }
    }

    @Nullable
    Cause readSeatMap(ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        int fromStop = request.getTailByte(0);
        int toStop = request.getTailByte(1);
        if (!header.exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        if (toStop >= header.getStopCount()) {
            return Cause.STOP_NOT_FOUND;
        }
        result.writeBoolean(true).writeInt(header.getDefinitionHash()).writeByte(header.getCoachCount());
        readSeatStates(departures.get(0), fromStop, toStop);
        for (int coachIndex = 0; coachIndex < header.getCoachCount(); coachIndex++) {
            int seatCount = header.getSeatCount(coachIndex);
            result.writeShort(seatCount).writeBytes(seatStates, header.getFirstSeatNumber(coachIndex), seatCount);
        }
        if (departures.get(0).getLayout().hasCompartments()) {
            writeGenders(result, departures.get(0), fromStop, toStop);
        }
        return null;
    }

    private void writeGenders(ByteWriter result, StoredDeparture departure, int fromStop, int toStop) {
        departure.getBookings().ignoreHolds(departures.getLogTime());
        for (Gender gender : Gender.values()) {
            long[] columns = new long[departure.getHeader().getColumnCount()];
            Arrays.setAll(columns, column -> departure.getSeats().getOccupiedSeats(gender, column, fromStop, toStop));
            BitSet seats = BitSet.valueOf(columns);
            result.writeShort(seats.cardinality());
            seats.stream()
                    .forEach(number -> result.writeShort(departure.getHeader().toPackedSeat(number)));
        }
        departure.getSeats().restoreIgnoredSeats();
    }

    @Nullable
    Cause readManifest(ByteWriter result) {
        if (!departures.getHeader(0).exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        // The extra entry shows whether another page follows.
        int selectedCount = selectLowestBookings(request.maxBookingCount + 1);
        int maxPageBytes = Limits.MANIFEST_PAGE_BYTES * Math.ceilDiv(request.maxBookingCount, 1024);
        int countOffset = result.writeBoolean(true).reserve(Short.BYTES);
        int count = 0;
        boolean hasTrailers = false;
        trailers.truncate(0);
        boughtSeatCounts.truncate(0);
        while (count < Math.min(selectedCount, request.maxBookingCount)
                && result.getLength() - countOffset < maxPageBytes) {
            departures.get(0).getBookings().read(lowestBookings.getShare(count), workspace.booking);
            encoder.writeBoughtSeatCounts(boughtSeatCounts, count);
            count++;
            encoder.writeBooking(result, request.flag);
            hasTrailers |= encoder.writeBookingTrailer(trailers);
        }
        Bytes.putShort(result.getArray(), countOffset, count);
        result.writeBoolean(count < selectedCount)
                .writeBytes(trailers.getArray(), 0, hasTrailers ? trailers.getLength() : 0)
                .writeBytes(boughtSeatCounts.getArray(), 0, boughtSeatCounts.getLength());
        return null;
    }

    /** Writes one segment's part of a {@link BookingScan}, or as much of it as fits into the page that {@code result} has. */
    @Nullable
    Cause readAllBookings(ByteWriter result) {
        BookingTable table = departures.get(0).getBookings();
        int position = departures.getContext().getScanPosition();
        if (!departures.getHeader(0).exists() || (position == 0 && !table.hasLiveShare())) {
            return null;
        }
        int lengthOffset = result.reserve(Integer.BYTES);
        departures.getHeader(0).writeDefinition(result);
        int bookingsOffset = result.getLength();
        int definitionBytes = bookingsOffset - lengthOffset - Integer.BYTES;
        Bytes.putInt(result.getArray(), lengthOffset, definitionBytes);
        int endOffset = Math.max(bookingsOffset + 1, definitionBytes + SCAN_PAGE_BYTES);
        int nextPosition = table.visitShares(position, share -> {
            if (!table.isLive(share)) {
                return true;
            }
            if (result.getLength() >= endOffset) {
                return false;
            }
            table.read(share, workspace.booking);
            encoder.writeBooking(result, false);
            encoder.writeBookingTrailer(result);
            return true;
        });
        if (nextPosition > 0) {
            departures.getContext().continueScanAt(nextPosition);
        }
        return null;
    }

    @Nullable
    Cause readStoredDefinition(ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        if (header.isStored() && header.matchesHash(request.definitionHash)) {
            header.writeDefinition(result);
        }
        return null;
    }

    @Nullable
    Cause readDeparture(ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        if (!header.exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        header.writeDefinition(writeDepartureStatus(result, header, header.isSalesOpen()));
        return null;
    }

    @Nullable
    Cause readTaggedDeparture(ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        if (!header.exists()) {
            return Cause.DEPARTURE_NOT_FOUND;
        }
        int[] blockedSeats =
                header.hasBlockedSeats() ? departures.get(0).getSeats().listBlockedSeats() : new int[0];
        result.writeBoolean(true)
                .writeLong(DepartureTags.computeTag(departures.get(0)))
                .writeShort(blockedSeats.length);
        Arrays.stream(blockedSeats).forEach(result::writeShort);
        header.writeDefinition(result.writeInt(header.getDefinitionHash()).writeBoolean(header.isSalesOpen()));
        return null;
    }

    @Nullable
    Cause readImportFence(ByteWriter result) {
        StoredImportFence.read(departures.getContext().getSegment(0)).write(result.writeBoolean(true));
        return null;
    }

    @Nullable
    Cause readImportRecord(ByteWriter result) {
        Segment segment = departures.getContext().getSegment(0);
        result.writeBoolean(true)
                .writeSizedBytes(
                        segment.getKey() == ImportFence.SEGMENT_KEY
                                ? StoredImportFence.readFeedRecords(segment)
                                : departures.getHeader(0).readImportRecord());
        return null;
    }

    /** Writes one segment's part of the list of departures: whether it has a row, and the row. */
    @Nullable
    Cause readSummary(ByteWriter result) {
        DepartureHeader header = departures.getHeader(0);
        boolean hasRow = header.isListed() && request.filter.matches(header.decodeId());
        result.writeBoolean(hasRow);
        if (hasRow) {
            writeSummary(result, 0, true);
        }
        return null;
    }

    @Nullable
    Cause readSummaries(ByteWriter result) {
        for (int keyIndex = 0; keyIndex < request.keyCount; keyIndex++) {
            if (departures.getHeader(keyIndex).isListed()) {
                writeSummary(result, keyIndex, false);
            }
        }
        return null;
    }

    private void writeSummary(ByteWriter result, int keyIndex, boolean hasDefinition) {
        DepartureHeader header = departures.getHeader(keyIndex);
        header.decodeState().write(result);
        if (header.exists()) {
            header.writeId(result);
            result.writeBoolean(header.isSalesOpen())
                    .writeBoolean(departures.get(keyIndex).getBookings().hasLiveShare())
                    .writeBoolean(header.hasBlockedSeats())
                    .writeLong(header.getArrivalTime());
        } else if (hasDefinition) {
            header.writeDefinition(result);
        } else {
            header.writeId(result);
        }
    }

    private void writeFreeSeatCounts(ByteWriter result, StoredDeparture departure, int fromStop, int toStop) {
        DepartureHeader header = departure.getHeader();
        departure.getBookings().ignoreHolds(departures.getLogTime());
        for (int column = 0; column < header.getColumnCount(); column++) {
            freeSeats[column] = departure.getSeats().getUnrestrictedFreeSeats(column, fromStop, toStop);
            earlierFreeCounts[column + 1] = earlierFreeCounts[column] + Long.bitCount(freeSeats[column]);
        }
        departure.getSeats().restoreIgnoredSeats();
        int classCount = header.getClassCount();
        Arrays.fill(freeSeatCounts, 0, classCount, 0);
        int earlierCount = 0;
        for (int coachIndex = 0; coachIndex < header.getCoachCount(); coachIndex++) {
            int endNumber = header.getFirstSeatNumber(coachIndex) + header.getSeatCount(coachIndex);
            int column = endNumber / Long.SIZE;
            int count = earlierFreeCounts[column] + Long.bitCount(freeSeats[column] & ~(-1L << endNumber));
            freeSeatCounts[header.getClassIndex(coachIndex)] += count - earlierCount;
            earlierCount = count;
        }
        boolean isOnSale = header.isOnSaleFrom(fromStop) && header.checkCancellation(fromStop, toStop) == null;
        writeDepartureStatus(result, header, isOnSale).writeByte(classCount);
        for (int classIndex = 0; classIndex < classCount; classIndex++) {
            result.writeShort(freeSeatCounts[classIndex]);
        }
    }

    private static ByteWriter writeDepartureStatus(ByteWriter result, DepartureHeader header, boolean isOnSale) {
        return result.writeBoolean(true).writeInt(header.getDefinitionHash()).writeBoolean(isOnSale);
    }

    /** Fills {@link #seatStates} by seat number. */
    private void readSeatStates(StoredDeparture departure, int fromStop, int toStop) {
        SeatMatrix seats = departure.getSeats();
        int columnCount = departure.getHeader().getColumnCount();
        departure.getBookings().ignoreHolds(departures.getLogTime());
        for (int column = 0; column < columnCount; column++) {
            markSeats(column, -1, SeatMap.State.FREE);
            markSeats(column, seats.getBlockedSeats(column), SeatMap.State.BLOCKED);
            markSeats(column, seats.getOccupiedSeats(column, fromStop, toStop), SeatMap.State.HELD);
        }
        departure.getBookings().ignoreHolds(Long.MAX_VALUE);
        for (int column = 0; column < columnCount; column++) {
            markSeats(column, seats.getOccupiedSeats(column, fromStop, toStop), SeatMap.State.SOLD);
        }
        seats.restoreIgnoredSeats();
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal is the encoding.
    private void markSeats(int column, long seats, SeatMap.State state) {
        for (long remaining = seats; remaining != 0; remaining &= remaining - 1) {
            seatStates[column * Long.SIZE + Long.numberOfTrailingZeros(remaining)] = (byte) state.ordinal();
        }
    }

    /** Selects up to {@code maxCount} live bookings after the cursor, in order of id, and returns their count. */
    private int selectLowestBookings(int maxCount) {
        lowestBookings.reset(maxCount);
        BookingTable table = departures.get(0).getBookings();
        table.forEachShare(share -> {
            long idHigh = table.getIdHigh(share);
            long idLow = table.getIdLow(share);
            if (table.isLive(share)
                    && (!request.hasCursor || LowestBookings.isLess(request.idHigh, request.idLow, idHigh, idLow))) {
                lowestBookings.offer(idHigh, idLow, share);
            }
        });
        return lowestBookings.sort();
    }
}
