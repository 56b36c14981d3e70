package io.cinnabar.timetable.load;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.Stop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes the change from one definition to another, and its effect on bookings. The replicas enforce the same rule
 * when a definition is loaded; predicting it lets an import stop before it has changed anything.
 */
final class DefinitionComparison {
    private final DepartureDefinition before;
    private final DepartureDefinition after;
    /** For each old stop, the index of the new stop that is the same call at that station, or -1. */
    private final int[] newStopIndexes;

    DefinitionComparison(DepartureDefinition before, DepartureDefinition after, List<Integer> newStopIndexes) {
        this.before = before;
        this.after = after;
        this.newStopIndexes =
                newStopIndexes.stream().mapToInt(Integer::intValue).toArray();
    }

    Difference describe(List<Booking> bookings, List<Seat> blockedSeats) {
        BitSet usedStops = new BitSet();
        bookings.stream().flatMap(booking -> booking.lines().stream()).forEach(line -> {
            usedStops.set(line.fromStop());
            usedStops.set(line.toStop());
        });
        BitSet reorderedStops = findReorderedStops(usedStops);
        List<String> retimedBookings = new ArrayList<>();
        List<Difference.Conflict> conflicts = new ArrayList<>();
        for (Booking booking : bookings) {
            Optional<String> reason = booking.lines().stream()
                    .flatMap(line -> findConflict(line, reorderedStops).stream())
                    .findFirst();
            if (reason.isPresent()) {
                conflicts.add(new Difference.Conflict(booking.reference().toString(), reason.get()));
            } else if (booking.lines().stream().anyMatch(this::isRetimed)) {
                retimedBookings.add(booking.reference().toString());
            }
        }
        List<String> lostBlocks = blockedSeats.stream()
                .flatMap(seat -> findLostBlock(seat).stream())
                .toList();
        return new Difference(
                after.id().getTrain(),
                after.id().getServiceDate(),
                conflicts.isEmpty() && lostBlocks.isEmpty() ? Difference.Kind.CHANGED : Difference.Kind.CONFLICT,
                Stream.concat(lostBlocks.stream(), listChanges().stream()).toList(),
                bookings.size(),
                retimedBookings,
                conflicts);
    }

    private List<String> listChanges() {
        List<String> changes = new ArrayList<>();
        listStopChanges(changes);
        if (!before.coaches().equals(after.coaches())) {
            listCoachChanges(changes);
        }
        addIfDifferent(changes, "sales close", before.salesCloseTime(), after.salesCloseTime());
        addIfDifferent(changes, "retirement", before.retireTime(), after.retireTime());
        return changes;
    }

    private void listStopChanges(List<String> changes) {
        BitSet addedStops = new BitSet();
        addedStops.set(0, after.stops().size());
        for (int index = 0; index < newStopIndexes.length; index++) {
            Stop oldStop = before.stops().get(index);
            String subject = "stop " + oldStop.code();
            if (newStopIndexes[index] < 0) {
                changes.add(subject + " removed");
                continue;
            }
            addedStops.clear(newStopIndexes[index]);
            Stop newStop = after.stops().get(newStopIndexes[index]);
            addIfDifferent(changes, subject + " code", oldStop.code(), newStop.code());
            addIfDifferent(changes, subject + " name", oldStop.name(), newStop.name());
            addIfDifferent(changes, subject + " arrival", oldStop.arrivalTime(), newStop.arrivalTime());
            addIfDifferent(changes, subject + " departure", oldStop.departureTime(), newStop.departureTime());
            addIfDifferent(changes, subject + " pickup", oldStop.pickupAllowed(), newStop.pickupAllowed());
            addIfDifferent(changes, subject + " drop-off", oldStop.dropOffAllowed(), newStop.dropOffAllowed());
        }
        addedStops.stream()
                .forEach(index -> changes.add("stop " + after.stops().get(index).code() + " added"));
        BitSet allStops = new BitSet();
        allStops.set(0, newStopIndexes.length);
        if (!findReorderedStops(allStops).isEmpty()) {
            changes.add("order of stops changed");
        }
    }

    private void listCoachChanges(List<String> changes) {
        int earlierCount = changes.size();
        Map<String, Coach> addedCoaches = new LinkedHashMap<>();
        after.coaches().forEach(coach -> addedCoaches.put(coach.label(), coach));
        for (Coach oldCoach : before.coaches()) {
            String subject = "coach " + oldCoach.label();
            Coach newCoach = addedCoaches.remove(oldCoach.label());
            if (newCoach == null) {
                changes.add(subject + " removed");
                continue;
            }
            addIfDifferent(changes, subject + " class", oldCoach.travelClass(), newCoach.travelClass());
            addIfDifferent(changes, subject + " kind", oldCoach.kind(), newCoach.kind());
            if (!Objects.equals(oldCoach.seatProperties(), newCoach.seatProperties())
                    || !Objects.equals(oldCoach.compartments(), newCoach.compartments())) {
                changes.add(subject + " seat properties or compartments changed");
            }
            if (!oldCoach.seatLabels().equals(newCoach.seatLabels())) {
                changes.add("%s seats changed (%d -> %d)"
                        .formatted(
                                subject,
                                oldCoach.seatLabels().size(),
                                newCoach.seatLabels().size()));
            }
        }
        addedCoaches.keySet().forEach(label -> changes.add("coach " + label + " added"));
        if (changes.size() == earlierCount) {
            changes.add("order of coaches changed");
        }
    }

    /** Returns those of {@code stops} that change their order relative to another of them. */
    private BitSet findReorderedStops(BitSet stops) {
        BitSet reordered = new BitSet();
        for (int first = stops.nextSetBit(0); first >= 0; first = stops.nextSetBit(first + 1)) {
            for (int second = stops.nextSetBit(first + 1); second >= 0; second = stops.nextSetBit(second + 1)) {
                if (newStopIndexes[second] >= 0 && newStopIndexes[second] < newStopIndexes[first]) {
                    reordered.set(first);
                    reordered.set(second);
                }
            }
        }
        return reordered;
    }

    private Optional<String> findConflict(BookedLine line, BitSet reorderedStops) {
        for (int stopIndex : new int[] {line.fromStop(), line.toStop()}) {
            String subject = "stop " + before.stops().get(stopIndex).code();
            if (newStopIndexes[stopIndex] < 0 || reorderedStops.get(stopIndex)) {
                return Optional.of(subject + " is removed or changes its order");
            }
            Stop newStop = after.stops().get(newStopIndexes[stopIndex]);
            if (stopIndex == line.fromStop() ? !newStop.pickupAllowed() : !newStop.dropOffAllowed()) {
                return Optional.of(subject + (stopIndex == line.fromStop() ? " loses pickup" : " loses drop-off"));
            }
        }
        for (Seat seat : line.seats()) {
            Coach oldCoach = before.coaches().get(seat.coachIndex());
            String seatLabel = oldCoach.seatLabels().get(seat.seatIndex());
            Seat newSeat = after.findSeat(oldCoach.label(), seatLabel);
            Coach newCoach = newSeat == null ? null : after.coaches().get(newSeat.coachIndex());
            if (newCoach == null
                    || !oldCoach.isSeatKept(seatLabel, newCoach, line.terms().dependsOnCompartment())) {
                return Optional.of("seat %s/%s %s"
                        .formatted(
                                oldCoach.label(),
                                seatLabel,
                                newCoach == null
                                        ? "is removed"
                                        : "changes its class or kind"
                                                + (oldCoach.hasLayout() || newCoach.hasLayout()
                                                        ? ", its compartment or its wheelchair access"
                                                        : "")));
            }
        }
        return Optional.empty();
    }

    /** A block counts as a booking from the first stop to the last. */
    private Optional<String> findLostBlock(Seat seat) {
        Coach coach = before.coaches().get(seat.coachIndex());
        String seatLabel = coach.seatLabels().get(seat.seatIndex());
        String subject = "blocked seat %s/%s ".formatted(coach.label(), seatLabel);
        if (after.findSeat(coach.label(), seatLabel) == null) {
            return Optional.of(subject + "is removed");
        }
        return newStopIndexes[0] < 0 || newStopIndexes[newStopIndexes.length - 1] < 0
                ? Optional.of(subject + "loses its first or last stop")
                : Optional.empty();
    }

    private boolean isRetimed(BookedLine line) {
        return !Objects.equals(
                        before.stops().get(line.fromStop()).departureTime(),
                        after.stops().get(newStopIndexes[line.fromStop()]).departureTime())
                || !Objects.equals(
                        before.stops().get(line.toStop()).arrivalTime(),
                        after.stops().get(newStopIndexes[line.toStop()]).arrivalTime());
    }

    private static void addIfDifferent(
            List<String> changes, String subject, @Nullable Object oldValue, @Nullable Object newValue) {
        if (!Objects.equals(oldValue, newValue)) {
            changes.add(
                    subject + " " + Objects.toString(oldValue, "none") + " -> " + Objects.toString(newValue, "none"));
        }
    }
}
