package io.cinnabar.client.named;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.client.named.ReaccommodationReport.Moved;
import io.cinnabar.client.named.ReaccommodationReport.Unplaced;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Departure;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatAssignment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The plan for one swap of a departure's coaches. A line keeps its seats if {@link Coach#isSeatKept} holds for all of
 * them. Any other line gets new seats as a whole, so that its party stays together. If that leaves a line without seats, a
 * second plan replaces only the lost seats, in boarding order. A third first copies the seating of each lost coach to a new one of the
 * same layout, since neither heuristic need find an arrangement of compartments that already exists.
 */
final class CoachSwap {
    private record BookingLine(Booking booking, BookedLine line) {}

    /** The rejections after which a new plan can succeed. */
    private static final Set<Cause> CONCURRENT_CHANGES = Set.of(
            Cause.PRECONDITION_FAILED, Cause.DEPARTURE_CHANGED, Cause.BOOKED_SEAT_AFFECTED, Cause.SEAT_UNAVAILABLE);

    private final DepartureView view;
    private final List<Coach> oldCoaches;
    private final DepartureDefinition definition;
    /** The new seat with the labels of each old one. */
    private final Map<Seat, Seat> matchedSeats = new HashMap<>();

    private final Set<Seat> blockedSeats = new HashSet<>();

    private final Map<BookingLine, List<Seat>> assignedSeats = new HashMap<>();

    CoachSwap(DepartureView view, List<Coach> coaches) {
        this.view = view;
        DepartureDefinition old = view.getDefinition();
        oldCoaches = old.coaches();
        definition = new DepartureDefinition(old.id(), old.stops(), coaches, old.salesCloseTime(), old.retireTime());
    }

    /** A concurrent change is rejected with {@code DEFINITION_CHANGED}. */
    CompletableFuture<NamedResult<ReaccommodationReport>> run(boolean isDryRun) {
        matchSeats();
        return view.readBookings().thenCompose(bookings -> {
            List<BookingLine> affected = planSeats(bookings);
            ReaccommodationReport report = createReport(affected, isDryRun);
            return report.applied() ? submitPlan(affected, report) : completedFuture(NamedResult.accept(report));
        });
    }

    private void matchSeats() {
        Set<Seat> oldBlockedSeats = Set.copyOf(view.tagged().blockedSeats());
        for (int coachIndex = 0; coachIndex < oldCoaches.size(); coachIndex++) {
            Coach coach = oldCoaches.get(coachIndex);
            for (int seatIndex = 0; seatIndex < coach.seatLabels().size(); seatIndex++) {
                Seat seat = new Seat(coachIndex, seatIndex);
                Seat match =
                        definition.findSeat(coach.label(), coach.seatLabels().get(seatIndex));
                if (match != null) {
                    matchedSeats.put(seat, match);
                }
                if (match != null && oldBlockedSeats.contains(seat)) {
                    blockedSeats.add(match);
                }
            }
        }
    }

    /** Returns the lines that need other seats. Purchased ones choose first, then larger parties, then longer journeys. */
    private List<BookingLine> planSeats(List<Booking> bookings) {
        List<BookingLine> affected = new ArrayList<>();
        for (Booking booking : bookings) {
            for (BookedLine line : booking.lines()) {
                if (mapKeptSeats(line).size() < line.seats().size()) {
                    affected.add(new BookingLine(booking, line));
                }
            }
        }
        affected.sort(Comparator.comparing((BookingLine item) -> item.booking.status() == BookingStatus.HELD)
                .thenComparingInt(item -> -item.line.seats().size())
                .thenComparingInt(item -> item.line.fromStop() - item.line.toStop()));
        SeatPlan plan = createPlan(bookings);
        affected.forEach(item -> reseatLine(plan, item));
        if (assignedSeats.size() < affected.size()) {
            assignedSeats.putAll(planInBoardingOrder(createPlan(bookings), affected));
        }
        if (assignedSeats.size() < affected.size()) {
            assignedSeats.putAll(planWithSubstitutes(createPlan(bookings), affected));
        }
        return affected;
    }

    /** Returns the seats of all {@code affected} lines, or an empty map. */
    private Map<BookingLine, List<Seat>> planWithSubstitutes(SeatPlan plan, List<BookingLine> affected) {
        Map<Seat, Seat> substitutes = matchSubstituteSeats();
        Map<BookingLine, List<Seat>> seatsByLine = new HashMap<>();
        List<BookingLine> remaining = new ArrayList<>();
        for (BookingLine item : affected) {
            Map<Seat, Seat> keptSeats = mapKeptSeats(item.line);
            keptSeats.values().removeAll(blockedSeats);
            List<Seat> seats = item.line.seats().stream()
                    .map(seat -> keptSeats.getOrDefault(seat, substitutes.get(seat)))
                    .filter(Objects::nonNull)
                    .toList();
            if (seats.size() == item.line.seats().size()) {
                plan.setTaken(seats, item.line, true);
                seatsByLine.put(item, seats);
            } else {
                remaining.add(item);
            }
        }
        seatsByLine.putAll(planInBoardingOrder(plan, remaining));
        return seatsByLine.size() == affected.size() ? seatsByLine : Map.of();
    }

    /** Pairs the seats of each coach whose label is gone with those of an added coach that differs only in its label. */
    private Map<Seat, Seat> matchSubstituteSeats() {
        List<Coach> addedCoaches = listUnmatchedCoaches(definition.coaches(), oldCoaches);
        Map<Seat, Seat> substitutes = new HashMap<>();
        for (Coach lost : listUnmatchedCoaches(oldCoaches, definition.coaches())) {
            addedCoaches.stream()
                    .filter(added -> added.equals(new Coach(
                            added.label(),
                            lost.travelClass(),
                            lost.kind(),
                            lost.seatLabels(),
                            lost.seatProperties(),
                            lost.compartments())))
                    .findFirst()
                    .ifPresent(added -> {
                        addedCoaches.remove(added);
                        int oldIndex = oldCoaches.indexOf(lost);
                        int newIndex = definition.coaches().indexOf(added);
                        IntStream.range(0, lost.seatLabels().size())
                                .forEach(
                                        index -> substitutes.put(new Seat(oldIndex, index), new Seat(newIndex, index)));
                    });
        }
        return substitutes;
    }

    /** Returns a modifiable list of the {@code coaches} whose label is not among {@code others}. */
    private static List<Coach> listUnmatchedCoaches(List<Coach> coaches, List<Coach> others) {
        return coaches.stream()
                .filter(coach ->
                        others.stream().noneMatch(other -> other.label().equals(coach.label())))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** Returns a plan in which the blocked seats and the seats that {@code bookings} keep are taken. */
    private SeatPlan createPlan(List<Booking> bookings) {
        SeatPlan plan = new SeatPlan(definition, blockedSeats);
        bookings.stream()
                .flatMap(booking -> booking.lines().stream())
                .forEach(line -> plan.setTaken(listKeptSeats(line), line, true));
        return plan;
    }

    /**
     * Returns the seats of all {@code affected} lines, or an empty map. This order is optimal for interval coloring: it
     * succeeds if no leg has more lost seats of a class than there are seats that are free on every leg.
     */
    private Map<BookingLine, List<Seat>> planInBoardingOrder(SeatPlan plan, List<BookingLine> affected) {
        Map<BookingLine, List<Seat>> seatsByLine = new HashMap<>();
        for (BookingLine item : affected.stream()
                .sorted(Comparator.comparingInt(other -> other.line.fromStop()))
                .toList()) {
            Map<Seat, Seat> keptSeats = mapKeptSeats(item.line);
            List<Seat> lostSeats = item.line.seats().stream()
                    .filter(seat -> !keptSeats.containsKey(seat) || blockedSeats.contains(keptSeats.get(seat)))
                    .toList();
            Map<Seat, Seat> replacements = takeReplacements(plan, item.line, lostSeats);
            if (replacements.size() < lostSeats.size()) {
                return Map.of();
            }
            seatsByLine.put(
                    item,
                    item.line.seats().stream()
                            .map(seat -> requireNonNull(replacements.getOrDefault(seat, keptSeats.get(seat))))
                            .toList());
        }
        return seatsByLine;
    }

    private void reseatLine(SeatPlan plan, BookingLine item) {
        BookedLine line = item.line;
        plan.setTaken(listKeptSeats(line), line, false);
        Map<Seat, Seat> replacements = takeReplacements(plan, line, line.seats());
        if (replacements.size() == line.seats().size()) {
            assignedSeats.put(item, line.seats().stream().map(replacements::get).toList());
        } else {
            plan.setTaken(List.copyOf(replacements.values()), line, false);
        }
    }

    /** Returns the new seat of each of {@code seats} whose class has enough free seats on the legs of {@code line}. */
    private Map<Seat, Seat> takeReplacements(SeatPlan plan, BookedLine line, List<Seat> seats) {
        // A passenger is known only by the index of the seat in the line, so each index keeps its class.
        Map<Seat, Seat> replacements = new HashMap<>();
        SeatGroup.groupSeats(seats, line.terms(), oldCoaches).forEach((model, oldSeats) -> {
            List<Seat> newSeats = plan.takeSeats(line.fromStop(), line.toStop(), model, oldSeats.size());
            if (newSeats.size() == oldSeats.size()) {
                IntStream.range(0, newSeats.size())
                        .forEach(index -> replacements.put(oldSeats.get(index), newSeats.get(index)));
            } else {
                // A line keeps its seat count, so it cannot take a larger compartment.
                plan.setTaken(newSeats, line, false);
            }
        });
        return replacements;
    }

    private List<Seat> listKeptSeats(BookedLine line) {
        return List.copyOf(mapKeptSeats(line).values());
    }

    /** Returns the new index of each seat that {@code line} can keep. It keeps all of a whole compartment, or none. */
    private Map<Seat, Seat> mapKeptSeats(BookedLine line) {
        Map<Seat, Seat> keptSeats = new HashMap<>();
        for (Seat seat : line.seats()) {
            Seat match = matchedSeats.get(seat);
            Coach coach = oldCoaches.get(seat.coachIndex());
            if (match != null
                    && coach.isSeatKept(
                            coach.seatLabels().get(seat.seatIndex()),
                            definition.coaches().get(match.coachIndex()),
                            line.terms().dependsOnCompartment())) {
                keptSeats.put(seat, match);
            }
        }
        return line.terms().wholeCompartment()
                        && keptSeats.size() < line.seats().size()
                ? Map.of()
                : keptSeats;
    }

    private ReaccommodationReport createReport(List<BookingLine> affected, boolean isDryRun) {
        int hash = definition.computeHash();
        NameResolver resolver =
                new NameResolver(new Departure(definition, hash, false), definition.coaches(), new StopTexts());
        List<Moved> moved = new ArrayList<>();
        List<Unplaced> unplaced = new ArrayList<>();
        affected.stream()
                .collect(Collectors.groupingBy(BookingLine::booking, LinkedHashMap::new, Collectors.toList()))
                .forEach((booking, items) -> {
                    BookingReference reference = booking.reference();
                    List<NamedLine> before = view.describeLines(
                            items.stream().map(BookingLine::line).toList());
                    if (!assignedSeats.keySet().containsAll(items)) {
                        unplaced.add(new Unplaced(
                                reference.id().toString(), reference.toString(), before, List.of(Cause.SOLD_OUT)));
                        return;
                    }
                    List<NamedLine> after = items.stream()
                            .map(item -> resolver.describeLine(new BookedLine(
                                    item.line.lineNumber(),
                                    definition.id(),
                                    item.line.fromStop(),
                                    item.line.toStop(),
                                    getAssignedSeats(item),
                                    hash,
                                    item.line.terms())))
                            .toList();
                    moved.add(new Moved(
                            reference.id().toString(),
                            reference.toString(),
                            reference.keys().size() > 1,
                            before,
                            after));
                });
        return new ReaccommodationReport(!isDryRun && unplaced.isEmpty(), moved, unplaced);
    }

    private List<Seat> getAssignedSeats(BookingLine item) {
        return requireNonNull(assignedSeats.get(item));
    }

    private CompletableFuture<NamedResult<ReaccommodationReport>> submitPlan(
            List<BookingLine> affected, ReaccommodationReport report) {
        List<SeatAssignment> assignments = affected.stream()
                .map(item -> new SeatAssignment(
                        item.booking.reference().id(),
                        item.booking.version(),
                        item.line.lineNumber(),
                        getAssignedSeats(item)))
                .toList();
        return view.submitter()
                .submit(
                        Precondition.requireTag(view.tagged().formatTag())
                                .applyTo(new Command.ReseatDeparture(definition, assignments)),
                        null)
                .thenApply(result -> !result.isAccepted()
                                && CONCURRENT_CHANGES.contains(
                                        result.getRejection().cause())
                        ? NamedResult.reject(NamedRejection.DEFINITION_CHANGED)
                        : NamedResult.convert(result, unused -> report));
    }
}
