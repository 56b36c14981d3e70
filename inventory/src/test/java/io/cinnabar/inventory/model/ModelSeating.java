package io.cinnabar.inventory.model;

import static io.cinnabar.inventory.model.RejectedException.rejectIf;
import static java.util.Objects.requireNonNullElse;

import io.cinnabar.inventory.model.ModelBooking.Line;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatCriteria;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rules for seat properties and compartments, as docs/inventory.md describes them, by labels and lists. */
record ModelSeating(DepartureDefinition definition) {
    List<String> listProperties(Seat seat) {
        Coach coach = definition.coaches().get(seat.coachIndex());
        Map<String, List<String>> properties = requireNonNullElse(coach.seatProperties(), Map.of());
        return properties.keySet().stream()
                .filter(name -> properties.get(name).contains(getLabel(seat)))
                .toList();
    }

    List<String> listRestrictions(Seat seat) {
        return listProperties(seat).stream()
                .filter(name -> name.startsWith("WHEELCHAIR"))
                .toList();
    }

    String getLabel(Seat seat) {
        return definition.coaches().get(seat.coachIndex()).seatLabels().get(seat.seatIndex());
    }

    /** Returns the seats of a seat's compartment, or none. */
    List<Seat> findCompartment(Seat seat) {
        Coach coach = definition.coaches().get(seat.coachIndex());
        return Stream.ofNullable(coach.compartments())
                .flatMap(List::stream)
                .filter(labels -> labels.contains(getLabel(seat)))
                .flatMap(List::stream)
                .map(label -> new Seat(seat.coachIndex(), coach.seatLabels().indexOf(label)))
                .toList();
    }

    /** {@code others} are the lines that overlap the range. */
    boolean isEligible(Seat seat, SeatCriteria criteria, List<Line> others) {
        List<Seat> compartment = findCompartment(seat);
        return isRequested(seat, criteria)
                && listProperties(seat).containsAll(criteria.required())
                && (criteria.gender() == null || !compartment.isEmpty())
                && others.stream()
                        .allMatch(line -> line.terms().gender() == criteria.gender()
                                || Collections.disjoint(line.seats(), compartment));
    }

    /** Returns none if too few of {@code freeSeats} match. */
    List<Seat> chooseSeats(List<Seat> freeSeats, int seatCount, SeatCriteria criteria, List<Line> others) {
        Comparator<List<Seat>> byPreference = Comparator.comparingInt(seats ->
                -seats.stream().mapToInt(seat -> countPreferred(seat, criteria)).sum());
        if (criteria.wholeCompartment()) {
            return freeSeats.stream()
                    .map(this::findCompartment)
                    .filter(seats -> seats.size() >= seatCount
                            && freeSeats.containsAll(seats)
                            && seats.stream().allMatch(seat -> isRequested(seat, criteria))
                            && seats.stream()
                                    .map(this::listProperties)
                                    .flatMap(List::stream)
                                    .toList()
                                    .containsAll(criteria.required()))
                    .sorted(Comparator.<List<Seat>>comparingInt(List::size).thenComparing(byPreference))
                    .findFirst()
                    .orElse(List.of());
        }
        List<Seat> eligible = freeSeats.stream()
                .filter(seat -> isEligible(seat, criteria, others))
                .toList();
        List<List<Seat>> together = IntStream.range(0, eligible.size())
                .mapToObj(index -> listNeighbors(eligible, index, seatCount))
                .toList();
        List<List<Seat>> coaches = List.copyOf(eligible.stream()
                .collect(Collectors.groupingBy(Seat::coachIndex, TreeMap::new, Collectors.toList()))
                .values());
        return Stream.of(together, coaches, List.of(eligible))
                .flatMap(groups -> groups.stream()
                        .filter(seats -> seats.size() >= seatCount)
                        .map(seats -> selectPreferred(seats, seatCount, criteria))
                        .sorted(byPreference)
                        .limit(1))
                .findFirst()
                .orElse(List.of());
    }

    /** Rejects lines, with the indexes of this definition, that break each other's terms. */
    void checkCompartments(Collection<Line> lines) {
        for (Line line : lines) {
            for (Seat seat : line.seats()) {
                List<Seat> compartment = findCompartment(seat);
                rejectIf(
                        line.terms().wholeCompartment()
                                && !Set.copyOf(compartment).equals(Set.copyOf(line.seats())),
                        Cause.SEAT_UNAVAILABLE);
                rejectIf(
                        line.terms().gender() != null
                                && (compartment.isEmpty()
                                        || lines.stream()
                                                .anyMatch(other -> other.terms().gender()
                                                                != line.terms().gender()
                                                        && other.fromStop() < line.toStop()
                                                        && line.fromStop() < other.toStop()
                                                        && !Collections.disjoint(other.seats(), compartment))),
                        Cause.SEAT_UNAVAILABLE);
            }
        }
    }

    /** Returns the eligible seats of the compartment of the one at {@code index}, or else of the run that it starts. */
    private List<Seat> listNeighbors(List<Seat> eligible, int index, int seatCount) {
        Seat first = eligible.get(index);
        List<Seat> compartment = findCompartment(first);
        return !compartment.isEmpty()
                ? compartment.stream().filter(eligible::contains).toList()
                : eligible.subList(index, Math.min(eligible.size(), index + seatCount)).stream()
                        .filter(seat -> seat.coachIndex() == first.coachIndex()
                                && seat.seatIndex() < first.seatIndex() + seatCount
                                && findCompartment(seat).isEmpty())
                        .toList();
    }

    private List<Seat> selectPreferred(List<Seat> seats, int seatCount, SeatCriteria criteria) {
        return seats.stream()
                .sorted(Comparator.comparingInt(seat -> -countPreferred(seat, criteria)))
                .limit(seatCount)
                .sorted(Comparator.comparingInt(Seat::coachIndex).thenComparingInt(Seat::seatIndex))
                .toList();
    }

    private boolean isRequested(Seat seat, SeatCriteria criteria) {
        return listRestrictions(seat).isEmpty() || !Collections.disjoint(listRestrictions(seat), criteria.required());
    }

    private int countPreferred(Seat seat, SeatCriteria criteria) {
        return criteria.preferred().isEmpty()
                ? 0
                : (int) listProperties(seat).stream()
                        .filter(criteria.preferred()::contains)
                        .count();
    }
}
