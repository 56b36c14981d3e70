package io.cinnabar.inventory.model;

import io.cinnabar.protocol.TimedIds;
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
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.ImportFence;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.LineSeat;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.QuotaChange;
import io.cinnabar.protocol.inventory.SaleOptions;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatAssignment;
import io.cinnabar.protocol.inventory.SeatCriteria;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws operations that are mostly valid for the model's current state, with few ids so that they collide. */
final class OperationGenerator {
    /** It ends in every time zone a minute after {@link #START_TIME}. */
    private static final LocalDate FIRST_DATE = LocalDate.of(2030, 1, 1);

    static final long START_TIME = Instant.parse("2030-01-02T11:59:00Z").toEpochMilli();

    private static final List<String> PROPERTIES = List.of("WINDOW", "TABLE", "WHEELCHAIR", "WHEELCHAIR_NO_SEAT");

    private final Random random;
    private final ModelInventory model;
    private final List<DepartureId> departures;
    private final List<BookingId> bookingIds;
    private final List<BookingReference> earlierReferences = new ArrayList<>();
    private final Map<DepartureId, Optional<DepartureState>> earlierStates = new HashMap<>();
    private final boolean hasLargeDepartures;
    private final boolean hasLayouts;
    private final int timedIdPercent;
    private long now = START_TIME;

    OperationGenerator(Random random, ModelInventory model) {
        this.random = random;
        this.model = model;
        timedIdPercent = chooseOne(List.of(0, 30, 90));
        hasLargeDepartures = random.nextInt(4) == 0;
        hasLayouts = random.nextInt(3) == 0;
        departures = IntStream.range(0, chooseOne(List.of(2, 3, 10)))
                .mapToObj(index -> new DepartureId("T" + index, FIRST_DATE.plusDays(chooseOne(List.of(0, 1, 1, 1)))))
                .toList();
        bookingIds = new ArrayList<>(
                createList(chooseOne(List.of(3, 12, 80)), () -> new BookingId(createIdHigh(), random.nextLong())));
    }

    /** Returns the next log time: often one at which a result changes, or a millisecond before. */
    long advanceTime(long logTime) {
        now = logTime + (isChosen(50) ? 0 : random.nextInt(100));
        if (isChosen(2)) {
            List<Long> boundaries = new ArrayList<>(List.of(now + random.nextInt(15_000)));
            long idHigh = chooseOne(bookingIds).high();
            if (TimedIds.isTimed(idHigh) && TimedIds.getExpiryTime(idHigh) < now + 60_000) {
                boundaries.add(TimedIds.getExpiryTime(idHigh) + 1);
            }
            chooseBooking()
                    .ifPresent(booking -> boundaries.addAll(
                            List.of(booking.expiryTime, booking.expiryTime + booking.retentionMillis)));
            DepartureDefinition definition = getDefinition(chooseOne(departures));
            Stream.concat(
                            Stream.of(definition.salesCloseTime(), definition.retireTime()),
                            new ModelDeparture(definition).listStopTimes().limit(2))
                    .filter(Objects::nonNull)
                    .forEach(time -> boundaries.add(time.toEpochMilli()));
            now = Math.max(now, chooseOne(boundaries) - random.nextInt(2));
        }
        return now;
    }

    Command<?> createCommand() {
        if (isChosen(1)) {
            return new Command.SetTimeZones(
                    Map.of("S" + random.nextInt(3), chooseOne(List.of("", "UTC", "Europe/Paris"))));
        }
        if (isChosen(12)) {
            Command.DepartureCommand command = createDepartureCommand(chooseOne(departures));
            if (command.getOpcode().canBeConditional() && isChosen(30)) {
                return new Command.Conditional(
                        new Precondition(
                                createTags(command.departure(), 60),
                                createTags(command.departure(), 20),
                                isChosen(80) ? null : isChosen(70)),
                        command);
            }
            return command.getOpcode().canBeFenced() && isChosen(50) ? addFence(command) : command;
        }
        Optional<ModelBooking> booking = chooseBooking();
        BookingReference reference = createReference(booking);
        int version = isChosen(50) ? 0 : booking.map(value -> value.version).orElse(1) + (isChosen(10) ? 1 : 0);
        return switch (random.nextInt(20)) {
            case 15 ->
                new Command.CancelSeats(
                        reference,
                        version,
                        createList(
                                1 + random.nextInt(2),
                                () -> booking.filter(found -> found.isLive(now) && isChosen(95))
                                        .map(found -> chooseOne(found.listSeats()))
                                        .orElse(new LineSeat(random.nextInt(2), "C0", "1"))));
            case 16 ->
                new Command.Amend(
                        reference,
                        version,
                        createLineNumbers(),
                        isChosen(50) ? List.of() : createLines(),
                        isChosen(80) ? null : createDetails());
            case 17 ->
                new Command.Amend(reference, version, Set.of(), createLines(), isChosen(80) ? null : createDetails());
            case 18, 19 -> createHoldExchange(reference, version);
            case 14 -> new Command.Reaccommodate(reference, version, createLineNumbers(), createLines());
            case 0, 1, 2 -> new Command.Hold(createBookingId(), createLines(), createHoldMillis());
            case 3, 4 -> new Command.Buy(createBookingId(), createLines(), createDetails());
            case 5, 6 -> new Command.Purchase(reference, version, createDetails());
            case 7 -> new Command.Extend(reference, version, createHoldMillis());
            case 8 -> new Command.Release(reference, version);
            case 9 -> new Command.Cancel(reference, version, createLineNumbers());
            case 10 -> new Command.EraseDetails(reference, version);
            default ->
                new Command.Exchange(
                        reference,
                        version,
                        createLineNumbers(),
                        isChosen(5) ? createMaximumLines() : createLines(),
                        isChosen(50) ? null : createDetails());
        };
    }

    Query<?> createQuery() {
        return switch (random.nextInt(12)) {
            case 11 -> new Query.GetQuotas(chooseOne(departures));
            case 10 ->
                isChosen(20)
                        ? new Query.GetTimeZones()
                        : new Query.GetTripStates(createList(1 + random.nextInt(3), this::createRange));
            case 9 -> new Query.GetImportRecord(isChosen(20) ? null : chooseOne(departures));
            case 8 ->
                new Query.GetSummaries(departures.stream()
                        .distinct()
                        .limit(1 + random.nextInt(8))
                        .toList());
            case 7 -> new Query.GetImportFence();
            case 6 ->
                new Query.ListDepartures(
                        new DepartureFilter(
                                createDate(1),
                                isChosen(80) ? null : FIRST_DATE.plusDays(1),
                                isChosen(80) ? null : chooseOne(departures).getTrain()),
                        isChosen(70)
                                ? DeparturePage.FIRST_CURSOR
                                : chooseOne(departures).getSegmentKey());
            case 0 -> new Query.GetAvailability(createList(1 + random.nextInt(3), this::createRange));
            case 1 -> new Query.GetSeatMap(createRange());
            case 2 ->
                new Query.GetManifest(
                        chooseOne(departures),
                        isChosen(60) ? null : chooseOne(bookingIds),
                        1 + random.nextInt(12),
                        isChosen(50));
            case 3 ->
                isChosen(30)
                        ? new Query.GetDeparture(chooseOne(departures))
                        : new Query.GetTaggedDeparture(chooseOne(departures));
            case 4 -> new Query.GetSellerBooking(createReference(chooseBooking()), "shop" + random.nextInt(2));
            default -> new Query.GetBooking(createReference(chooseBooking()));
        };
    }

    private Command<?> createHoldExchange(BookingReference reference, int version) {
        Optional<ModelBooking> hold = chooseBooking()
                .filter(found -> found.status == BookingStatus.HELD)
                .or(this::chooseBooking);
        BookingReference holdReference = createReference(hold);
        return holdReference.id().equals(reference.id())
                ? new Command.Hold(createBookingId(), createLines(), createHoldMillis())
                : new Command.ExchangeForHold(
                        reference,
                        version,
                        isChosen(30) ? Set.of() : createLineNumbers(),
                        holdReference,
                        isChosen(80) ? 0 : 1,
                        isChosen(50) ? null : createDetails());
    }

    private Precondition.Tags createTags(DepartureId departure, int percent) {
        if (!isChosen(percent)) {
            return null;
        }
        return isChosen(20)
                ? Precondition.Tags.ANY
                : new Precondition.Tags(
                        false, List.of(model.getLastTag(chooseOne(departures)), model.getLastTag(departure)));
    }

    private Command<?> addFence(Command.DepartureCommand command) {
        ImportFence expectedFence = isChosen(70)
                ? model.getFence()
                : new ImportFence(random.nextInt(3), model.getFence().commandCount() - random.nextInt(2));
        Command.FencedImport fenced = new Command.FencedImport(1 + random.nextInt(2), expectedFence, command);
        if (isChosen(60)) {
            return fenced;
        }
        byte[] record = new byte[isChosen(50) ? 0 : 1 + random.nextInt(Limits.MAX_DEPARTURE_RECORD_BYTES)];
        random.nextBytes(record);
        return record.length > 0 && isChosen(20)
                ? new Command.SetFeedRecords(fenced.importId(), expectedFence, record)
                : new Command.RecordedImport(fenced, record, isChosen(40));
    }

    private Command.DepartureCommand createDepartureCommand(DepartureId departure) {
        DepartureDefinition definition = getDefinition(departure);
        return switch (random.nextInt(22)) {
            case 19, 20, 21 -> new Command.SetQuotas(departure, createQuotaChange());
            case 15, 16 ->
                new Command.SetCancelled(
                        departure,
                        new Cancellation(isChosen(50), createList(random.nextInt(3), () -> random.nextInt(5))),
                        isChosen(30),
                        createHash(definition));
            case 17, 18 -> createReseating(mutateDefinition(definition));
            case 0, 1 -> new Command.SetSalesOpen(departure, isChosen(70));
            case 2 ->
                new Command.SetSeatsBlocked(
                        departure, createSeats(definition, 3), isChosen(40), createHash(definition));
            case 3 ->
                new Command.RetireDeparture(
                        departure,
                        isChosen(50)
                                ? random.nextInt(2)
                                : model.findDeparture(departure)
                                        .map(found -> found.countPurchasedBookings(now))
                                        .orElse(0));
            case 4, 5 ->
                new Command.ImportDeparture(
                        isChosen(40) ? definition : mutateDefinition(definition),
                        "feed " + random.nextInt(2),
                        chooseState(departure).orElse(null));
            case 6 ->
                new Command.WithdrawDeparture(
                        departure, chooseState(departure).orElse(new DepartureState(DepartureState.Status.OPEN, 1)));
            case 7 -> new Command.SetDelay(departure, random.nextInt(3));
            case 8, 9 -> createReplacement(definition);
            case 10 ->
                new Command.SuspendDeparture(
                        departure,
                        "feed " + random.nextInt(3),
                        chooseState(departure).orElse(new DepartureState(DepartureState.Status.OPEN, 1)),
                        isChosen(70));
            default -> new Command.LoadDeparture(isChosen(10) ? definition : mutateDefinition(definition));
        };
    }

    private QuotaChange createQuotaChange() {
        List<Quota> quotas = new ArrayList<>();
        List<String> removedNames = new ArrayList<>();
        int firstNumber = isChosen(3) ? 2 : 0;
        for (int number = firstNumber; number < (firstNumber == 0 ? 3 : 66); number++) {
            boolean isWithoutSeat = isChosen(number == 0 ? 90 : 5);
            if (firstNumber == 0 && isChosen(15)) {
                removedNames.add("Q" + number);
            } else {
                String travelClass = isWithoutSeat || firstNumber > 0 || isChosen(70)
                        ? null
                        : chooseOne(List.of("standard", "first"));
                quotas.add(new Quota("Q" + number, random.nextInt(isChosen(80) ? 8 : 200), travelClass, isWithoutSeat));
            }
        }
        return new QuotaChange(quotas, removedNames);
    }

    private SaleOptions createOptions(DepartureId departure, boolean hasNamedSeats) {
        boolean hasQuotas = model.findDeparture(departure)
                .filter(found -> !found.quotas.isEmpty())
                .isPresent();
        if (!isChosen(hasQuotas ? 40 : 1)) {
            return new SaleOptions(
                    null, false, createCriteria(hasNamedSeats), !hasNamedSeats && isChosen(5) ? random.nextInt(8) : 0);
        }
        int number = isChosen(2) ? 65 : random.nextInt(3);
        boolean isWithoutSeat = !hasNamedSeats && isChosen(number == 0 ? 90 : 5);
        return new SaleOptions(
                "Q" + number, isWithoutSeat, isWithoutSeat ? SeatCriteria.NONE : createCriteria(hasNamedSeats));
    }

    private Command.DepartureCommand createReseating(DepartureDefinition definition) {
        List<Seat> seats = new ModelDeparture(definition).listSeats();
        List<SeatAssignment> assignments = new ArrayList<>();
        model.findDeparture(definition.id())
                .ifPresent(departure -> departure
                        .listLiveBookings(now)
                        .forEach(booking -> booking.lines.forEach((lineNumber, line) -> {
                            if (isChosen(line.departure() == departure ? 40 : 1)) {
                                assignments.add(new SeatAssignment(
                                        booking.id,
                                        booking.version + (isChosen(2) ? 1 : 0),
                                        lineNumber,
                                        createList(isChosen(2) ? 1 : line.countTickets(), () -> chooseOne(seats))));
                            }
                        })));
        return new Command.ReseatDeparture(definition, assignments);
    }

    private Command.DepartureCommand createReplacement(DepartureDefinition definition) {
        DepartureDefinition replacement = mutateDefinition(definition);
        List<Integer> newStopIndexes = new ArrayList<>();
        definition
                .stops()
                .forEach(stop -> newStopIndexes.add(
                        isChosen(90)
                                ? replacement.findStop(stop.code(), 0)
                                : random.nextInt(-1, replacement.stops().size())));
        if (isChosen(5)) {
            newStopIndexes.subList(2, newStopIndexes.size()).clear();
        }
        return new Command.ReplaceDeparture(
                replacement,
                "feed " + random.nextInt(2),
                chooseState(definition.id()).orElse(new DepartureState(DepartureState.Status.OPEN, 1)),
                isChosen(30),
                newStopIndexes);
    }

    /** Returns the departure's current state, or sometimes an earlier one. */
    private Optional<DepartureState> chooseState(DepartureId departure) {
        Optional<DepartureState> earlier = earlierStates.getOrDefault(departure, Optional.empty());
        earlierStates.put(departure, model.findState(departure));
        return isChosen(25) ? earlier : model.findState(departure);
    }

    private LocalDate createDate(int maxDayCount) {
        return isChosen(70) ? null : FIRST_DATE.plusDays(random.nextInt(maxDayCount + 1));
    }

    private DepartureDefinition getDefinition(DepartureId id) {
        return model.findDeparture(id)
                .map(departure -> departure.definition)
                .orElseGet(() -> new DepartureDefinition(
                        id,
                        createList(random.nextInt(2, hasLargeDepartures ? 129 : 7), this::createStop),
                        IntStream.range(0, random.nextInt(1, hasLargeDepartures && isChosen(20) ? 33 : 5))
                                .mapToObj(index -> createCoach("C" + index))
                                .toList()));
    }

    private DepartureDefinition mutateDefinition(DepartureDefinition definition) {
        List<Stop> stops = new ArrayList<>(definition.stops());
        List<Coach> coaches = new ArrayList<>(definition.coaches());
        int coachIndex = random.nextInt(coaches.size());
        Coach coach = coaches.get(coachIndex);
        switch (random.nextInt(4)) {
            case 0 -> mutateList(stops, 2, Limits.MAX_STOPS, createStop());
            case 1 -> mutateList(coaches, 1, Limits.MAX_COACHES, createCoach("N" + random.nextLong()));
            case 2 ->
                coaches.set(coachIndex, hasLayouts && isChosen(50) ? addLayout(coach) : createCoach(coach.label()));
            default -> {
                List<String> labels = new ArrayList<>(coach.seatLabels());
                mutateList(labels, 1, Limits.MAX_SEATS_PER_COACH, "S" + random.nextLong());
                coaches.set(coachIndex, new Coach(coach.label(), coach.travelClass(), coach.kind(), labels));
            }
        }
        if (isChosen(40)) {
            stops.replaceAll(stop -> new Stop(
                    stop.code(), "", createStopTime(), createStopTime(), stop.pickupAllowed(), stop.dropOffAllowed()));
        }
        return new DepartureDefinition(definition.id(), stops, coaches, createTime(), createTime());
    }

    private Instant createStopTime() {
        return isChosen(50) ? null : Instant.ofEpochMilli(now + random.nextInt(-2000, 25_000));
    }

    private <T> void mutateList(List<T> list, int minSize, int maxSize, T newElement) {
        if (isChosen(35) && list.size() < maxSize) {
            list.add(random.nextInt(list.size() + 1), newElement);
        } else if (isChosen(45) && list.size() > minSize) {
            list.remove(random.nextInt(list.size()));
        } else {
            Collections.swap(list, random.nextInt(list.size()), random.nextInt(list.size()));
        }
    }

    private Instant createTime() {
        return isChosen(85) ? null : Instant.ofEpochMilli(now + random.nextInt(-2000, 30_000));
    }

    private Stop createStop() {
        return new Stop("S" + random.nextInt(hasLargeDepartures ? 200 : 8), "", null, null, isChosen(95), isChosen(95));
    }

    private Coach createCoach(String label) {
        int seatCount = random.nextInt(1, hasLargeDepartures && isChosen(30) ? 257 : 12);
        Coach coach = Coach.createNumbered(label, isChosen(70) ? "standard" : "first", seatCount);
        if (hasLayouts && isChosen(80)) {
            return addLayout(coach);
        }
        return isChosen(80) ? coach : new Coach(label, coach.travelClass(), Coach.Kind.BERTHS, coach.seatLabels());
    }

    private Coach addLayout(Coach coach) {
        List<String> labels = coach.seatLabels();
        Map<String, List<String>> properties = new HashMap<>();
        for (String property : PROPERTIES) {
            properties.put(
                    property,
                    labels.stream()
                            .filter(_ -> isChosen(property.startsWith("WHEELCHAIR") ? 6 : 40))
                            .toList());
        }
        List<List<String>> compartments = new ArrayList<>();
        int percent = chooseOne(List.of(0, 70, 100));
        for (int start = 0, end; start < labels.size(); start = end) {
            end = Math.min(labels.size(), start + random.nextInt(1, isChosen(5) ? 65 : 5));
            if (isChosen(percent)) {
                compartments.add(labels.subList(start, end));
            }
        }
        return new Coach(coach.label(), coach.travelClass(), coach.kind(), labels, properties, compartments);
    }

    private SeatCriteria createCriteria(boolean hasNamedSeats) {
        return !isChosen(hasLayouts ? 50 : 1)
                ? SeatCriteria.NONE
                : new SeatCriteria(
                        PROPERTIES.stream().filter(_ -> isChosen(8)).toList(),
                        PROPERTIES.stream()
                                .filter(_ -> !hasNamedSeats && isChosen(30))
                                .toList(),
                        !hasNamedSeats && isChosen(20),
                        isChosen(50) ? null : chooseOne(List.of(Gender.values())));
    }

    private List<LineRequest> createLines() {
        int lineCount = isChosen(3) ? random.nextInt(1, 33) : chooseOne(List.of(1, 1, 2, 3));
        int maxSeatCount = Math.min(isChosen(15) ? 64 : 3, 64 / lineCount);
        List<LineRequest> lines = createList(lineCount, () -> createLine(maxSeatCount));
        return lines.stream().map(LineRequest::departure).distinct().count() <= 8 ? lines : lines.subList(0, 8);
    }

    /** Returns as many lines as a booking can have, so that an exchange that keeps another line is too large. */
    private List<LineRequest> createMaximumLines() {
        LegRange range = createRange();
        return Collections.nCopies(
                32, new LineRequest.BestAvailable(range.departure(), range.fromStop(), range.toStop(), 0, 1));
    }

    private LineRequest createLine(int maxSeatCount) {
        LegRange range = createRange();
        DepartureDefinition definition = getDefinition(range.departure());
        int hash = createHash(definition);
        if (isChosen(40)) {
            return new LineRequest.NamedSeats(
                    range.departure(),
                    range.fromStop(),
                    range.toStop(),
                    createSeats(definition, maxSeatCount),
                    hash,
                    createOptions(range.departure(), true));
        }
        int classIndex =
                random.nextInt(isChosen(3) ? 3 : definition.getClasses().size());
        return new LineRequest.BestAvailable(
                range.departure(),
                range.fromStop(),
                range.toStop(),
                classIndex,
                1 + random.nextInt(maxSeatCount),
                hash,
                createOptions(range.departure(), false));
    }

    private LegRange createRange() {
        DepartureId departure = chooseOne(departures);
        int toStop = random.nextInt(
                1,
                isChosen(2)
                        ? Limits.MAX_STOPS
                        : getDefinition(departure).stops().size());
        return new LegRange(departure, random.nextInt(toStop), toStop);
    }

    private List<Seat> createSeats(DepartureDefinition definition, int maxSeatCount) {
        List<Seat> seats = new ModelDeparture(definition).listSeats();
        return createList(
                        1 + random.nextInt(maxSeatCount),
                        () -> isChosen(1) ? new Seat(random.nextInt(6), random.nextInt(14)) : chooseOne(seats))
                .stream()
                .distinct()
                .toList();
    }

    /** Returns the high half of an opaque id, or of a timed one that expires soon or near the end of the window. */
    long createIdHigh() {
        if (!isChosen(timedIdPercent)) {
            return random.nextInt(3) - 1L;
        }
        long lifetimeSeconds = isChosen(5) ? TimedIds.MAX_LIFETIME.toSeconds() : random.nextLong(isChosen(70) ? 4 : 60);
        return TimedIds.createHigh(now / 1000 + lifetimeSeconds + random.nextInt(2));
    }

    /** An id is used up once its booking ends, so most new bookings replace one. */
    private BookingId createBookingId() {
        int index = random.nextInt(bookingIds.size());
        if (isChosen(60)) {
            bookingIds.set(index, new BookingId(createIdHigh(), random.nextLong()));
        }
        return bookingIds.get(index);
    }

    private int createHash(DepartureDefinition definition) {
        return isChosen(70) ? 0 : definition.computeHash() + (isChosen(5) ? 1 : 0);
    }

    private Optional<ModelBooking> chooseBooking() {
        return model.findDeparture(chooseOne(departures))
                .map(departure -> List.copyOf(departure.bookings.values()))
                .filter(bookings -> !bookings.isEmpty())
                .map(this::chooseOne);
    }

    private BookingReference createReference(Optional<ModelBooking> booking) {
        if (booking.isEmpty() || isChosen(15)) {
            return new BookingReference(
                    booking.map(value -> value.id).orElse(chooseOne(bookingIds)), chooseOne(departures));
        }
        earlierReferences.add(booking.get()
                .getReference(isChosen(50) ? Set.of() : booking.get().coachMasks.keySet()));
        return isChosen(85)
                ? earlierReferences.getLast()
                : earlierReferences.get(Math.max(0, earlierReferences.size() - 1 - random.nextInt(50)));
    }

    private Set<Integer> createLineNumbers() {
        List<Integer> lineNumbers = createList(random.nextInt(3), () -> random.nextInt(isChosen(80) ? 2 : 5));
        return lineNumbers.isEmpty() ? Command.ALL_LINES : Set.copyOf(lineNumbers);
    }

    private int createHoldMillis() {
        return 1 + random.nextInt(isChosen(50) ? 3000 : 30_000);
    }

    private byte[] createDetails() {
        byte[] details = new byte[isChosen(10) ? 0 : random.nextInt(4000)];
        random.nextBytes(details);
        return details;
    }

    private boolean isChosen(int percent) {
        return random.nextInt(100) < percent;
    }

    private <T> T chooseOne(List<T> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }

    private static <T> List<T> createList(int size, Supplier<T> factory) {
        return Stream.generate(factory).limit(size).toList();
    }
}
