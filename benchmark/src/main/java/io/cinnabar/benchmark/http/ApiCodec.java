package io.cinnabar.benchmark.http;

import io.cinnabar.client.named.TripQuery;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.Availability;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.io.ByteArrayOutputStream;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Translates the operations of the workload to requests by names, and their responses back. Thread-safe. */
public final class ApiCodec {
    private static final String PROBLEM_PREFIX = "urn:cinnabar:problem:";
    private static final int INITIAL_BODY_BYTES = 256;
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();
    private static final ObjectReader RECEIPT_READER = MAPPER.readerFor(ReceiptBody.class);
    private static final Map<String, Rejection.Cause> CAUSES_BY_TYPE = Arrays.stream(Rejection.Cause.values())
            .collect(Collectors.toMap(
                    cause -> PROBLEM_PREFIX
                            + cause.name().toLowerCase(Locale.ROOT).replace('_', '-'),
                    Function.identity()));

    record SeatBody(String coach, String seat) {}

    record LineBody(int lineNumber, List<SeatBody> seats) {}

    record ReceiptBody(String reference, BookingStatus status, int version, List<LineBody> addedLines) {}

    record ClassBody(int freeSeatCount) {}

    record AvailabilityBody(boolean salesOpen, List<ClassBody> classes) {}

    record TripBody(String train, LocalDate date) {}

    record TripsBody(List<TripBody> trips) {}

    /** The fields of an error response that a client acts on. */
    record Problem(String type, String outcome, String detail) {
        boolean hasType(String name) {
            return type.equals(PROBLEM_PREFIX + name);
        }

        boolean isOutcomeUnknown() {
            return outcome.equals("UNKNOWN");
        }

        /** Returns null unless the inventory has rejected the request. */
        @Nullable
        Rejection toRejection() {
            Rejection.Cause cause = CAUSES_BY_TYPE.get(type);
            return cause == null ? null : new Rejection(cause, Rejection.NO_LINE, null, 0);
        }
    }

    private final Map<DepartureId, DepartureDefinition> definitions;

    /** The train numbers of {@code timetable} must need no escapes in a path, and its stop codes must be unique on each train. */
    public ApiCodec(List<DepartureDefinition> timetable) {
        definitions = timetable.stream().collect(Collectors.toMap(DepartureDefinition::id, Function.identity()));
    }

    /** Returns whether {@code operation} is part of the measured load, unlike those of the preload. */
    static boolean canEncode(Operation<?> operation) {
        return operation instanceof Command.Hold
                || operation instanceof Command.Purchase
                || operation instanceof Command.Release
                || operation instanceof Command.Cancel
                || operation instanceof Query.GetAvailability;
    }

    /** A cancellation must select all lines, and a query must have one range. */
    ApiCall encodeOperation(Operation<?> operation) {
        return switch (operation) {
            case Command.Hold hold -> createCommand("/v1/holds", hold, json -> writeHold(hold, json));
            case Command.Purchase purchase ->
                createUpdate("/purchase", purchase, json -> json.writeBinaryProperty("details", purchase.details()));
            case Command.Release release -> createUpdate("/release", release, _ -> {});
            case Command.Cancel cancel -> createUpdate("/cancel", cancel, _ -> {});
            case Query.GetAvailability query ->
                createAvailabilityRead(query.ranges().getFirst());
            default -> throw new IllegalArgumentException("operation=%s is not part of the load".formatted(operation));
        };
    }

    /** The station codes must need no escapes. */
    static ApiCall encodeSearch(TripQuery query) {
        String path = "/v1/trips?from=" + query.from() + "&to=" + query.to() + "&departs_after=" + query.departsAfter()
                + "&departs_before=" + query.departsBefore() + "&limit=" + query.limit();
        return new ApiCall(
                HttpMethod.GET,
                path,
                new byte[0],
                response -> MAPPER.readValue(response, TripsBody.class).trips().stream()
                        .map(trip -> new DepartureId(trip.train(), trip.date()))
                        .toList());
    }

    static Problem decodeProblem(byte[] body) {
        return MAPPER.readValue(body, Problem.class);
    }

    private ApiCall createUpdate(String action, Command.BookingUpdate update, Consumer<JsonGenerator> fieldWriter) {
        return createCommand("/v1/bookings/" + update.reference() + action, update, json -> {
            json.writeNumberProperty("expected_version", update.expectedVersion());
            fieldWriter.accept(json);
        });
    }

    private ApiCall createCommand(String path, Command.BookingCommand command, Consumer<JsonGenerator> fieldWriter) {
        ByteArrayOutputStream body = new ByteArrayOutputStream(INITIAL_BODY_BYTES);
        try (JsonGenerator json = MAPPER.createGenerator(body)) {
            fieldWriter.accept(json.writeStartObject());
            json.writeEndObject();
        }
        return new ApiCall(HttpMethod.POST, path, body.toByteArray(), response -> decodeReceipt(command, response));
    }

    private void writeHold(Command.Hold hold, JsonGenerator json) {
        json.writeStringProperty("id", hold.id().toString())
                .writeNumberProperty("hold_millis", hold.holdMillis())
                .writeArrayPropertyStart("lines");
        hold.lines().forEach(line -> writeLine(line, json));
        json.writeEndArray();
    }

    private void writeLine(LineRequest line, JsonGenerator json) {
        DepartureDefinition definition = getDefinition(line.departure());
        json.writeStartObject()
                .writeStringProperty("train", line.departure().getTrain())
                .writeStringProperty("date", line.departure().getServiceDate().toString())
                .writeStringProperty(
                        "from", definition.stops().get(line.fromStop()).code())
                .writeStringProperty("to", definition.stops().get(line.toStop()).code());
        switch (line) {
            case LineRequest.BestAvailable best ->
                json.writeStringProperty("travel_class", definition.getClasses().get(best.classIndex()))
                        .writeNumberProperty("seat_count", best.seatCount());
            case LineRequest.NamedSeats named -> {
                json.writeArrayPropertyStart("seats");
                for (Seat seat : named.seats()) {
                    Coach coach = definition.coaches().get(seat.coachIndex());
                    json.writeStartObject()
                            .writeStringProperty("coach", coach.label())
                            .writeStringProperty("seat", coach.seatLabels().get(seat.seatIndex()))
                            .writeEndObject();
                }
                json.writeEndArray();
            }
        }
        json.writeEndObject();
    }

    /** Omits the expiry time, which the workload does not use. */
    private Receipt decodeReceipt(Command.BookingCommand command, byte[] response) {
        ReceiptBody body = RECEIPT_READER.readValue(response);
        List<BookedLine> lines = new ArrayList<>(body.addedLines().size());
        for (LineBody line : body.addedLines()) {
            LineRequest request = command.lines().get(lines.size());
            DepartureDefinition definition = getDefinition(request.departure());
            List<Seat> seats = new ArrayList<>(line.seats().size());
            for (SeatBody seat : line.seats()) {
                seats.add(Objects.requireNonNull(definition.findSeat(seat.coach(), seat.seat())));
            }
            lines.add(new BookedLine(
                    line.lineNumber(),
                    request.departure(),
                    request.fromStop(),
                    request.toStop(),
                    seats,
                    DepartureDefinition.ANY_HASH));
        }
        return new Receipt(BookingReference.parse(body.reference()), body.status(), body.version(), 0, lines);
    }

    private ApiCall createAvailabilityRead(LegRange range) {
        DepartureId departure = range.departure();
        DepartureDefinition definition = getDefinition(departure);
        QueryStringEncoder target = new QueryStringEncoder(
                "/v1/departures/" + departure.getTrain() + "/" + departure.getServiceDate() + "/availability");
        target.addParam("from", definition.stops().get(range.fromStop()).code());
        target.addParam("to", definition.stops().get(range.toStop()).code());
        return new ApiCall(HttpMethod.GET, target.toString(), new byte[0], response -> {
            AvailabilityBody body = MAPPER.readValue(response, AvailabilityBody.class);
            List<Integer> counts =
                    body.classes().stream().map(ClassBody::freeSeatCount).toList();
            return List.of(
                    new Result.Accepted<>(new Availability(DepartureDefinition.ANY_HASH, body.salesOpen(), counts)));
        });
    }

    private DepartureDefinition getDefinition(DepartureId departure) {
        return Objects.requireNonNull(definitions.get(departure));
    }
}
