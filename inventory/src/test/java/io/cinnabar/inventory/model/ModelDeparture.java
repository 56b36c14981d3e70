package io.cinnabar.inventory.model;

import static io.cinnabar.inventory.model.RejectedException.rejectIf;

import io.cinnabar.inventory.model.ModelBooking.Line;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureState.Origin;
import io.cinnabar.protocol.inventory.DepartureState.Status;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.LineTerms;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.QuotaChange;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.SaleOptions;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatAssignment;
import io.cinnabar.protocol.inventory.SeatCriteria;
import io.cinnabar.protocol.inventory.SeatMap;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A departure of the naive model. It derives the state of a seat from the bookings, every time. */
final class ModelDeparture {
    final SortedMap<BookingId, ModelBooking> bookings = new TreeMap<>();
    final SortedMap<String, Quota> quotas = new TreeMap<>();
    Set<Seat> blockedSeats = new HashSet<>();
    DepartureDefinition definition;
    Status status = Status.OPEN;
    Origin origin = Origin.OPERATOR;
    String importSource = "";
    byte[] importRecord = new byte[0];
    int importedHash;
    boolean isRemovedFromTimetable;
    int delayMinutes;
    boolean isCancelled;
    Set<Integer> cancelledStops = new HashSet<>();

    ModelDeparture(DepartureDefinition definition) {
        this.definition = definition;
    }

    static boolean hasPassed(Instant time, long now) {
        return time != null && now >= time.toEpochMilli();
    }

    long getKey() {
        return definition.id().getSegmentKey();
    }

    boolean isSalesOpen(long now) {
        return status == Status.OPEN && !isCancelled && !isPastCloseTime(now);
    }

    boolean isPastCloseTime(long now) {
        return hasPassed(definition.salesCloseTime(), now)
                || IntStream.range(0, definition.stops().size() - 1).allMatch(stop -> hasLeft(stop, now));
    }

    boolean hasArrived(long now) {
        return IntStream.range(0, definition.stops().size()).allMatch(stop -> hasLeft(stop, now));
    }

    boolean isPastRetireTime(long now) {
        return hasPassed(definition.retireTime(), now) && hasArrived(now);
    }

    boolean hasLeft(int stopIndex, long now) {
        return stopIndex < definition.stops().size()
                && hasPassed(getLeaveTime(stopIndex), now - delayMinutes * 60_000L);
    }

    /** Returns the scheduled time. */
    private Instant getLeaveTime(int stopIndex) {
        List<Stop> stops = definition.stops();
        Stop stop = stops.get(stopIndex);
        return Stream.concat(
                        Stream.of(stop.departureTime(), stop.arrivalTime()),
                        stops.stream()
                                .skip(stopIndex + 1L)
                                .flatMap(later -> Stream.of(later.arrivalTime(), later.departureTime())))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(() -> Stream.concat(listStopTimes(), Stream.of(getServiceDateEnd()))
                        .max(Instant::compareTo)
                        .orElseThrow());
    }

    /** A stop without a time is left at the next time that follows, which can be an arrival after its departure. */
    Instant getArrivalTime() {
        return IntStream.range(0, definition.stops().size())
                .mapToObj(this::getLeaveTime)
                .max(Instant::compareTo)
                .orElseThrow()
                .plusSeconds(60L * delayMinutes);
    }

    Instant getServiceDateEnd() {
        return definition.id().getServiceDate().plusDays(1).atStartOfDay().toInstant(ZoneOffset.ofHours(-12));
    }

    Stream<Instant> listStopTimes() {
        return definition.stops().stream()
                .map(stop -> stop.departureTime() == null ? stop.arrivalTime() : stop.departureTime())
                .filter(Objects::nonNull);
    }

    DepartureState getState() {
        return new DepartureState(
                status,
                definition.computeHash(),
                origin,
                importSource,
                importedHash,
                isRemovedFromTimetable,
                delayMinutes,
                getCancellation());
    }

    Cancellation getCancellation() {
        return new Cancellation(isCancelled, List.copyOf(cancelledStops));
    }

    Change setCancelled(Command.SetCancelled command) {
        checkDefinitionHash(command.definitionHash());
        List<Integer> stops = command.scope().stopIndexes();
        rejectIf(stops.stream().anyMatch(stop -> stop >= definition.stops().size()), Cause.STOP_NOT_FOUND);
        boolean isChanged = command.cancelled() ? cancelledStops.addAll(stops) : cancelledStops.removeAll(stops);
        if (command.scope().isWhole() && isCancelled != command.cancelled()) {
            isCancelled = command.cancelled();
            isChanged = true;
        }
        return isChanged ? Change.UPDATED : Change.UNCHANGED;
    }

    boolean isDisrupted(int fromStop, int toStop) {
        return isCancelled
                || (toStop < definition.stops().size()
                        && (cancelledStops.contains(fromStop) || cancelledStops.contains(toStop)));
    }

    /** Rejects a journey that cannot be made, whether or not an operator has closed sales. */
    void checkRunning(int fromStop, int toStop, long now) {
        rejectIf(isCancelled, Cause.DEPARTURE_CANCELLED);
        rejectIf(isDisrupted(fromStop, toStop), Cause.STOP_CANCELLED);
        rejectIf(hasLeft(fromStop, now) || (isRemovedFromTimetable && status != Status.OPEN), Cause.SALES_CLOSED);
    }

    void checkDefinitionHash(int hash) {
        rejectIf(hash != 0 && hash != definition.computeHash(), Cause.DEFINITION_CHANGED);
    }

    void checkRange(int fromStop, int toStop) {
        rejectIf(toStop >= definition.stops().size(), Cause.STOP_NOT_FOUND);
        rejectIf(!definition.stops().get(fromStop).pickupAllowed(), Cause.PICKUP_NOT_ALLOWED);
        rejectIf(!definition.stops().get(toStop).dropOffAllowed(), Cause.DROP_OFF_NOT_ALLOWED);
    }

    void checkSeatsExist(List<Seat> seats) {
        rejectIf(!listSeats().containsAll(seats), Cause.SEAT_NOT_FOUND);
    }

    List<Seat> listSeats() {
        List<Seat> seats = new ArrayList<>();
        for (int coachIndex = 0; coachIndex < definition.coaches().size(); coachIndex++) {
            for (int seatIndex = 0;
                    seatIndex
                            < definition.coaches().get(coachIndex).seatLabels().size();
                    seatIndex++) {
                seats.add(new Seat(coachIndex, seatIndex));
            }
        }
        return seats;
    }

    /** Returns the state of every seat that is not free. */
    Map<Seat, SeatMap.State> mapTakenSeats(int fromStop, int toStop, long now) {
        Map<Seat, SeatMap.State> states = new HashMap<>();
        blockedSeats.forEach(seat -> states.put(seat, SeatMap.State.BLOCKED));
        for (BookingStatus status : List.of(BookingStatus.HELD, BookingStatus.PURCHASED)) {
            SeatMap.State state = status == BookingStatus.HELD ? SeatMap.State.HELD : SeatMap.State.SOLD;
            listLiveBookings(now).stream()
                    .filter(booking -> booking.status == status)
                    .flatMap(booking -> listLines(booking).stream())
                    .filter(line -> line.fromStop() < toStop && fromStop < line.toStop())
                    .forEach(line -> line.seats().forEach(seat -> states.put(seat, state)));
        }
        return states;
    }

    List<Seat> listFreeSeats(int fromStop, int toStop, String travelClass, long now) {
        Set<Seat> takenSeats = mapTakenSeats(fromStop, toStop, now).keySet();
        return listSeats().stream()
                .filter(seat -> definition
                        .coaches()
                        .get(seat.coachIndex())
                        .travelClass()
                        .equals(travelClass))
                .filter(seat -> !takenSeats.contains(seat))
                .toList();
    }

    List<ModelBooking> listLiveBookings(long now) {
        return bookings.values().stream().filter(booking -> booking.isLive(now)).toList();
    }

    int countPurchasedBookings(long now) {
        return (int) listLiveBookings(now).stream()
                .filter(booking -> booking.status == BookingStatus.PURCHASED)
                .count();
    }

    List<Quota.Usage> listQuotas(long now) {
        return quotas.values().stream()
                .map(quota -> new Quota.Usage(
                        quota,
                        IntStream.range(0, definition.stops().size() - 1)
                                .mapToObj(leg -> countTickets(quota.name(), leg, now))
                                .toList()))
                .toList();
    }

    List<Quota.Count> countFreeTickets(int fromStop, int toStop, long now) {
        return quotas.values().stream()
                .map(quota -> new Quota.Count(
                        quota.name(),
                        quota.travelClass(),
                        quota.withoutSeat(),
                        countFreeTickets(quota, fromStop, toStop, now)))
                .toList();
    }

    private int countFreeTickets(Quota quota, int fromStop, int toStop, long now) {
        return IntStream.range(fromStop, toStop)
                .map(leg -> Math.max(0, quota.limit() - countTickets(quota.name(), leg, now)))
                .min()
                .orElseThrow();
    }

    private int countTickets(String quota, int leg, long now) {
        return listLiveBookings(now).stream()
                .flatMap(booking -> listLines(booking).stream())
                .filter(line -> quota.equals(line.terms().quota()) && line.fromStop() <= leg && leg < line.toStop())
                .mapToInt(Line::countTickets)
                .sum();
    }

    Change setQuotas(QuotaChange change, long now) {
        change.quotas()
                .forEach(quota -> rejectIf(
                        quota.travelClass() != null && !definition.getClasses().contains(quota.travelClass()),
                        Cause.CLASS_NOT_FOUND));
        rejectIf(
                listLiveBookings(now).stream()
                        .flatMap(booking -> listLines(booking).stream())
                        .map(line -> line.terms().quota())
                        .filter(Objects::nonNull)
                        .anyMatch(change.removedNames()::contains),
                Cause.QUOTA_IN_USE);
        for (Line line : listLines(0, definition.stops().size(), now)) {
            change.quotas()
                    .forEach(quota -> rejectIf(
                            quota.name().equals(line.terms().quota())
                                    && quota.withoutSeat() != line.seats().isEmpty(),
                            Cause.QUOTA_IN_USE));
        }
        Map<String, Quota> changed = new TreeMap<>(quotas);
        change.removedNames().forEach(changed::remove);
        change.quotas().forEach(quota -> changed.put(quota.name(), quota));
        rejectIf(changed.size() > 64, Cause.TOO_MANY_QUOTAS);
        if (changed.equals(quotas)) {
            return Change.UNCHANGED;
        }
        quotas.clear();
        quotas.putAll(changed);
        return Change.UPDATED;
    }

    Line sellLine(LineRequest request, int maxSeatCount, boolean isByOperator, long now) {
        SaleOptions options = request.options();
        List<Seat> seats = chooseSeats(request, isByOperator, now);
        Line line = new Line(
                this,
                request.fromStop(),
                request.toStop(),
                seats,
                new LineTerms(
                        options.quota(),
                        options.withoutSeat() ? request.seatCount() : 0,
                        options.criteria().wholeCompartment(),
                        options.criteria().gender()),
                isByOperator && seats.size() > request.seatCount() ? request.seatCount() : 0);
        rejectIf(options.criteria().wholeCompartment() && line.seats().size() > maxSeatCount, Cause.BOOKING_TOO_LARGE);
        if (options.quota() != null) {
            Quota quota = quotas.get(options.quota());
            rejectIf(quota == null, Cause.QUOTA_NOT_FOUND);
            rejectIf(
                    quota.withoutSeat() != options.withoutSeat()
                            || line.seats().stream()
                                    .anyMatch(seat -> quota.travelClass() != null
                                            && !quota.travelClass()
                                                    .equals(definition
                                                            .coaches()
                                                            .get(seat.coachIndex())
                                                            .travelClass())),
                    Cause.QUOTA_NOT_APPLICABLE);
            rejectIf(
                    countFreeTickets(quota, line.fromStop(), line.toStop(), now) < line.countTickets(),
                    Cause.QUOTA_EXHAUSTED);
        }
        return line;
    }

    private List<Seat> chooseSeats(LineRequest request, boolean isByOperator, long now) {
        checkDefinitionHash(request.definitionHash());
        checkRunning(request.fromStop(), request.toStop(), now);
        rejectIf(!isSalesOpen(now) && !isByOperator, Cause.SALES_CLOSED);
        checkRange(request.fromStop(), request.toStop());
        if (request.options().withoutSeat()) {
            return List.of();
        }
        ModelSeating seating = new ModelSeating(definition);
        SeatCriteria criteria = request.options().criteria();
        boolean isBinding = !criteria.required().isEmpty() || criteria.wholeCompartment() || criteria.gender() != null;
        List<Line> others = listLines(request.fromStop(), request.toStop(), now);
        if (request instanceof LineRequest.NamedSeats named) {
            checkSeatsExist(named.seats());
            Set<Seat> takenSeats =
                    mapTakenSeats(named.fromStop(), named.toStop(), now).keySet();
            rejectIf(!Collections.disjoint(takenSeats, named.seats()), Cause.SEAT_UNAVAILABLE);
            rejectIf(
                    !named.seats().stream().allMatch(seat -> seating.isEligible(seat, criteria, others)),
                    isBinding ? Cause.NO_MATCHING_SEATS : Cause.SEAT_UNAVAILABLE);
            return named.seats();
        }
        int classIndex = ((LineRequest.BestAvailable) request).classIndex();
        rejectIf(classIndex >= definition.getClasses().size(), Cause.CLASS_NOT_FOUND);
        List<Seat> freeSeats =
                listFreeSeats(
                                request.fromStop(),
                                request.toStop(),
                                definition.getClasses().get(classIndex),
                                now)
                        .stream()
                        .filter(seat -> (request.options().excludedCoachMask() >>> seat.coachIndex() & 1) == 0)
                        .toList();
        int seatCount = request.seatCount();
        if (isBinding || definition.hasLayout()) {
            List<Seat> seats = seating.chooseSeats(freeSeats, seatCount, criteria, others);
            rejectIf(seats.isEmpty(), isBinding ? Cause.NO_MATCHING_SEATS : Cause.SOLD_OUT);
            return seats;
        }
        rejectIf(freeSeats.size() < seatCount, Cause.SOLD_OUT);
        List<List<Seat>> inOneCoach = IntStream.rangeClosed(0, freeSeats.size() - seatCount)
                .mapToObj(index -> freeSeats.subList(index, index + seatCount))
                .filter(seats ->
                        seats.getFirst().coachIndex() == seats.getLast().coachIndex())
                .toList();
        return inOneCoach.stream()
                .filter(seats -> seats.getLast().seatIndex() - seats.getFirst().seatIndex() == seatCount - 1)
                .findFirst()
                .orElse(inOneCoach.isEmpty() ? freeSeats.subList(0, seatCount) : inOneCoach.getFirst());
    }

    /** {@code newStopIndexes} is null if stops are matched by code. */
    void replaceDefinition(
            DepartureDefinition replacement, List<Integer> newStopIndexes, List<SeatAssignment> assignments, long now) {
        Map<Line, List<Seat>> assignedSeats = mapAssignments(assignments, now);
        int[] candidates = IntStream.range(0, definition.stops().size())
                .map(index -> findCandidate(index, replacement))
                .toArray();
        IntUnaryOperator mapStop =
                newStopIndexes == null ? index -> matchStop(index, replacement, candidates) : newStopIndexes::get;
        SortedMap<Integer, Integer> usedStops = new TreeMap<>();
        Map<Line, Line> movedLines = new HashMap<>();
        for (ModelBooking booking : listLiveBookings(now)) {
            for (Line line : listLines(booking)) {
                int fromStop = mapStop.applyAsInt(line.fromStop());
                int toStop = mapStop.applyAsInt(line.toStop());
                rejectIf(
                        fromStop < 0 || !replacement.stops().get(fromStop).pickupAllowed(), Cause.BOOKED_SEAT_AFFECTED);
                rejectIf(toStop < 0 || !replacement.stops().get(toStop).dropOffAllowed(), Cause.BOOKED_SEAT_AFFECTED);
                usedStops.put(line.fromStop(), fromStop);
                usedStops.put(line.toStop(), toStop);
                List<Seat> seats = assignedSeats.containsKey(line)
                        ? assignedSeats.get(line)
                        : line.seats().stream()
                                .map(seat -> matchBookedSeat(seat, line.terms(), replacement))
                                .toList();
                movedLines.put(line, new Line(this, fromStop, toStop, seats, line.terms(), line.boughtSeatCount()));
            }
        }
        List<Integer> newStops = List.copyOf(usedStops.values());
        rejectIf(!newStops.equals(newStops.stream().distinct().sorted().toList()), Cause.BOOKED_SEAT_AFFECTED);
        Set<List<?>> occupied = new HashSet<>();
        for (Line line : movedLines.values()) {
            line.seats()
                    .forEach(seat -> IntStream.range(line.fromStop(), line.toStop())
                            .forEach(leg -> rejectIf(!occupied.add(List.of(seat, leg)), Cause.SEAT_UNAVAILABLE)));
        }
        new ModelSeating(replacement).checkCompartments(movedLines.values());
        if (newStopIndexes != null) {
            for (Seat seat : blockedSeats) {
                rejectIf(matchSeat(seat, replacement) == null, Cause.DEPARTURE_CHANGED);
                rejectIf(newStopIndexes.getFirst() < 0 || newStopIndexes.getLast() < 0, Cause.DEPARTURE_CHANGED);
            }
        }
        listLiveBookings(now)
                .forEach(booking -> booking.lines.replaceAll((number, line) -> movedLines.getOrDefault(line, line)));
        blockedSeats = blockedSeats.stream()
                .map(seat -> matchSeat(seat, replacement))
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(HashSet::new));
        cancelledStops = cancelledStops.stream()
                .flatMap(stop -> mapStop.applyAsInt(stop) >= 0
                        ? Stream.of(mapStop.applyAsInt(stop))
                        : listStopIndexes(
                                replacement, definition.stops().get(stop).code())
                                .stream())
                .collect(Collectors.toCollection(HashSet::new));
        definition = replacement;
    }

    private Map<Line, List<Seat>> mapAssignments(List<SeatAssignment> assignments, long now) {
        Map<Line, List<Seat>> assignedSeats = new HashMap<>();
        for (SeatAssignment assignment : assignments) {
            ModelBooking booking = bookings.get(assignment.id());
            rejectIf(
                    booking == null || !booking.isLive(now) || booking.version != assignment.expectedVersion(),
                    Cause.DEPARTURE_CHANGED);
            Line line = booking.lines.get(assignment.lineNumber());
            rejectIf(
                    line == null
                            || line.departure() != this
                            || line.seats().size() != assignment.seats().size()
                            || assignedSeats.put(line, assignment.seats()) != null,
                    Cause.DEPARTURE_CHANGED);
        }
        return assignedSeats;
    }

    List<Line> listLines(int fromStop, int toStop, long now) {
        return listLiveBookings(now).stream()
                .flatMap(booking -> listLines(booking).stream())
                .filter(line -> line.fromStop() < toStop && fromStop < line.toStop())
                .toList();
    }

    private List<Line> listLines(ModelBooking booking) {
        return booking.lines.values().stream()
                .filter(line -> line.departure() == this)
                .toList();
    }

    private int matchStop(int stopIndex, DepartureDefinition replacement, int[] candidates) {
        String code = definition.stops().get(stopIndex).code();
        int match = candidates[stopIndex];
        if (listStopIndexes(definition, code).size() > 1
                || listStopIndexes(replacement, code).size() > 1) {
            for (int index = 0; index < definition.stops().size(); index++) {
                int otherMatch = candidates[index];
                if (otherMatch >= 0 && Integer.compare(index, stopIndex) != Integer.compare(otherMatch, match)) {
                    return -1;
                }
            }
        }
        return match;
    }

    private int findCandidate(int stopIndex, DepartureDefinition replacement) {
        String code = definition.stops().get(stopIndex).code();
        List<Integer> calls = listStopIndexes(definition, code);
        List<Integer> candidates = listStopIndexes(replacement, code);
        if (calls.size() > 1 || candidates.size() > 1) {
            for (int index = 0; index < definition.stops().size(); index++) {
                String otherCode = definition.stops().get(index).code();
                List<Integer> oldIndexes = listStopIndexes(definition, otherCode);
                List<Integer> newIndexes = listStopIndexes(replacement, otherCode);
                if (oldIndexes.size() == 1 && newIndexes.size() == 1) {
                    boolean isAfter = stopIndex > index;
                    calls = calls.stream()
                            .filter(call -> (call > oldIndexes.getFirst()) == isAfter)
                            .toList();
                    candidates = candidates.stream()
                            .filter(call -> (call > newIndexes.getFirst()) == isAfter)
                            .toList();
                }
            }
        }
        return calls.size() == candidates.size() ? candidates.get(calls.indexOf(stopIndex)) : -1;
    }

    private static List<Integer> listStopIndexes(DepartureDefinition definition, String code) {
        return IntStream.range(0, definition.stops().size())
                .filter(index -> definition.stops().get(index).code().equals(code))
                .boxed()
                .toList();
    }

    private Seat matchSeat(Seat seat, DepartureDefinition replacement) {
        Coach coach = definition.coaches().get(seat.coachIndex());
        return replacement.findSeat(coach.label(), coach.seatLabels().get(seat.seatIndex()));
    }

    private Seat matchBookedSeat(Seat seat, LineTerms terms, DepartureDefinition replacement) {
        Seat match = matchSeat(seat, replacement);
        rejectIf(match == null, Cause.BOOKED_SEAT_AFFECTED);
        Coach coach = definition.coaches().get(seat.coachIndex());
        Coach newCoach = replacement.coaches().get(match.coachIndex());
        rejectIf(
                !coach.travelClass().equals(newCoach.travelClass()) || coach.kind() != newCoach.kind(),
                Cause.BOOKED_SEAT_AFFECTED);
        ModelSeating before = new ModelSeating(definition);
        ModelSeating after = new ModelSeating(replacement);
        rejectIf(!after.listRestrictions(match).equals(before.listRestrictions(seat)), Cause.BOOKED_SEAT_AFFECTED);
        rejectIf(
                (terms.wholeCompartment() || terms.gender() != null)
                        && !before.findCompartment(seat).stream()
                                .map(before::getLabel)
                                .sorted()
                                .toList()
                                .equals(after.findCompartment(match).stream()
                                        .map(after::getLabel)
                                        .sorted()
                                        .toList()),
                Cause.BOOKED_SEAT_AFFECTED);
        return match;
    }
}
