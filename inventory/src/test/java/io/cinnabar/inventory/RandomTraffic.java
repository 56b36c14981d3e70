package io.cinnabar.inventory;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DeparturePage;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.ImportFence;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.LineSeat;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.QuotaChange;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.SaleOptions;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatAssignment;
import io.cinnabar.protocol.inventory.SeatCriteria;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Seeded operations of every kind on a few small departures, so that ids, seats and references often collide. */
final class RandomTraffic {
    static final List<DepartureId> DEPARTURES = IntStream.range(0, 4)
            .mapToObj(index -> InventoryTestBase.createDepartureId("T" + index))
            .toList();

    private final SplittableRandom random;
    private final List<BookingReference> references = new ArrayList<>();
    private final Map<DepartureId, DepartureState> states = new HashMap<>();
    private final ArrayDeque<Command<?>> plannedCommands = new ArrayDeque<>();
    private ImportFence fence = ImportFence.INITIAL;
    private DepartureId lastRetiredDeparture;
    private int unconfirmedBookingCount;
    private Receipt lastSale;

    /** A departure accepts an id only once, so {@link #createCommand} moves the range of ids. */
    private int createdCommandCount;

    RandomTraffic(long seed) {
        random = new SplittableRandom(seed);
        references.add(new BookingReference(createId(), DEPARTURES.getFirst()));
    }

    /** Keeps the reference of a receipt, or the states of a list, for later operations. */
    void recordResult(Result<?> result) {
        unconfirmedBookingCount =
                result.isAccepted() ? 0 : result.getRejection().bookingCount();
        if (result.isAccepted() && result.getValue() instanceof DeparturePage page) {
            page.departures().forEach(summary -> states.put(summary.id(), summary.state()));
        }
        if (result.isAccepted() && result.getValue() instanceof ImportFence currentFence) {
            fence = currentFence;
        }
        if (result.isAccepted() && result.getValue() instanceof Receipt receipt) {
            references.add(receipt.reference());
            lastSale = receipt.addedLines().isEmpty()
                            || receipt.addedLines().getFirst().seats().isEmpty()
                    ? lastSale
                    : receipt;
            if (references.size() > 40) {
                references.remove(random.nextInt(references.size()));
            }
        }
    }

    /** Creates a command of any kind. Draw a new kind here, not in {@link #createFirstReleaseCommand}. */
    Command<?> createCommand(long now) {
        createdCommandCount++;
        if (unconfirmedBookingCount > 0) {
            return new Command.RetireDeparture(lastRetiredDeparture, unconfirmedBookingCount);
        }
        if (!plannedCommands.isEmpty()) {
            return plannedCommands.remove();
        }
        if (createdCommandCount % 13 == 0) {
            return createLayoutCommand(now);
        }
        if (createdCommandCount % 12 == 0) {
            return createQuotaCommand();
        }
        if (createdCommandCount % 500 == 0) {
            return new Command.SetTimeZones(Map.of("S" + random.nextInt(3), random.nextBoolean() ? "" : "UTC"));
        }
        if (lastSale != null && random.nextInt(15) == 0) {
            return createAmendment();
        }
        if (lastSale != null && random.nextInt(25) == 0) {
            return createDisruptionCommand(now);
        }
        if (random.nextInt(20) > 0) {
            Command<?> command = createFirstReleaseCommand(now);
            if (command instanceof Command.RetireDeparture retire) {
                lastRetiredDeparture = retire.departure();
            }
            return command instanceof Command.LoadDeparture load
                    ? new Command.LoadDeparture(addArrival(load.definition()))
                    : command;
        }
        DepartureDefinition definition = addArrival(createDefinition(now));
        DepartureState state = states.get(definition.id());
        // Records end the acceptance of plain fenced imports, so they start later.
        int choiceCount = fence.commandCount() == 0 ? 7 : fence.commandCount() < 5 ? 8 : 9;
        return switch (random.nextInt(state == null ? 4 : choiceCount)) {
            case 8 -> new Command.SetFeedRecords(1 + random.nextInt(2), fence, new byte[1 + random.nextInt(5000)]);
            case 7 ->
                new Command.RecordedImport(
                        new Command.FencedImport(
                                1 + random.nextInt(2), fence, new Command.ImportDeparture(definition, "feed", state)),
                        new byte[100 * random.nextInt(2)],
                        random.nextBoolean());
            case 6 ->
                new Command.FencedImport(
                        1 + random.nextInt(2), fence, new Command.ImportDeparture(definition, "feed", state));
            case 4 -> new Command.SuspendDeparture(definition.id(), "suspended", state, random.nextBoolean());
            case 5 ->
                new Command.ReplaceDeparture(
                        definition,
                        "feed",
                        state,
                        random.nextBoolean(),
                        IntStream.range(0, definition.stops().size()).boxed().toList());
            case 0 -> new Command.SetDelay(definition.id(), random.nextInt(2));
            case 2 -> {
                lastRetiredDeparture = definition.id();
                plannedCommands.add(new Precondition(Precondition.Tags.ANY, null, null)
                        .applyTo(new Command.SetSalesOpen(definition.id(), false)));
                plannedCommands.add(new Command.RetireDeparture(definition.id()));
                plannedCommands.add(new Command.LoadDeparture(definition));
                yield new Command.LoadDeparture(definition);
            }
            case 1 ->
                state == null
                        ? new Command.LoadDeparture(definition)
                        : new Command.WithdrawDeparture(definition.id(), state);
            default -> new Command.ImportDeparture(definition, "feed", state);
        };
    }

    /** The sequence for a seed must not change: {@link FormatMigrationTests} has its checksums from release 0.1.0. */
    Command<?> createFirstReleaseCommand(long now) {
        BookingReference reference = chooseReference();
        int version = random.nextInt(10) == 0 ? random.nextInt(4) : Command.ANY_VERSION;
        Set<Integer> lineNumbers = random.nextBoolean() ? Command.ALL_LINES : Set.of(random.nextInt(2));
        return switch (random.nextInt(20)) {
            case 0, 1, 2, 3 -> new Command.Hold(createId(), createLines(), random.nextInt(1, 3000));
            case 4, 5 -> new Command.Buy(createId(), createLines(), createDetails());
            case 6, 7, 8 -> new Command.Purchase(reference, version, createDetails());
            case 9 -> new Command.Extend(reference, version, random.nextInt(1, 3000));
            case 10 -> new Command.Release(reference, version);
            case 11, 12, 13, 14 -> new Command.Cancel(reference, version, lineNumbers);
            case 15, 16, 17 ->
                new Command.Exchange(
                        reference, version, lineNumbers, createLines(), random.nextBoolean() ? null : createDetails());
            case 18 -> new Command.EraseDetails(reference, version);
            default -> createDepartureCommand(now);
        };
    }

    Query<?> createQuery() {
        return switch (random.nextInt(7)) {
            case 6 -> new Query.GetImportFence();
            case 5 ->
                new Query.ListDepartures(
                        DepartureFilter.ALL,
                        DEPARTURES.get(random.nextInt(DEPARTURES.size())).getSegmentKey());
            case 0 -> new Query.GetBooking(chooseReference());
            case 1 -> new Query.GetAvailability(List.of(createRange(), createRange()));
            case 2 -> new Query.GetSeatMap(createRange());
            case 3 ->
                new Query.GetManifest(
                        chooseDeparture(), random.nextBoolean() ? null : createId(), 5, random.nextBoolean());
            default -> createRareQuery();
        };
    }

    private Query<?> createRareQuery() {
        return switch (random.nextInt(8)) {
            case 0 -> new Query.GetSellerBooking(chooseReference(), "shop");
            case 1 -> new Query.GetTripStates(List.of(createRange(), createRange()));
            case 2 -> new Query.GetTimeZones();
            case 3 -> new Query.GetQuotas(chooseDeparture());
            case 4 -> new Query.GetTaggedDeparture(chooseDeparture());
            case 5 -> new Query.GetImportRecord(random.nextBoolean() ? null : chooseDeparture());
            case 6 -> new Query.GetSummaries(DEPARTURES.subList(random.nextInt(DEPARTURES.size()), DEPARTURES.size()));
            default -> new Query.GetDeparture(chooseDeparture());
        };
    }

    private Command<?> createLayoutCommand(long now) {
        if (random.nextInt(4) == 0) {
            DepartureDefinition plain = addArrival(createDefinition(now));
            List<Coach> coaches = plain.coaches().stream()
                    .map(coach -> new Coach(
                            coach.label(),
                            coach.travelClass(),
                            coach.kind(),
                            coach.seatLabels(),
                            Map.of("WINDOW", List.of("1", "4"), "WHEELCHAIR", List.of("8")),
                            List.of(List.of("1", "2"), List.of("3", "4", "5"))))
                    .toList();
            return new Command.LoadDeparture(
                    new DepartureDefinition(plain.id(), plain.stops(), coaches, null, plain.retireTime()));
        }
        LegRange range = createRange();
        SeatCriteria criteria = new SeatCriteria(
                List.of(), List.of("WINDOW"), random.nextInt(3) == 0, Gender.fromCode(random.nextInt(3)));
        return new Command.Hold(
                createId(),
                List.of(new LineRequest.BestAvailable(
                        range.departure(),
                        range.fromStop(),
                        range.toStop(),
                        0,
                        random.nextInt(1, 3),
                        0,
                        new SaleOptions(criteria))),
                random.nextInt(1, 3000));
    }

    private Command<?> createQuotaCommand() {
        LegRange range = createRange();
        int number = random.nextInt(3);
        List<LineRequest> lines = List.of(new LineRequest.BestAvailable(
                range.departure(),
                range.fromStop(),
                range.toStop(),
                0,
                random.nextInt(1, 4),
                0,
                new SaleOptions("Q" + number, number == 0)));
        return switch (random.nextInt(8)) {
            case 0 -> new Command.SetQuotas(range.departure(), new QuotaChange(List.of(), List.of("Q" + number)));
            case 1, 2, 3 ->
                new Command.SetQuotas(
                        range.departure(),
                        new QuotaChange(
                                List.of(new Quota("Q" + number, random.nextInt(10), null, number == 0)), List.of()));
            case 4, 5 -> new Command.Hold(createId(), lines, random.nextInt(1, 3000));
            default -> new Command.Buy(createId(), lines, createDetails());
        };
    }

    private Command<?> createAmendment() {
        BookingReference reference = chooseReference();
        Set<Integer> lineNumbers = random.nextBoolean() ? Set.of() : Set.of(random.nextInt(2));
        byte[] details = random.nextBoolean() ? null : createDetails();
        return switch (random.nextInt(reference.id().equals(lastSale.reference().id()) ? 3 : 4)) {
            case 0 -> {
                BookedLine line = lastSale.addedLines().getFirst();
                String seatLabel = Integer.toString(
                        line.seats().stream().mapToInt(Seat::seatIndex).max().orElse(0) + 1);
                yield new Command.CancelSeats(
                        lastSale.reference(),
                        Command.ANY_VERSION,
                        List.of(new LineSeat(line.lineNumber(), Integer.toString(random.nextInt(1, 4)), seatLabel)));
            }
            case 1 -> new Command.Amend(reference, Command.ANY_VERSION, Set.of(0), List.of(), details);
            case 2 -> new Command.Amend(reference, Command.ANY_VERSION, lineNumbers, createLines(), details);
            default ->
                new Command.ExchangeForHold(
                        reference,
                        Command.ANY_VERSION,
                        lineNumbers,
                        lastSale.reference(),
                        Command.ANY_VERSION,
                        details);
        };
    }

    private Command<?> createDisruptionCommand(long now) {
        return switch (random.nextInt(6)) {
            case 0 -> {
                DepartureId departure = chooseDeparture();
                Cancellation scope = new Cancellation(random.nextBoolean(), List.of(random.nextInt(7)));
                plannedCommands.add(createFirstReleaseCommand(now));
                plannedCommands.add(new Command.SetCancelled(departure, scope, false, DepartureDefinition.ANY_HASH));
                yield new Command.SetCancelled(departure, scope, true, DepartureDefinition.ANY_HASH);
            }
            case 4 -> {
                Command.SetSeatsBlocked block =
                        new Command.SetSeatsBlocked(chooseDeparture(), List.of(createSeat()), true);
                plannedCommands.add(new Command.SetSeatsBlocked(block.departure(), block.seats(), false));
                yield block;
            }
            case 1, 2, 3 -> createReseating(addArrival(createDefinition(now)));
            default ->
                new Command.Reaccommodate(chooseReference(), Command.ANY_VERSION, Command.ALL_LINES, createLines());
        };
    }

    private Command<?> createReseating(DepartureDefinition model) {
        BookedLine line = lastSale.addedLines().getFirst();
        List<Seat> seats = line.seats().stream()
                .map(_ -> new Seat(random.nextInt(3), random.nextInt(8)))
                .toList();
        return new Command.ReseatDeparture(
                new DepartureDefinition(line.departure(), model.stops(), model.coaches(), null, model.retireTime()),
                List.of(new SeatAssignment(lastSale.reference().id(), lastSale.version(), line.lineNumber(), seats)));
    }

    private Command<?> createDepartureCommand(long now) {
        return switch (random.nextInt(10)) {
            case 0, 1, 2, 3 -> new Command.LoadDeparture(createDefinition(now));
            case 4, 5, 6, 7 -> new Command.SetSalesOpen(chooseDeparture(), random.nextInt(5) > 0);
            case 8 -> new Command.SetSeatsBlocked(chooseDeparture(), List.of(createSeat()), random.nextBoolean());
            default -> new Command.RetireDeparture(chooseDeparture());
        };
    }

    private DepartureDefinition createDefinition(long now) {
        List<Coach> coaches = new ArrayList<>(List.of(
                Coach.createNumbered("1", "standard", random.nextInt(60, 70)),
                Coach.createNumbered("2", "standard", 9),
                Coach.createNumbered("3", "first", 8)));
        Collections.rotate(coaches, random.nextInt(3));
        List<Stop> stops = new ArrayList<>(InventoryTestBase.createStops(6));
        if (random.nextInt(3) == 0) {
            stops.add(
                    random.nextInt(6),
                    new Stop("S" + random.nextInt(8), "", Instant.ofEpochMilli(now), null, random.nextBoolean(), true));
        }
        return new DepartureDefinition(
                chooseDeparture(), stops, coaches, null, Instant.ofEpochMilli(now + random.nextInt(60_000)));
    }

    /** Lets the train arrive at its retire time, since it does not retire before it has arrived. */
    private static DepartureDefinition addArrival(DepartureDefinition definition) {
        List<Stop> stops = new ArrayList<>(definition.stops());
        stops.add(new Stop("end", "", definition.retireTime(), null, false, true));
        return new DepartureDefinition(definition.id(), stops, definition.coaches(), null, definition.retireTime());
    }

    private List<LineRequest> createLines() {
        return IntStream.range(0, random.nextBoolean() ? 1 : random.nextInt(1, 4))
                .mapToObj(index -> createLine())
                .toList();
    }

    private LineRequest createLine() {
        LegRange range = createRange();
        return random.nextBoolean()
                ? new LineRequest.BestAvailable(
                        range.departure(), range.fromStop(), range.toStop(), random.nextInt(2), random.nextInt(1, 5))
                : new LineRequest.NamedSeats(
                        range.departure(), range.fromStop(), range.toStop(), List.of(createSeat()));
    }

    private LegRange createRange() {
        int fromStop = random.nextInt(5);
        return new LegRange(chooseDeparture(), fromStop, random.nextInt(fromStop + 1, 6));
    }

    private Seat createSeat() {
        return new Seat(random.nextInt(3), random.nextInt(9));
    }

    private byte[] createDetails() {
        byte[] details = new byte[random.nextInt(8) == 0 ? random.nextInt(3000) : random.nextInt(20)];
        random.nextBytes(details);
        return details;
    }

    private BookingId createId() {
        return new BookingId(0, createdCommandCount / 2 + random.nextInt(500));
    }

    private DepartureId chooseDeparture() {
        return DEPARTURES.get(random.nextInt(DEPARTURES.size()));
    }

    private BookingReference chooseReference() {
        BookingReference reference = references.get(random.nextInt(references.size()));
        return random.nextInt(8) == 0 ? new BookingReference(reference.id(), chooseDeparture()) : reference;
    }
}
