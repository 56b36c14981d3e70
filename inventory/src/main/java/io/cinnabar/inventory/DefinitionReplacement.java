package io.cinnabar.inventory;

import static io.cinnabar.inventory.StopMatcher.DROPPED;

import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.BookingTable;
import io.cinnabar.inventory.state.EventEmitter;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.inventory.state.StoredDeparture;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Cancellation;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DefinitionKey;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatAssignment;
import io.cinnabar.protocol.inventory.TrainLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;

/**
 * Replaces the definition of a command's departure. Stops are matched by the command or by code, and seats by label, so indexes may
 * change; live bookings, blocked seats and cancelled stops follow. This is rare, and takes time proportional to the bookings.
 */
final class DefinitionReplacement {
    /** In place of a gender's code. */
    private static final byte UNUSED = -1;

    private final StoredDeparture departure;
    private final BookingDraft booking;
    private final EventEmitter events;
    private final DepartureDefinition oldDefinition;
    private final DepartureDefinition newDefinition;
    private final boolean rejectsGainedRestrictions;
    private final IntArrayList liveShares = new IntArrayList();

    /** The new index of each old stop, or {@link StopMatcher#DROPPED}. */
    private final int[] newStops;

    /** The new packed seat of each old packed seat, or {@link StopMatcher#DROPPED}. */
    private final int[] newSeats = new int[Limits.MAX_SEATS_PER_DEPARTURE];

    /** The packed new seats of the lines that the command reseats, by share and line number. */
    private final Map<Integer, Map<Integer, char[]>> assignedSeats = new HashMap<>();

    /** The old packed seats that are known to be kept, which a seat's further bookings need not check again. */
    private final BitSet keptPlainSeats = new BitSet();

    /** Is {@link #keptPlainSeats} for the lines that depend on their compartment. */
    private final BitSet keptCompartmentSeats = new BitSet();

    DefinitionReplacement(Workspace workspace, DepartureDefinition oldDefinition, DepartureDefinition newDefinition) {
        this.oldDefinition = oldDefinition;
        this.newDefinition = newDefinition;
        departure = workspace.departures.get(0);
        booking = workspace.booking;
        rejectsGainedRestrictions = workspace.departures.getRules().rejectsGainedRestrictions();
        events = workspace.departures.getEvents();
        BookingTable table = departure.getBookings();
        table.forEachShare(share -> {
            if (table.isLive(share)) {
                liveShares.addInt(share);
            }
        });
        newStops = workspace.request.opcode == Opcode.REPLACE_DEPARTURE
                ? Arrays.copyOf(
                        workspace.request.newStopIndexes, oldDefinition.stops().size())
                : StopMatcher.matchStops(oldDefinition.stops(), newDefinition.stops(), workspace.departures.getRules());
        matchSeats();
    }

    /** Returns false unless each assignment names another line of a live booking, with its version and seat count. */
    boolean assignSeats(List<SeatAssignment> assignments) {
        BookingTable table = departure.getBookings();

        for (SeatAssignment assignment : assignments) {
            int share = table.find(assignment.id().high(), assignment.id().low());
            if (share == BookingTable.NOT_FOUND || !table.isLive(share)) {
                return false;
            }
            table.read(share, booking);
            char[] seats = new char[assignment.seats().size()];
            for (int index = 0; index < seats.length; index++) {
                Seat seat = assignment.seats().get(index);
                seats[index] = Line.packSeat(seat.coachIndex(), seat.seatIndex());
            }
            int lineNumber = assignment.lineNumber();
            if (booking.getVersion() != assignment.expectedVersion()
                    || (booking.getLineMask() & 1 << lineNumber) == 0
                    || booking.getLine(lineNumber).seatCount != seats.length
                    || assignedSeats
                                    .computeIfAbsent(share, _ -> new HashMap<>())
                                    .put(lineNumber, seats)
                            != null) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the assignments would put two passengers on one seat, or break the terms of a compartment. Requires that no booking is affected. */
    boolean hasSeatConflict() {
        if (assignedSeats.isEmpty()) {
            return false;
        }
        BitSet occupied = new BitSet();
        TrainLayout layout = TrainLayout.from(newDefinition.coaches());
        byte[] genderCodes = new byte[Limits.MAX_SEATS_PER_DEPARTURE * Limits.MAX_STOPS];
        Arrays.fill(genderCodes, UNUSED);
        for (int share : liveShares) {
            for (Line line : readNewLines(share)) {
                if (!enterCompartments(line, layout, genderCodes)) {
                    return true;
                }
                for (int index = 0; index < line.seatCount; index++) {
                    int firstBit = line.seats[index] * Limits.MAX_STOPS;
                    for (int bit = firstBit + line.fromStop; bit < firstBit + line.toStop; bit++) {
                        if (occupied.get(bit)) {
                            return true;
                        }
                        occupied.set(bit);
                    }
                }
            }
        }
        return false;
    }

    /** Records the line's gender in {@code genderCodes}, by compartment and leg. Returns false if that breaks any line's terms. */
    private static boolean enterCompartments(Line line, TrainLayout layout, byte[] genderCodes) {
        int[] compartments = line.listSeats().stream()
                .mapToInt(seat -> layout.findCompartment(layout.toNumber(seat)))
                .distinct()
                .toArray();
        int code = Gender.toCode(line.getGender());
        for (int compartment : compartments) {
            if (compartment < 0 && line.dependsOnCompartment()) {
                return false;
            }
            for (int leg = line.fromStop; compartment >= 0 && leg < line.toStop; leg++) {
                int index = compartment * Limits.MAX_STOPS + leg;
                if (genderCodes[index] != UNUSED && genderCodes[index] != code) {
                    return false;
                }
                genderCodes[index] = (byte) code;
            }
        }
        return !line.isWholeCompartment()
                || (compartments.length == 1
                        && layout.getCompartmentEnd(compartments[0]) - compartments[0] == line.seatCount);
    }

    /** If the replacement would drop or move a seat of some bookings, reads the one with the lowest id into the draft. */
    boolean readAffectedBooking() {
        dropReorderedStops();
        BookingTable table = departure.getBookings();
        Optional<Integer> affectedShare = liveShares.stream()
                .filter(this::isShareAffected)
                .min(Comparator.comparing(share -> new BookingId(table.getIdHigh(share), table.getIdLow(share))));
        affectedShare.ifPresent(share -> table.read(share, booking));
        return affectedShare.isPresent();
    }

    /** Returns whether a blocked seat would vanish, or lose its first or last stop. */
    boolean dropsBlock() {
        boolean dropsEnd = newStops[0] == DROPPED || newStops[newStops.length - 1] == DROPPED;
        return Arrays.stream(departure.getSeats().listBlockedSeats())
                .anyMatch(seat -> dropsEnd || newSeats[seat] == DROPPED);
    }

    void apply(DepartureState state) {
        int[] blockedSeats = departure.getSeats().listBlockedSeats();
        DefinitionKey oldKey =
                new DefinitionKey(departure.getKey(), departure.getHeader().getDefinitionHash());
        departure.writeDefinition(newDefinition, state.withCancellation(mapCancellation(state.cancellation())));
        events.emitDeparture(EventType.DEPARTURE_REPLACED, departure);
        for (int seat : blockedSeats) {
            if (newSeats[seat] != DROPPED) {
                departure.getSeats().setBlocked((char) newSeats[seat], true);
            }
        }
        BookingDraft before = new BookingDraft();
        for (int share : liveShares) {
            departure.getBookings().read(share, before);
            boolean isReseated = assignedSeats.containsKey(share);
            boolean isRemapped = isReseated || readLines(share).stream().anyMatch(this::isRemapped);
            readNewLines(share);
            departure.getSeats().setOccupied(booking, true);
            departure.getBookings().update(share, booking);
            if (isRemapped) {
                events.emitRemapping(
                        isReseated ? EventType.BOOKING_RESEATED : EventType.BOOKING_REMAPPED,
                        before,
                        oldKey.definitionHash(),
                        booking,
                        departure);
            }
        }
        events.emitDefinition(oldKey, target -> target.writeBytes(DefinitionCodec.encode(oldDefinition)));
    }

    /** A cancelled stop without a match cancels the calls with its code, so that an ambiguous match undoes nothing. */
    private Cancellation mapCancellation(Cancellation cancellation) {
        List<Integer> stopIndexes = new ArrayList<>();
        for (int oldIndex : cancellation.stopIndexes()) {
            String code = oldDefinition.stops().get(oldIndex).code();
            IntStream.range(0, newDefinition.stops().size())
                    .filter(index -> newStops[oldIndex] == DROPPED
                            ? newDefinition.stops().get(index).code().equals(code)
                            : index == newStops[oldIndex])
                    .forEach(stopIndexes::add);
        }
        return new Cancellation(cancellation.isWhole(), stopIndexes);
    }

    /** Reads a share into the draft, with the indexes of the new definition. */
    private List<Line> readNewLines(int share) {
        List<Line> lines = readLines(share);
        for (Line line : lines) {
            line.fromStop = newStops[line.fromStop];
            line.toStop = newStops[line.toStop];
            for (int index = 0; index < line.seatCount; index++) {
                line.seats[index] = (char) newSeats[line.seats[index]];
            }
        }
        assignedSeats
                .getOrDefault(share, Map.of())
                .forEach((lineNumber, seats) ->
                        System.arraycopy(seats, 0, booking.getLine(lineNumber).seats, 0, seats.length));
        return lines;
    }

    private boolean isShareAffected(int share) {
        departure.getBookings().read(share, booking);
        Set<Integer> reseatedLineNumbers =
                assignedSeats.getOrDefault(share, Map.of()).keySet();
        for (int remaining = booking.getLineMask(); remaining != 0; remaining &= remaining - 1) {
            if (isAffected(
                    booking.getFirstLine(remaining),
                    reseatedLineNumbers.contains(Integer.numberOfTrailingZeros(remaining)))) {
                return true;
            }
        }
        return false;
    }

    private boolean isRemapped(Line line) {
        return isRemapped(line.fromStop)
                || isRemapped(line.toStop)
                || IntStream.range(0, line.seatCount)
                        .anyMatch(index -> newSeats[line.seats[index]] != line.seats[index]);
    }

    private boolean isRemapped(int stopIndex) {
        return newStops[stopIndex] != stopIndex
                || !newDefinition
                        .stops()
                        .get(stopIndex)
                        .code()
                        .equals(oldDefinition.stops().get(stopIndex).code());
    }

    private void matchSeats() {
        Arrays.fill(newSeats, DROPPED);
        for (int coachIndex = 0; coachIndex < oldDefinition.coaches().size(); coachIndex++) {
            Coach coach = oldDefinition.coaches().get(coachIndex);
            if (coachIndex < newDefinition.coaches().size()
                    && coach.equals(newDefinition.coaches().get(coachIndex))) {
                keepCoach(coachIndex, coach.seatLabels().size());
                continue;
            }
            for (int seatIndex = 0; seatIndex < coach.seatLabels().size(); seatIndex++) {
                Seat seat =
                        newDefinition.findSeat(coach.label(), coach.seatLabels().get(seatIndex));
                if (seat != null) {
                    newSeats[Line.packSeat(coachIndex, seatIndex)] = Line.packSeat(seat.coachIndex(), seat.seatIndex());
                }
            }
        }
    }

    private void keepCoach(int coachIndex, int seatCount) {
        for (int seatIndex = 0; seatIndex < seatCount; seatIndex++) {
            char seat = Line.packSeat(coachIndex, seatIndex);
            newSeats[seat] = seat;
            keptPlainSeats.set(seat);
            keptCompartmentSeats.set(seat);
        }
    }

    /** The stops at which lines start or end must keep their order, or two lines could overlap on one seat. */
    private void dropReorderedStops() {
        BitSet usedStops = new BitSet();
        for (int share : liveShares) {
            for (Line line : readLines(share)) {
                usedStops.set(line.fromStop);
                usedStops.set(line.toStop);
            }
        }
        int previousNewIndex = DROPPED;
        for (int stopIndex : usedStops.stream().toArray()) {
            if (newStops[stopIndex] > previousNewIndex) {
                previousNewIndex = newStops[stopIndex];
            } else {
                newStops[stopIndex] = DROPPED;
            }
        }
    }

    private boolean isAffected(Line line, boolean isReseated) {
        int fromStop = newStops[line.fromStop];
        int toStop = newStops[line.toStop];
        return fromStop == DROPPED
                || toStop == DROPPED
                || !newDefinition.stops().get(fromStop).pickupAllowed()
                || !newDefinition.stops().get(toStop).dropOffAllowed()
                || (!isReseated
                        && IntStream.range(0, line.seatCount).anyMatch(index -> isAffected(line.seats[index], line)));
    }

    private boolean isAffected(char seat, Line line) {
        if (newSeats[seat] == DROPPED) {
            return true;
        }
        BitSet keptSeats = line.dependsOnCompartment() ? keptCompartmentSeats : keptPlainSeats;
        if (!keptSeats.get(seat)) {
            Coach oldCoach = oldDefinition.coaches().get(Line.getCoachIndex(seat));
            Coach newCoach = newDefinition.coaches().get(Line.getCoachIndex((char) newSeats[seat]));
            String label = oldCoach.seatLabels().get(Line.getSeatIndex(seat));
            keptSeats.set(
                    seat,
                    rejectsGainedRestrictions
                            ? oldCoach.isSeatKept(label, newCoach, line.dependsOnCompartment())
                            : oldCoach.losesNoGuarantee(label, newCoach, line.dependsOnCompartment()));
        }
        return !keptSeats.get(seat);
    }

    private List<Line> readLines(int share) {
        departure.getBookings().read(share, booking);
        List<Line> lines = new ArrayList<>();
        for (int remaining = booking.getLineMask(); remaining != 0; remaining &= remaining - 1) {
            lines.add(booking.getFirstLine(remaining));
        }
        return lines;
    }
}
