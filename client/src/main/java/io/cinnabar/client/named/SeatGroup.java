package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.LineTerms;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatCriteria;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What some seats of a line have in common, and their replacements therefore need. */
record SeatGroup(String travelClass, Coach.Kind kind, SeatCriteria criteria) {
    /**
     * Groups {@code seats} by class, kind and restricted properties, in the order of their first seats. A whole compartment is one
     * group. The other properties that all seats of a group have are preferred.
     */
    static Map<SeatGroup, List<Seat>> groupSeats(List<Seat> seats, LineTerms terms, List<Coach> coaches) {
        Map<List<?>, List<Seat>> seatsByKey = new LinkedHashMap<>();
        for (Seat seat : seats) {
            Coach coach = coaches.get(seat.coachIndex());
            List<String> restricted = listRestrictions(seat, terms, coaches);
            seatsByKey
                    .computeIfAbsent(
                            List.of(coach.travelClass(), coach.kind(), restricted), unused -> new ArrayList<>())
                    .add(seat);
        }
        Map<SeatGroup, List<Seat>> groups = new LinkedHashMap<>();
        seatsByKey.values().forEach(members -> groups.put(describeSeats(members, terms, coaches), members));
        return groups;
    }

    /** Returns {@code line} as one line for each set of restricted properties. A whole compartment stays one line. */
    static List<BookedLine> splitByRestriction(BookedLine line, List<Coach> coaches) {
        return line.seats().isEmpty()
                ? List.of(line)
                : line.seats().stream()
                        .collect(Collectors.groupingBy(
                                seat -> listRestrictions(seat, line.terms(), coaches),
                                LinkedHashMap::new,
                                Collectors.toList()))
                        .values()
                        .stream()
                        .map(seats -> new BookedLine(
                                line.lineNumber(),
                                line.departure(),
                                line.fromStop(),
                                line.toStop(),
                                seats,
                                line.definitionHash(),
                                line.terms()))
                        .toList();
    }

    boolean matches(Coach coach) {
        return coach.travelClass().equals(travelClass) && coach.kind() == kind;
    }

    static SeatGroup describeSeats(List<Seat> seats, LineTerms terms, List<Coach> coaches) {
        List<List<String>> properties =
                seats.stream().map(seat -> listProperties(seat, coaches)).toList();
        List<String> required = properties.stream()
                .flatMap(List::stream)
                .filter(Coach::isRestricted)
                .distinct()
                .toList();
        List<String> preferred = properties.get(0).stream()
                .filter(property -> !required.contains(property)
                        && properties.stream().allMatch(others -> others.contains(property)))
                .toList();
        Coach coach = coaches.get(seats.get(0).coachIndex());
        return new SeatGroup(
                coach.travelClass(),
                coach.kind(),
                new SeatCriteria(required, preferred, terms.wholeCompartment(), terms.gender()));
    }

    private static List<String> listRestrictions(Seat seat, LineTerms terms, List<Coach> coaches) {
        Coach coach = coaches.get(seat.coachIndex());
        return terms.wholeCompartment()
                ? List.of()
                : coach.listRestrictions(coach.seatLabels().get(seat.seatIndex()));
    }

    private static List<String> listProperties(Seat seat, List<Coach> coaches) {
        Coach coach = coaches.get(seat.coachIndex());
        return coach.listProperties(coach.seatLabels().get(seat.seatIndex()));
    }
}
