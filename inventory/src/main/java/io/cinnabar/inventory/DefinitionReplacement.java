package io.cinnabar.inventory;

import static io.cinnabar.inventory.StopMatcher.DROPPED;

import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.BookingTable;
import io.cinnabar.inventory.state.EventEmitter;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.inventory.state.StoredDeparture;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DefinitionKey;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Seat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Replaces the definition of a command's departure. Stops are matched by the command or by code, and seats by label, so indexes may
 * change; live bookings and blocked seats follow. This is rare, and takes time proportional to the bookings.
 */
final class DefinitionReplacement {
    private final StoredDeparture departure;
    private final BookingDraft booking;
    private final EventEmitter events;
    private final DepartureDefinition oldDefinition;
    private final DepartureDefinition newDefinition;
    private final List<Integer> liveShares = new ArrayList<>();

    /** The new index of each old stop, or {@link StopMatcher#DROPPED}. */
    private final int[] newStops;

    /** The new packed seat of each old packed seat, or {@link StopMatcher#DROPPED}. */
    private final int[] newSeats = new int[Limits.MAX_SEATS_PER_DEPARTURE];

    DefinitionReplacement(Workspace workspace, DepartureDefinition oldDefinition, DepartureDefinition newDefinition) {
        this.oldDefinition = oldDefinition;
        this.newDefinition = newDefinition;
        departure = workspace.departures.get(0);
        booking = workspace.booking;
        events = workspace.departures.getEvents();
        BookingTable table = departure.getBookings();
        table.forEachShare(share -> {
            if (table.isLive(share)) {
                liveShares.add(share);
            }
        });
        newStops = workspace.request.opcode == Opcode.REPLACE_DEPARTURE
                ? Arrays.copyOf(
                        workspace.request.newStopIndexes, oldDefinition.stops().size())
                : StopMatcher.matchStops(oldDefinition.stops(), newDefinition.stops(), workspace.departures.getRules());
        matchSeats();
    }

    /** If the replacement would drop or move a seat of some bookings, reads the one with the lowest id into the draft. */
    boolean readAffectedBooking() {
        dropReorderedStops();
        BookingTable table = departure.getBookings();
        Optional<Integer> affectedShare = liveShares.stream()
                .filter(share -> readLines(share).stream().anyMatch(this::isAffected))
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
        departure.writeDefinition(newDefinition, state);
        events.emitDeparture(EventType.DEPARTURE_REPLACED, departure);
        for (int seat : blockedSeats) {
            if (newSeats[seat] != DROPPED) {
                departure.getSeats().setBlocked((char) newSeats[seat], true);
            }
        }
        BookingDraft before = new BookingDraft();
        for (int share : liveShares) {
            departure.getBookings().read(share, before);
            List<Line> lines = readLines(share);
            boolean isRemapped = lines.stream().anyMatch(this::isRemapped);
            for (Line line : lines) {
                line.fromStop = newStops[line.fromStop];
                line.toStop = newStops[line.toStop];
                for (int index = 0; index < line.seatCount; index++) {
                    line.seats[index] = (char) newSeats[line.seats[index]];
                }
            }
            departure.getSeats().setOccupied(booking, true);
            departure.getBookings().update(share, booking);
            if (isRemapped) {
                events.emitRemapping(before, oldKey.definitionHash(), booking, departure);
            }
        }
        events.emitDefinition(oldKey, target -> target.writeBytes(DefinitionCodec.encode(oldDefinition)));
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
            for (int seatIndex = 0; seatIndex < coach.seatLabels().size(); seatIndex++) {
                Seat seat =
                        newDefinition.findSeat(coach.label(), coach.seatLabels().get(seatIndex));
                if (seat != null) {
                    newSeats[Line.packSeat(coachIndex, seatIndex)] = Line.packSeat(seat.coachIndex(), seat.seatIndex());
                }
            }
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

    private boolean isAffected(Line line) {
        int fromStop = newStops[line.fromStop];
        int toStop = newStops[line.toStop];
        return fromStop == DROPPED
                || toStop == DROPPED
                || !newDefinition.stops().get(fromStop).pickupAllowed()
                || !newDefinition.stops().get(toStop).dropOffAllowed()
                || IntStream.range(0, line.seatCount).anyMatch(index -> isAffected(line.seats[index]));
    }

    private boolean isAffected(char seat) {
        if (newSeats[seat] == DROPPED) {
            return true;
        }
        Coach oldCoach = oldDefinition.coaches().get(Line.getCoachIndex(seat));
        Coach newCoach = newDefinition.coaches().get(Line.getCoachIndex((char) newSeats[seat]));
        return !oldCoach.travelClass().equals(newCoach.travelClass()) || oldCoach.kind() != newCoach.kind();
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
