package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.Varints;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable read.
 *
 * @param <T> the value of an accepted read
 */
public sealed interface Query<T> extends Operation<Result<T>> {
    @Override
    default boolean isCommand() {
        return false;
    }

    /** Reads a booking with its details. */
    record GetBooking(BookingReference reference) implements Query<Booking> {
        /** Reads by id and departure; see {@link BookingReference#BookingReference(BookingId, DepartureId)}. */
        public GetBooking(BookingId id, DepartureId departure) {
            this(new BookingReference(id, departure));
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            int offset = Envelope.begin(writer, reference.keys().size());
            for (BookingReference.Key key : reference.keys()) {
                Envelope.writeKey(writer, key.segmentKey(), reference.id().getPartMask());
            }
            reference.id().write(Opcode.GET_BOOKING.write(writer));
            Envelope.end(writer, offset);
        }

        @Override
        public Result<Booking> decodeResult(ByteReader reader) {
            return ResultCodec.readResult(reader, Booking::readToEnd);
        }
    }

    /** Is {@link GetBooking}, but finds only a booking that {@code seller} created. A replica gives a retailer's reads this form. */
    record GetSellerBooking(BookingReference reference, String seller) implements Query<Booking> {
        public GetSellerBooking {
            Limits.checkText("seller", seller, 1, Limits.MAX_NAME_BYTES);
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            int offset = writer.getLength();
            new GetBooking(reference).encode(writer, requestIdHigh, requestIdLow, deadline);
            convertEnvelope(writer, offset, seller);
        }

        @Override
        public Result<Booking> decodeResult(ByteReader reader) {
            return ResultCodec.readResult(reader, Booking::readToEnd);
        }

        /** Converts the valid {@link GetBooking} at {@code offset}, with which {@code writer} ends. */
        public static void convertEnvelope(ByteWriter writer, int offset, String seller) {
            writer.getArray()[Envelope.getReadBodyOffset(writer.getArray(), offset)] =
                    (byte) Opcode.GET_SELLER_BOOKING.getCode();
            DefinitionCodec.writeText(writer, seller);
            Envelope.end(writer, offset);
        }
    }

    /** Counts free seats per class in each of {@code ranges}, at one log position. Each range has its own result. */
    record GetAvailability(List<LegRange> ranges) implements Query<List<Result<Availability>>> {
        public GetAvailability {
            Limits.checkRange("range count", ranges.size(), 1, Limits.MAX_AVAILABILITY_RANGES);
            ranges = List.copyOf(ranges);
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            encodeRanges(writer, Opcode.GET_AVAILABILITY, ranges);
        }

        @Override
        public Result<List<Result<Availability>>> decodeResult(ByteReader reader) {
            return decodeRanges(reader, ranges, Availability::read, Availability::addQuotas);
        }
    }

    /** Is {@link GetAvailability}, with each range's delay and cancellation. */
    record GetTripStates(List<LegRange> ranges) implements Query<List<Result<TripState>>> {
        public GetTripStates {
            Limits.checkRange("range count", ranges.size(), 1, Limits.MAX_AVAILABILITY_RANGES);
            ranges = List.copyOf(ranges);
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            encodeRanges(writer, Opcode.GET_TRIP_STATES, ranges);
        }

        @Override
        public Result<List<Result<TripState>>> decodeResult(ByteReader reader) {
            return decodeRanges(reader, ranges, TripState::read, TripState::addQuotas);
        }
    }

    /** Reads the time zones of all stations that have one, by code. */
    record GetTimeZones() implements Query<Map<String, String>> {
        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            int offset = Envelope.begin(writer, 1);
            Envelope.writeKey(writer, ImportFence.SEGMENT_KEY, Parts.HEADER_MASK);
            Envelope.end(Opcode.GET_TIME_ZONES.write(writer), offset);
        }

        @Override
        public Result<Map<String, String>> decodeResult(ByteReader reader) {
            return ResultCodec.readResult(reader, TimeZones::decode);
        }
    }

    /** Reads a departure's quotas, with their use on each leg. */
    record GetQuotas(DepartureId departure) implements Query<DepartureQuotas> {
        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            Envelope.end(writer, beginEnvelope(writer, departure, Envelope.ALL_PARTS, Opcode.GET_QUOTAS));
        }

        @Override
        public Result<DepartureQuotas> decodeResult(ByteReader reader) {
            return ResultCodec.readResult(reader, DepartureQuotas::read);
        }
    }

    /** Reads the state of every seat over a range of legs. */
    record GetSeatMap(LegRange range) implements Query<SeatMap> {
        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            int offset =
                    beginEnvelope(writer, range.departure(), Parts.toPartMask(Parts.ALL_COACHES), Opcode.GET_SEAT_MAP);
            Envelope.end(writer.writeByte(range.fromStop()).writeByte(range.toStop()), offset);
        }

        @Override
        public Result<SeatMap> decodeResult(ByteReader reader) {
            return ResultCodec.readResult(reader, SeatMap::read);
        }
    }

    /**
     * Reads up to {@code maxBookingCount} live holds and purchased bookings of a departure.
     *
     * @param cursor the page has only greater ids; null for the first page
     */
    record GetManifest(DepartureId departure, @Nullable BookingId cursor, int maxBookingCount, boolean includeDetails)
            implements Query<ManifestPage> {
        public GetManifest {
            Limits.checkRange("maxBookingCount", maxBookingCount, 1, Limits.MAX_MANIFEST_PAGE_BOOKINGS);
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            int offset = beginEnvelope(writer, departure, Parts.BOOKING_PARTS_MASK, Opcode.GET_MANIFEST);
            Varints.write(writer, maxBookingCount);
            writer.writeBoolean(includeDetails).writeBoolean(cursor != null);
            if (cursor != null) {
                cursor.write(writer);
            }
            Envelope.end(writer, offset);
        }

        @Override
        public Result<ManifestPage> decodeResult(ByteReader reader) {
            return ResultCodec.readResult(reader, ManifestPage::read);
        }
    }

    /** Reads a departure's definition, with which a caller resolves names to indexes. */
    record GetDeparture(DepartureId departure) implements Query<Departure> {
        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            Envelope.end(writer, beginEnvelope(writer, departure, Parts.HEADER_MASK, Opcode.GET_DEPARTURE));
        }

        @Override
        public Result<Departure> decodeResult(ByteReader reader) {
            return ResultCodec.readResult(reader, Departure::read);
        }
    }

    /** Is {@link GetDeparture}, with the tag for a {@link Precondition}. */
    record GetTaggedDeparture(DepartureId departure) implements Query<TaggedDeparture> {
        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            Envelope.end(writer, beginEnvelope(writer, departure, Envelope.ALL_PARTS, Opcode.GET_TAGGED_DEPARTURE));
        }

        @Override
        public Result<TaggedDeparture> decodeResult(ByteReader reader) {
            return ResultCodec.readResult(reader, TaggedDeparture::read);
        }
    }

    /**
     * Reads one page of the departures that match {@code filter}, at one log position. The order is arbitrary but
     * fixed, so a departure that exists throughout is on exactly one page, whichever replicas answer.
     *
     * @param cursor {@link DeparturePage#FIRST_CURSOR}, or that of the previous page
     */
    record ListDepartures(DepartureFilter filter, long cursor) implements Query<DeparturePage> {
        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            int offset = Envelope.begin(writer, 1);
            Envelope.writeKey(writer, cursor, Parts.BOOKING_PARTS_MASK);
            filter.write(Opcode.LIST_DEPARTURES.write(writer));
            Envelope.end(writer, offset);
        }

        @Override
        public Result<DeparturePage> decodeResult(ByteReader reader) {
            return new Result.Accepted<>(DeparturePage.read(reader));
        }
    }

    /** Reads the condition for {@link Command.FencedImport}. An import reads it before any departure. */
    record GetImportFence() implements Query<ImportFence> {
        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            int offset = Envelope.begin(writer, 1);
            Envelope.writeKey(writer, ImportFence.SEGMENT_KEY, Parts.HEADER_MASK);
            Envelope.end(Opcode.GET_IMPORT_FENCE.write(writer), offset);
        }

        @Override
        public Result<ImportFence> decodeResult(ByteReader reader) {
            return ResultCodec.readResult(reader, ImportFence::read);
        }
    }

    /**
     * Reads the record of a {@link Command.RecordedImport}, or with a null {@code departure} those of {@link
     * Command.SetFeedRecords}. The value is empty if there is none.
     */
    record GetImportRecord(@Nullable DepartureId departure) implements Query<byte[]> {
        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            int offset = Envelope.begin(writer, 1);
            Envelope.writeKey(
                    writer, departure == null ? ImportFence.SEGMENT_KEY : departure.getSegmentKey(), Parts.HEADER_MASK);
            Envelope.end(Opcode.GET_IMPORT_RECORD.write(writer), offset);
        }

        @Override
        public Result<byte[]> decodeResult(ByteReader reader) {
            return ResultCodec.readResult(reader, ByteReader::readSizedBytes);
        }
    }

    /** Reads the list's rows of distinct departures, without the definitions of retired ones. An absent one has no row. */
    record GetSummaries(List<DepartureId> departures) implements Query<List<DepartureSummary>> {
        public GetSummaries {
            Limits.checkRange("departure count", departures.size(), 1, Envelope.MAX_KEY_COUNT);
            departures = List.copyOf(departures);
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            DeclaredKeys keys = new DeclaredKeys(departures.size());
            departures.forEach(departure -> keys.add(departure.getSegmentKey(), Parts.BOOKING_PARTS_MASK));
            int offset = keys.beginEnvelope(writer);
            Envelope.end(Opcode.GET_SUMMARIES.write(writer), offset);
        }

        @Override
        public Result<List<DepartureSummary>> decodeResult(ByteReader reader) {
            List<DepartureSummary> rows = new ArrayList<>();
            while (reader.getRemaining() > 0) {
                rows.add(DepartureSummary.read(reader, false));
            }
            return new Result.Accepted<>(List.copyOf(rows));
        }
    }

    private static int beginEnvelope(ByteWriter writer, DepartureId departure, long partMask, Opcode opcode) {
        int offset = Envelope.begin(writer, 1);
        Envelope.writeKey(writer, departure.getSegmentKey(), partMask);
        opcode.write(writer);
        return offset;
    }

    private static void encodeRanges(ByteWriter writer, Opcode opcode, List<LegRange> ranges) {
        DeclaredKeys keys = new DeclaredKeys(ranges.size());
        for (LegRange range : ranges) {
            keys.add(range.departure().getSegmentKey(), Parts.toPartMask(Parts.ALL_COACHES));
        }
        int offset = keys.beginEnvelope(writer);
        opcode.write(writer).writeByte(ranges.size());
        for (LegRange range : ranges) {
            writer.writeByte(keys.indexOf(range.departure().getSegmentKey()))
                    .writeByte(range.fromStop())
                    .writeByte(range.toStop());
        }
        Envelope.end(writer, offset);
    }

    /** The quotas of the accepted ranges come last, where release 0.2 ignores them, and only if there are any. */
    private static <T> Result<List<Result<T>>> decodeRanges(
            ByteReader reader,
            List<LegRange> ranges,
            Function<ByteReader, T> valueDecoder,
            BiFunction<T, ByteReader, T> quotaDecoder) {
        List<Result<T>> results = new ArrayList<>(ranges.size());
        for (int index = 0; index < ranges.size(); index++) {
            results.add(ResultCodec.readResult(reader, valueDecoder));
        }
        if (reader.getRemaining() > 0) {
            results.replaceAll(result -> result.isAccepted()
                    ? new Result.Accepted<>(quotaDecoder.apply(result.getValue(), reader))
                    : result);
        }
        return new Result.Accepted<>(Collections.unmodifiableList(results));
    }
}
