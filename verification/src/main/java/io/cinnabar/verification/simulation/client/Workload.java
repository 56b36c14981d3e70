package io.cinnabar.verification.simulation.client;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DeparturePage;
import io.cinnabar.protocol.inventory.DescribedReceipt;
import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.LineSeat;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.QuotaChange;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.SaleOptions;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatAssignment;
import io.cinnabar.protocol.inventory.SeatCriteria;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.protocol.inventory.TaggedDeparture;
import io.cinnabar.verification.simulation.check.Oracle;
import io.cinnabar.verification.simulation.check.TrackedCommand;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws commands and reads of every kind over a few small departures, of which the first ones are the busiest. */
public final class Workload {
    public static final int STOP_COUNT = 5;
    public static final int SEATS_PER_COACH = 12;

    /** Sweeps reach only the first partitions in the few seconds of a simulation. */
    private static final int SWEPT_PARTITION_COUNT = 48;

    private static final LocalDate SERVICE_DATE = LocalDate.of(2027, 3, 1);
    private static final List<Stop> STOPS = IntStream.range(0, STOP_COUNT)
            .mapToObj(index -> new Stop("S" + index, "Stop " + index))
            .toList();
    private static final List<Coach> COACHES = List.of(
            Coach.createNumbered("1", "first", SEATS_PER_COACH),
            Coach.createNumbered("2", "second", SEATS_PER_COACH),
            Coach.createNumbered("3", "second", SEATS_PER_COACH));

    private static final double KEYED_PROBABILITY = 0.2;
    private static final double TIMED_PROBABILITY = 0.7;
    private static final double LATE_RETRY_PROBABILITY = 0.15;

    /** What a client remembers of a booking, which may be outdated. */
    private record KnownBooking(BookingReference reference, BookingStatus status, int version) {}

    private final SimulationContext context;
    private final SplittableRandom random;
    private final List<DepartureId> departures;
    private final ArrayDeque<Command<?>> plannedCommands = new ArrayDeque<>();
    private final List<KnownBooking> bookings = new ArrayList<>();
    private final PriorityQueue<TrackedCommand> lateRetries =
            new PriorityQueue<>(Comparator.comparingLong(TrackedCommand::getDeadline));
    private final int maxDetailsBytes;
    private final boolean hasTimedIds;
    private DepartureId lastRetiredDeparture;
    private int departureCommandCount;

    public Workload(SimulationContext context, int departureCount, int maxDetailsBytes) {
        this(context, departureCount, maxDetailsBytes, /* hasTimedIds= */ false);
    }

    /** With {@code hasTimedIds}, most request ids and booking ids are timed, and many expire during the simulation. */
    public Workload(SimulationContext context, int departureCount, int maxDetailsBytes, boolean hasTimedIds) {
        this.hasTimedIds = hasTimedIds;
        this.context = context;
        this.maxDetailsBytes = maxDetailsBytes;
        random = context.random();

        departures = Stream.iterate(random.nextInt(1_000_000), number -> number + 1)
                .map(number -> createDepartureId("T" + number))
                .filter(departure -> Partition.getNumber(departure.getSegmentKey()) < SWEPT_PARTITION_COUNT)
                .limit(departureCount)
                .toList();
        lastRetiredDeparture = departures.getFirst();
        departures.forEach(departure -> plannedCommands.add(createLoadCommand(departure)));
        plannedCommands.add(drawQuotas(departures.getFirst()));
        plannedCommands.add(new Command.LoadDeparture(drawDefinition(departures.getFirst())));
    }

    public static DepartureId createDepartureId(String train) {
        return new DepartureId(train, SERVICE_DATE);
    }

    public static Command.LoadDeparture createLoadCommand(DepartureId departure) {
        return new Command.LoadDeparture(new DepartureDefinition(departure, STOPS, COACHES));
    }

    /** Returns a new command, or an earlier one whose deadline has passed, with a deadline {@code windowMillis} ahead. */
    TrackedCommand drawTrackedCommand(long windowMillis) {
        Oracle oracle = context.oracle();
        if (!lateRetries.isEmpty() && lateRetries.element().getDeadline() < oracle.getLogTime()) {
            TrackedCommand retry = lateRetries.remove();
            retry.renewDeadline(oracle.getLogTime() + windowMillis);
            return retry;
        }
        Command<?> command = drawCommand();
        boolean isBookingCommand = command instanceof Command.BookingCommand;
        boolean isKeyed = isBookingCommand && context.drawChance(KEYED_PROBABILITY);
        long idHigh = isBookingCommand ? drawIdHigh(Oracle.OPAQUE_ID_HIGH) : Oracle.OPAQUE_ID_HIGH;
        TrackedCommand tracked = oracle.trackCommand(command, isKeyed, idHigh, windowMillis);
        if (isBookingCommand && context.drawChance(LATE_RETRY_PROBABILITY)) {
            lateRetries.add(tracked);
        }
        return tracked;
    }

    private Command<?> drawCommand() {
        if (!plannedCommands.isEmpty()) {
            return plannedCommands.remove();
        }
        int percentile = random.nextInt(100);
        if (percentile < 3) {
            return addPrecondition(drawDepartureCommand());
        }
        if (percentile < 50 && !bookings.isEmpty()) {
            // One that stays in the list is used again later, with a reference that may be old by then.
            int index = random.nextInt(bookings.size());
            return drawUpdate(random.nextInt(5) == 0 ? bookings.get(index) : bookings.remove(index));
        }
        BookingId id = new BookingId(drawIdHigh(TimedIds.toOpaqueHigh(random.nextLong())), random.nextLong());
        return random.nextBoolean()
                ? new Command.Buy(id, drawLines(), drawDetails())
                : new Command.Hold(id, drawLines(), drawHoldMillis());
    }

    /** Returns {@code opaqueHigh}, or the high half of a timed id. */
    private long drawIdHigh(long opaqueHigh) {
        Oracle oracle = context.oracle();
        return hasTimedIds && oracle.getFormatVersion() >= FormatVersion.V7 && context.drawChance(TIMED_PROBABILITY)
                ? TimedIds.createHigh(oracle.getLogTime() / 1000 + context.drawLogUniform(1, 20))
                : opaqueHigh;
    }

    Query<?> drawQuery() {
        return switch (random.nextInt(bookings.isEmpty() ? 4 : 6)) {
            case 0 -> {
                List<LegRange> ranges = List.of(drawRange(), drawRange(), drawRange());
                yield switch (ranges.getFirst().fromStop()) {
                    case 0 -> new Query.GetTripStates(ranges);
                    case 1 ->
                        ranges.getLast().fromStop() == 0 ? new Query.GetTimeZones() : new Query.GetAvailability(ranges);
                    case 2 ->
                        ranges.getLast().fromStop() == 0
                                ? new Query.GetQuotas(departures.getFirst())
                                : new Query.GetAvailability(ranges);
                    default -> new Query.GetAvailability(ranges);
                };
            }
            case 1 -> {
                LegRange range = drawRange();
                yield range.fromStop() == 0
                        ? new Query.GetTaggedDeparture(range.departure())
                        : new Query.GetSeatMap(range);
            }
            case 2 -> new Query.GetManifest(drawDeparture(), null, 8, random.nextBoolean());
            case 3 ->
                new Query.ListDepartures(
                        DepartureFilter.ALL,
                        random.nextBoolean()
                                ? DeparturePage.FIRST_CURSOR
                                : drawDeparture().getSegmentKey());
            default -> {
                KnownBooking booking = context.drawElement(bookings);
                yield booking.reference().id().low() % 4 == 0
                        ? new Query.GetSellerBooking(booking.reference(), "agency")
                        : new Query.GetBooking(booking.reference());
            }
        };
    }

    /** Makes the booking of an accepted command a candidate for later commands and reads, and confirms a retirement. */
    void recordResult(Result<?> result) {
        if (!result.isAccepted() && result.getRejection().bookingCount() > 0) {
            plannedCommands.add(new Command.RetireDeparture(
                    lastRetiredDeparture, result.getRejection().bookingCount()));
        }
        if (!result.isAccepted()) {
            BookingReference reference = result.getRejection().currentReference();
            if (reference != null && result.getRejection().cause() == Rejection.Cause.STALE_REFERENCE) {
                addBooking(
                        reference,
                        BookingStatus.PURCHASED,
                        result.getRejection().currentVersion());
            }
        } else if (result.getValue() instanceof Receipt receipt) {
            addBooking(receipt.reference(), receipt.status(), receipt.version());
        } else if (result.getValue() instanceof DescribedReceipt receipt && receipt.reference() != null) {
            addBooking(receipt.reference(), receipt.status(), receipt.version());
        }
    }

    private void addBooking(BookingReference reference, BookingStatus status, int version) {
        if (status == BookingStatus.HELD || status == BookingStatus.PURCHASED) {
            bookings.add(new KnownBooking(reference, status, version));
        }
    }

    /** Makes every second command depend on the departure's current tag, which a concurrent command may change. */
    private Command<?> addPrecondition(Command.DepartureCommand command) {
        if (departureCommandCount++ % 2 == 0) {
            return command;
        }
        Result<TaggedDeparture> current = context.oracle().readState(new Query.GetTaggedDeparture(command.departure()));
        return new Command.Conditional(
                current.isAccepted()
                        ? Precondition.requireTag(current.getValue().formatTag())
                        : Precondition.ABSENT,
                command);
    }

    private Command.DepartureCommand drawDepartureCommand() {
        DepartureId departure = context.drawElement(departures);
        return switch (random.nextInt(7)) {
            case 6 -> drawQuotas(departure);
            case 4 -> drawCancellation(departure);
            case 5 -> new Command.ReseatDeparture(drawDefinition(departure), drawAssignments(departure));
            case 0 -> {
                lastRetiredDeparture = departure;
                plannedCommands.add(new Command.RetireDeparture(departure));
                yield new Command.SetSalesOpen(departure, false);
            }
            case 1 -> {
                plannedCommands.add(new Command.SetTimeZones(
                        Map.of("S" + departureCommandCount % STOP_COUNT, departureCommandCount % 3 == 0 ? "" : "UTC")));
                yield new Command.SetSeatsBlocked(departure, List.of(drawSeat()), random.nextBoolean());
            }
            default -> {
                plannedCommands.add(new Command.SetSalesOpen(departure, true));
                yield new Command.LoadDeparture(drawDefinition(departure));
            }
        };
    }

    private Command.DepartureCommand drawQuotas(DepartureId departure) {
        return new Command.SetQuotas(
                departure,
                new QuotaChange(
                        List.of(
                                new Quota("saver", random.nextInt(8), null, false),
                                new Quota("bicycle", random.nextInt(8), null, true)),
                        List.of()));
    }

    /** Some bookings are updated or moved before the departure is reinstated. */
    private Command.DepartureCommand drawCancellation(DepartureId departure) {
        Cancellation scope = random.nextBoolean()
                ? Cancellation.WHOLE
                : new Cancellation(false, List.of(random.nextInt(STOP_COUNT)));
        for (int count = Math.min(bookings.size(), 3); count > 0; count--) {
            plannedCommands.add(drawUpdate(bookings.remove(random.nextInt(bookings.size()))));
        }
        Cancellation everything =
                new Cancellation(true, IntStream.range(0, STOP_COUNT).boxed().toList());
        plannedCommands.add(new Command.SetCancelled(departure, everything, false, DepartureDefinition.ANY_HASH));
        return new Command.SetCancelled(departure, scope, true, DepartureDefinition.ANY_HASH);
    }

    /** Reseats the first line of the latest booking on {@code departure}, which is accepted if that has one seat. */
    private List<SeatAssignment> drawAssignments(DepartureId departure) {
        return bookings.reversed().stream()
                .filter(booking -> booking.reference().keys().getFirst().segmentKey() == departure.getSegmentKey())
                .limit(1)
                .map(booking -> new SeatAssignment(
                        booking.reference().id(),
                        booking.version(),
                        0,
                        List.of(new Seat(random.nextInt(COACHES.size()), random.nextInt(SEATS_PER_COACH - 2)))))
                .toList();
    }

    /** Returns the usual definition, or one that shifts the indexes of stops or coaches, or that lacks some seats. */
    private DepartureDefinition drawDefinition(DepartureId departure) {
        List<Stop> stops = new ArrayList<>(STOPS);
        List<Coach> coaches = new ArrayList<>(COACHES);
        if (random.nextInt(3) == 0) {
            stops.add(random.nextInt(STOP_COUNT), new Stop("X", "Extra stop"));
        }
        if (random.nextInt(4) == 0) {
            coaches.set(2, Coach.createNumbered("3", "second", SEATS_PER_COACH - 2));
        }
        if (departure.equals(departures.getFirst())) {
            Coach first = coaches.getFirst();
            coaches.set(
                    0,
                    new Coach(
                            first.label(),
                            first.travelClass(),
                            first.kind(),
                            first.seatLabels(),
                            Map.of("WINDOW", List.of("1", "4", "10"), "WHEELCHAIR", List.of("12")),
                            List.of(List.of("1", "2"), List.of("3", "4", "5"), List.of("6", "7", "8"))));
        }
        Collections.rotate(coaches, random.nextInt(2));
        return new DepartureDefinition(departure, stops, coaches);
    }

    @SuppressWarnings("NullAway") // It misses the annotation on the array of details in the constructor of Exchange.
    private Command<?> drawUpdate(KnownBooking booking) {
        BookingReference reference = booking.reference();
        int version = random.nextBoolean() ? booking.version() : Command.ANY_VERSION;
        if (random.nextInt(4) == 0) {
            return drawAmendment(booking, version);
        }
        int choice = random.nextInt(5);
        if (booking.status() == BookingStatus.HELD) {
            return switch (choice) {
                case 0 -> new Command.Release(reference, version);
                case 1 -> new Command.Extend(reference, version, drawHoldMillis());
                default -> new Command.Purchase(reference, version, drawDetails());
            };
        }
        return switch (choice) {
            case 0 -> new Command.EraseDetails(reference, version);
            case 3 ->
                random.nextBoolean()
                        ? new Command.Reaccommodate(reference, version, Command.ALL_LINES, drawLines())
                        : new Command.Cancel(reference, version, Command.ALL_LINES);
            case 1, 2 ->
                new Command.Exchange(
                        reference, version, Command.ALL_LINES, drawLines(), choice == 1 ? null : drawDetails());
            default -> new Command.Cancel(reference, version, Command.ALL_LINES);
        };
    }

    @SuppressWarnings("NullAway") // It misses the annotations on the arrays of details.
    private Command<?> drawAmendment(KnownBooking booking, int version) {
        BookingReference reference = booking.reference();
        Set<Integer> lineNumbers = random.nextBoolean() ? Set.of() : Set.of(0);
        boolean isPurchased = booking.status() == BookingStatus.PURCHASED;
        int choice = random.nextInt(3);
        Optional<KnownBooking> hold = bookings.reversed().stream()
                .filter(other -> other.status() == BookingStatus.HELD
                        && !other.reference().id().equals(reference.id()))
                .findFirst();
        if (isPurchased && choice == 0 && hold.isPresent()) {
            return new Command.ExchangeForHold(
                    reference,
                    version,
                    lineNumbers,
                    hold.get().reference(),
                    hold.get().version(),
                    null);
        }
        Result<Booking> current = context.oracle().readState(new Query.GetBooking(reference));
        if (isPurchased && choice == 1 && current.isAccepted()) {
            return new Command.CancelSeats(
                    reference,
                    version,
                    List.of(describeFirstSeat(current.getValue().lines().getFirst())));
        }
        return new Command.Amend(reference, version, lineNumbers, List.of(drawLine()), null);
    }

    private LineSeat describeFirstSeat(BookedLine line) {
        if (line.seats().isEmpty()) {
            return new LineSeat(line.lineNumber());
        }
        Seat seat = line.seats().getFirst();
        Coach coach = context.oracle()
                .readState(new Query.GetDeparture(line.departure()))
                .getValue()
                .definition()
                .coaches()
                .get(seat.coachIndex());
        return new LineSeat(line.lineNumber(), coach.label(), coach.seatLabels().get(seat.seatIndex()));
    }

    private List<LineRequest> drawLines() {
        return random.nextInt(4) == 0 ? List.of(drawLine(), drawLine()) : List.of(drawLine());
    }

    private LineRequest drawLine() {
        LegRange range = drawRange();
        if (range.departure().equals(departures.getFirst()) && random.nextInt(4) == 0) {
            SaleOptions options = switch (random.nextInt(4)) {
                case 0 -> new SaleOptions("saver", false);
                case 1 -> new SaleOptions("bicycle", true);
                default ->
                    new SaleOptions(new SeatCriteria(
                            List.of(), List.of("WINDOW"), random.nextInt(4) == 0, Gender.fromCode(random.nextInt(3))));
            };
            return new LineRequest.BestAvailable(
                    range.departure(),
                    range.fromStop(),
                    range.toStop(),
                    random.nextInt(2),
                    random.nextInt(1, 3),
                    DepartureDefinition.ANY_HASH,
                    options);
        }
        return random.nextBoolean()
                ? new LineRequest.NamedSeats(range.departure(), range.fromStop(), range.toStop(), List.of(drawSeat()))
                : new LineRequest.BestAvailable(
                        range.departure(), range.fromStop(), range.toStop(), random.nextInt(2), random.nextInt(1, 3));
    }

    private LegRange drawRange() {
        int fromStop = random.nextInt(STOP_COUNT - 1);
        return new LegRange(drawDeparture(), fromStop, random.nextInt(fromStop + 1, STOP_COUNT));
    }

    private DepartureId drawDeparture() {
        return departures.get(random.nextInt(1 + random.nextInt(departures.size())));
    }

    private Seat drawSeat() {
        return new Seat(random.nextInt(COACHES.size()), random.nextInt(SEATS_PER_COACH));
    }

    private int drawHoldMillis() {
        return (int) context.drawLogUniform(100, 20_000);
    }

    private byte[] drawDetails() {
        byte[] details = new byte[random.nextInt(1 + random.nextInt(maxDetailsBytes + 1))];
        random.nextBytes(details);
        return details;
    }
}
