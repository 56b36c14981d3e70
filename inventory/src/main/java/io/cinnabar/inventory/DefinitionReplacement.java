package io.cinnabar.inventory;

import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.inventory.state.CoachOccupancy;
import io.cinnabar.inventory.state.DepartureCursor;
import io.cinnabar.inventory.state.DepartureHeader;
import io.cinnabar.inventory.state.Line;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Seat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Replaces the definition of the selected departure. Stops are matched by code and seats by label, so indexes may
 * change; live bookings and blocked seats follow. This is rare, and takes time proportional to the bookings.
 */
final class DefinitionReplacement {
    private static final int DROPPED = -1;

    private record Share(int part, int record) {}

    private final Workspace workspace;
    private final DepartureCursor departures;
    private final BookingDraft booking;
    private final DepartureDefinition oldDefinition;
    private final DepartureDefinition newDefinition;
    private final List<Share> liveShares = new ArrayList<>();

    /** The new index of each old stop, or {@link #DROPPED}. */
    private final int[] newStops;

    /** The new packed seat of each old packed seat, or {@link #DROPPED}. */
    private final int[] newSeats = new int[Limits.MAX_SEATS_PER_DEPARTURE];

    DefinitionReplacement(Workspace workspace, DepartureDefinition oldDefinition, DepartureDefinition newDefinition) {
        this.workspace = workspace;
        this.oldDefinition = oldDefinition;
        this.newDefinition = newDefinition;
        departures = workspace.departures;
        booking = workspace.booking;
        newStops = new int[oldDefinition.stops().size()];
        workspace.forEachLiveShare((records, part, record) -> liveShares.add(new Share(part, record)));
        matchStops();
        matchSeats();
    }

    /** If the replacement would drop or move a seat of some booking, reads that booking into the draft. */
    boolean readAffectedBooking() {
        dropReorderedStops();
        for (Share share : liveShares) {
            if (readLines(share).stream().anyMatch(this::isAffected)) {
                return true;
            }
        }
        return false;
    }

    void apply(DepartureState state) {
        List<Character> blockedSeats = findBlockedSeats();
        departures.writeDefinition(newDefinition, state);
        for (char seat : blockedSeats) {
            departures.getCoachForWrite(Line.getCoachIndex(seat)).setBlocked(Line.getSeatIndex(seat), true);
        }
        for (Share share : liveShares) {
            for (Line line : readLines(share)) {
                line.fromStop = newStops[line.fromStop];
                line.toStop = newStops[line.toStop];
                for (int index = 0; index < line.seatCount; index++) {
                    line.seats[index] = (char) newSeats[line.seats[index]];
                }
                departures.occupySeats(line, booking.getExpiryTime());
            }
            workspace.writer.overwriteLines(0, share.record());
        }
    }

    /** Matches the n-th old stop with a code to the n-th new stop with that code. */
    private void matchStops() {
        Map<String, Integer> searchStarts = new HashMap<>();
        for (int stopIndex = 0; stopIndex < newStops.length; stopIndex++) {
            String code = oldDefinition.stops().get(stopIndex).code();
            newStops[stopIndex] = newDefinition.findStop(code, searchStarts.getOrDefault(code, 0));
            if (newStops[stopIndex] != DROPPED) {
                searchStarts.put(code, newStops[stopIndex] + 1);
            }
        }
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
        for (Share share : liveShares) {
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

    /** Returns the new packed seats of the blocked seats that remain. */
    private List<Character> findBlockedSeats() {
        List<Character> blockedSeats = new ArrayList<>();
        DepartureHeader header = departures.select(0);
        for (int coachIndex = 0; coachIndex < header.getCoachCount(); coachIndex++) {
            CoachOccupancy coach = departures.getCoachForRead(coachIndex);
            for (int seatIndex = 0; seatIndex < header.getSeatCount(coachIndex); seatIndex++) {
                int newSeat = newSeats[Line.packSeat(coachIndex, seatIndex)];
                if (coach.isBlocked(seatIndex) && newSeat != DROPPED) {
                    blockedSeats.add((char) newSeat);
                }
            }
        }
        return blockedSeats;
    }

    private List<Line> readLines(Share share) {
        workspace.reader.readShare(0, share.part(), share.record());
        List<Line> lines = new ArrayList<>();
        for (int remaining = booking.getLineMask(); remaining != 0; remaining &= remaining - 1) {
            lines.add(booking.getFirstLine(remaining));
        }
        return lines;
    }
}
