package io.cinnabar.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingScan;
import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DefinitionKey;
import io.cinnabar.protocol.inventory.DefinitionList;
import io.cinnabar.protocol.inventory.DefinitionLookup;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureScan;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.ImportFence;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.LineSeat;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.QuotaChange;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatAssignment;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.protocol.inventory.TimetableRevisions;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The heap that each opcode allocates on the largest departure, which is linear in its input and its output. */
final class OpcodeCostTests {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final DepartureId DEPARTURE =
            InventoryTestBase.createDepartureId("T".repeat(Limits.MAX_LABEL_BYTES));
    private static final int LAST_STOP = Limits.MAX_STOPS - 1;
    private static final int BOOKING_COUNT = 2 * Limits.MAX_SEATS_PER_DEPARTURE;

    /** As many as fit into an envelope beside the definition. */
    private static final int ASSIGNMENT_COUNT = 3072;

    private static final byte[] DETAILS = new byte[Limits.MAX_DETAILS_BYTES];
    private static final String SOURCE = "s".repeat(Limits.MAX_NAME_BYTES);
    private static final Set<Integer> LINE_NUMBERS =
            Set.copyOf(createList(Limits.MAX_LINES_PER_BOOKING, number -> number));
    private static final DepartureDefinition DEFINITION = createDefinition("S");

    /** Has other stop codes, so it remaps every booking. */
    private static final DepartureDefinition RENAMED = createDefinition("R");

    private static final long MAX_FIXED_BYTES = 2 << 20;
    private static final long MAX_BYTES_PER_BYTE = 128;

    /** Beside its fixed part, for a request that decodes the stored definition or visits every booking. */
    private static final long MAX_DEPARTURE_BYTES = 48 << 20;

    private static final Set<Opcode> WHOLE_DEPARTURE_OPCODES = Set.of(
            Opcode.SET_DELAY,
            Opcode.SET_QUOTAS,
            Opcode.SCAN_BOOKINGS,
            Opcode.SCAN_DEPARTURES,
            Opcode.LOAD_DEPARTURE,
            Opcode.CONDITIONAL,
            Opcode.REPLACE_DEPARTURE);

    /** A hostile request ends after this much of its body, so it has far less than its counts claim. */
    private static final int MUTATED_BYTES = 160;

    private final InventoryHarness inventory = new InventoryHarness();
    private final List<BookingId> soldIds = new ArrayList<>();
    private long idCount;

    @AfterEach
    void closeInventory() {
        inventory.close();
    }

    @ParameterizedTest
    @EnumSource(Opcode.class)
    void theLargestRequestAllocatesInProportionToItsBytes(Opcode opcode) {
        fillDeparture();
        Operation<?> operation = createLargestRequest(opcode);
        byte[] request = inventory.encode(operation);
        int bodyOffset = operation.isCommand()
                ? Envelope.getCommandBodyOffset(request, 0)
                : Envelope.getReadBodyOffset(request, 0);
        assertThat(Opcode.fromCode(request[bodyOffset])).isEqualTo(opcode);

        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        byte[] result = inventory.executeEncoded(request, operation.isCommand());
        long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;

        if (InventoryHarness.decode(operation, result) instanceof Result<?> outcome) {
            assertThat(outcome.isAccepted())
                    .as(() -> outcome.getRejection().toString())
                    .isTrue();
        }
        long hostileBytes = measureHostileValidation(request, operation.isCommand(), bodyOffset);

        assertThat(allocatedBytes)
                .isLessThan(MAX_FIXED_BYTES
                        + MAX_BYTES_PER_BYTE * (request.length + result.length)
                        + (WHOLE_DEPARTURE_OPCODES.contains(opcode) ? MAX_DEPARTURE_BYTES : 0));
        assertThat(hostileBytes).isLessThan(MAX_FIXED_BYTES);
    }

    /** Returns the most that the start of {@code request} allocates, with the largest count at any one offset. */
    private long measureHostileValidation(byte[] request, boolean isCommand, int bodyOffset) {
        int length = Math.min(request.length, bodyOffset + MUTATED_BYTES);
        long maxBytes = 0;
        for (int offset = bodyOffset + 1; offset + Integer.BYTES <= length; offset++) {
            for (int count : new int[] {Integer.MAX_VALUE, 1 << 24, 0xFFFF}) {
                byte[] hostile = Arrays.copyOf(request, length);
                Bytes.putInt(hostile, 0, length);
                Bytes.putInt(hostile, offset, count);
                long startBytes = THREADS.getCurrentThreadAllocatedBytes();
                try {
                    inventory.validate(hostile, isCommand);
                } catch (MalformedMessageException e) {
                    // Either outcome is correct.
                }
                maxBytes = Math.max(maxBytes, THREADS.getCurrentThreadAllocatedBytes() - startBytes);
            }
        }
        return maxBytes;
    }

    private Operation<?> createLargestRequest(Opcode opcode) {
        List<LegRange> ranges =
                Collections.nCopies(Limits.MAX_AVAILABILITY_RANGES, new LegRange(DEPARTURE, 0, LAST_STOP));
        Command.ImportDeparture replacement = new Command.ImportDeparture(DEFINITION, SOURCE, readState());
        Command.FencedImport fenced = new Command.FencedImport(1, ImportFence.INITIAL, replacement);
        return switch (opcode) {
            case HOLD -> createHold();
            case BUY -> new Command.Buy(createId(), createLines(), DETAILS);
            case PURCHASE -> new Command.Purchase(hold(), 1, DETAILS);
            case EXTEND -> new Command.Extend(hold(), 1, Limits.MAX_HOLD_MILLIS);
            case RELEASE -> new Command.Release(hold(), 1);
            case CANCEL -> new Command.Cancel(buy(), 1, LINE_NUMBERS);
            case EXCHANGE -> new Command.Exchange(buy(), 1, LINE_NUMBERS, createLines(), DETAILS);
            case REACCOMMODATE -> new Command.Reaccommodate(buy(), 1, LINE_NUMBERS, createLines());
            case AMEND -> new Command.Amend(hold(), 1, LINE_NUMBERS, createLines(), null);
            case EXCHANGE_FOR_HOLD -> new Command.ExchangeForHold(buy(), 1, LINE_NUMBERS, hold(), 1, DETAILS);
            case CANCEL_SEATS -> createSeatCancellation();
            case ERASE_DETAILS -> new Command.EraseDetails(buy(), 1);
            case LOAD_DEPARTURE -> new Command.LoadDeparture(shiftStops());
            case IMPORT_DEPARTURE -> replacement;
            case REPLACE_DEPARTURE ->
                new Command.ReplaceDeparture(
                        RENAMED, SOURCE, readState(), false, createList(Limits.MAX_STOPS, index -> index));
            case RESEAT_DEPARTURE ->
                new Command.ReseatDeparture(
                        DEFINITION,
                        createList(
                                ASSIGNMENT_COUNT,
                                number -> new SeatAssignment(
                                        soldIds.get(number), 1, 0, List.of(toSeat(ASSIGNMENT_COUNT - 1 - number)))));
            case FENCED_IMPORT -> fenced;
            case RECORDED_IMPORT ->
                new Command.RecordedImport(fenced, new byte[Limits.MAX_DEPARTURE_RECORD_BYTES], false);
            case CONDITIONAL ->
                new Command.Conditional(
                        new Precondition(
                                null,
                                new Precondition.Tags(
                                        false, createList(Precondition.Tags.MAX_COUNT, tag -> (long) tag)),
                                null),
                        new Command.LoadDeparture(shiftStops()));
            case SET_FEED_RECORDS ->
                new Command.SetFeedRecords(1, ImportFence.INITIAL, new byte[Limits.MAX_FEED_RECORDS_BYTES]);
            case SET_TIME_ZONES -> createTimeZones();
            case SET_SALES_OPEN -> new Command.SetSalesOpen(DEPARTURE, false);
            case SET_SEATS_BLOCKED ->
                new Command.SetSeatsBlocked(
                        DEPARTURE,
                        createList(Limits.MAX_SEATS_PER_DEPARTURE, OpcodeCostTests::toSeat),
                        false,
                        DepartureDefinition.ANY_HASH);
            case SET_DELAY -> new Command.SetDelay(DEPARTURE, Limits.MAX_DELAY_MINUTES);
            case SET_CANCELLED ->
                new Command.SetCancelled(
                        DEPARTURE,
                        new Cancellation(false, createList(Limits.MAX_STOPS, index -> index)),
                        true,
                        DepartureDefinition.ANY_HASH);
            case SET_QUOTAS -> createQuotas();
            case WITHDRAW_DEPARTURE -> createWithdrawal();
            case SUSPEND_DEPARTURE -> new Command.SuspendDeparture(DEPARTURE, SOURCE, readState(), false);
            case RETIRE_DEPARTURE -> createEmptyRetirement();
            case RETIRE_WITH_BOOKINGS -> createRetirement();
            case GET_BOOKING -> new Query.GetBooking(buy());
            case GET_SELLER_BOOKING -> createSellerRead();
            case GET_AVAILABILITY -> new Query.GetAvailability(ranges);
            case GET_TRIP_STATES -> new Query.GetTripStates(ranges);
            case GET_SEAT_MAP -> new Query.GetSeatMap(ranges.getFirst());
            case GET_MANIFEST -> new Query.GetManifest(DEPARTURE, null, Limits.MAX_MANIFEST_PAGE_BOOKINGS, true);
            case GET_DEPARTURE -> new Query.GetDeparture(DEPARTURE);
            case GET_TAGGED_DEPARTURE -> new Query.GetTaggedDeparture(DEPARTURE);
            case GET_STORED_DEFINITION ->
                new DefinitionLookup(
                        new DefinitionKey(DEPARTURE.getSegmentKey(), readState().definitionHash()));
            case GET_QUOTAS -> new Query.GetQuotas(DEPARTURE);
            case GET_SUMMARIES -> new Query.GetSummaries(List.of(DEPARTURE));
            case GET_IMPORT_FENCE -> new Query.GetImportFence();
            case GET_IMPORT_RECORD -> new Query.GetImportRecord(DEPARTURE);
            case GET_TIME_ZONES -> new Query.GetTimeZones();
            case GET_TIMETABLE_REVISIONS -> new TimetableRevisions(0);
            case LIST_DEPARTURES -> new Query.ListDepartures(DepartureFilter.ALL, DEPARTURE.getSegmentKey());
            case LIST_DEFINITIONS -> new DefinitionList(DEPARTURE.getSegmentKey(), 0, Long.MAX_VALUE);
            case SCAN_DEPARTURES -> new DepartureScan(DepartureFilter.ALL, 1, 0);
            case SCAN_BOOKINGS -> new BookingScan(1, 0);
        };
    }

    /** Sells every seat on each of the first legs. */
    private void fillDeparture() {
        accept(new Command.LoadDeparture(DEFINITION));
        for (int number = 0; number < BOOKING_COUNT; number++) {
            int leg = number / Limits.MAX_SEATS_PER_DEPARTURE;
            soldIds.add(createId());
            accept(new Command.Buy(
                    soldIds.getLast(),
                    List.of(new LineRequest.NamedSeats(
                            DEPARTURE, leg, leg + 1, List.of(toSeat(number % Limits.MAX_SEATS_PER_DEPARTURE)))),
                    new byte[0]));
        }
    }

    /** Returns a definition with a new first stop in place of the last, which moves every booking. */
    private static DepartureDefinition shiftStops() {
        List<Stop> stops = new ArrayList<>(DEFINITION.stops().subList(0, LAST_STOP));
        stops.addFirst(RENAMED.stops().getFirst());
        return new DepartureDefinition(DEPARTURE, stops, DEFINITION.coaches());
    }

    private static DepartureDefinition createDefinition(String codePrefix) {
        List<Stop> stops = createList(Limits.MAX_STOPS, index -> {
            Instant time = Instant.ofEpochMilli(InventoryHarness.START_TIME).plusSeconds(86_400 + 60L * index);
            return new Stop(createLabel(codePrefix, index), SOURCE, time, time, true, true);
        });
        List<Coach> coaches = createList(
                Limits.MAX_COACHES,
                coach -> new Coach(
                        createLabel("C", coach),
                        "standard",
                        Coach.Kind.SEATS,
                        createList(Limits.MAX_SEATS_PER_COACH, seat -> createLabel("L" + coach, seat))));
        return new DepartureDefinition(DEPARTURE, stops, coaches);
    }

    /** It has letters in place of digits, since a run of numbered labels is stored as a range. */
    private static String createLabel(String prefix, int number) {
        String start = prefix + "_"
                + HexFormat.of()
                        .toHexDigits((short) number)
                        .chars()
                        .mapToObj(digit -> Character.toString('g' + Character.digit(digit, 16)))
                        .collect(Collectors.joining());
        return start + "x".repeat(Limits.MAX_LABEL_BYTES - start.length());
    }

    private Command.CancelSeats createSeatCancellation() {
        Receipt receipt = accept(new Command.Buy(createId(), createLines(), DETAILS));
        List<LineSeat> seats = receipt.addedLines().stream()
                .map(line -> {
                    Seat seat = line.seats().getFirst();
                    Coach coach = DEFINITION.coaches().get(seat.coachIndex());
                    return new LineSeat(
                            line.lineNumber(), coach.label(), coach.seatLabels().get(seat.seatIndex()));
                })
                .toList();
        return new Command.CancelSeats(receipt.reference(), 1, seats);
    }

    private static Command.SetTimeZones createTimeZones() {
        Map<String, String> zones = new TreeMap<>();
        IntStream.range(0, 4096).forEach(number -> zones.put(createLabel("S", number), "Europe/Zurich"));
        return new Command.SetTimeZones(zones);
    }

    private static Command.SetQuotas createQuotas() {
        return new Command.SetQuotas(
                DEPARTURE,
                new QuotaChange(
                        createList(
                                Limits.MAX_QUOTAS,
                                number -> new Quota(createLabel("Q", number), Limits.MAX_QUOTA_LIMIT, null, false)),
                        List.of()));
    }

    private Command.WithdrawDeparture createWithdrawal() {
        accept(new Command.ImportDeparture(DEFINITION, SOURCE, readState()));
        return new Command.WithdrawDeparture(DEPARTURE, readState());
    }

    private Command.RetireDeparture createRetirement() {
        accept(new Command.SetSalesOpen(DEPARTURE, false));
        return new Command.RetireDeparture(DEPARTURE, BOOKING_COUNT);
    }

    private Command.RetireDeparture createEmptyRetirement() {
        accept(createRetirement());
        accept(new Command.LoadDeparture(DEFINITION));
        accept(new Command.SetSalesOpen(DEPARTURE, false));
        return new Command.RetireDeparture(DEPARTURE);
    }

    private Query.GetSellerBooking createSellerRead() {
        inventory.engine.setCallerName("seller".getBytes(StandardCharsets.US_ASCII));
        return new Query.GetSellerBooking(buy(), "seller");
    }

    private DepartureState readState() {
        return accept(new Query.GetSummaries(List.of(DEPARTURE))).getFirst().state();
    }

    private Command.Hold createHold() {
        return new Command.Hold(createId(), createLines(), Limits.DEFAULT_HOLD_MILLIS);
    }

    private BookingReference hold() {
        return accept(createHold()).reference();
    }

    private BookingReference buy() {
        return accept(new Command.Buy(createId(), createLines(), DETAILS)).reference();
    }

    private static List<LineRequest> createLines() {
        int seatCount = Limits.MAX_BOOKED_SEATS_PER_DEPARTURE / Limits.MAX_LINES_PER_BOOKING;
        return Collections.nCopies(
                Limits.MAX_LINES_PER_BOOKING, new LineRequest.BestAvailable(DEPARTURE, 2, LAST_STOP, 0, seatCount));
    }

    private BookingId createId() {
        return new BookingId(0, ++idCount);
    }

    private <T> T accept(Operation<Result<T>> operation) {
        return inventory.execute(operation).getValue();
    }

    private static Seat toSeat(int number) {
        return new Seat(number / Limits.MAX_SEATS_PER_COACH, number % Limits.MAX_SEATS_PER_COACH);
    }

    private static <T> List<T> createList(int count, IntFunction<T> elementFactory) {
        return IntStream.range(0, count).mapToObj(elementFactory).toList();
    }
}
