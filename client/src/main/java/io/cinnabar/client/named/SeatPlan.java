package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Seat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The free seats of one definition on each leg, from which a plan takes seats as best available does. */
final class SeatPlan {
    private final List<Coach> coaches;
    private final BitSet[] takenSeatsByLeg;
    private final Map<String, Quota.Usage> quotasByName = new HashMap<>();

    SeatPlan(DepartureDefinition definition) {
        coaches = definition.coaches();
        takenSeatsByLeg = new BitSet[definition.stops().size() - 1];
        Arrays.setAll(takenSeatsByLeg, unused -> new BitSet());
    }

    void setTaken(List<Seat> seats, int fromStop, int toStop, boolean isTaken) {
        for (Seat seat : seats) {
            for (int leg = fromStop; leg < toStop; leg++) {
                takenSeatsByLeg[leg].set(seat.coachIndex() * Limits.MAX_SEATS_PER_COACH + seat.seatIndex(), isTaken);
            }
        }
    }

    /**
     * Takes adjacent seats, else seats in one coach, else any, in coaches with the class and kind of {@code model}. Returns
     * an empty list if too few are free.
     */
    List<Seat> takeSeats(int fromStop, int toStop, Coach model, int seatCount) {
        BitSet taken = new BitSet();
        Arrays.stream(takenSeatsByLeg, fromStop, toStop).forEach(taken::or);
        List<Seat> freeSeats = new ArrayList<>();
        for (int coachIndex = 0; coachIndex < coaches.size(); coachIndex++) {
            Coach coach = coaches.get(coachIndex);
            int firstBit = coachIndex * Limits.MAX_SEATS_PER_COACH;
            int endBit =
                    firstBit + (isEquivalent(coach, model) ? coach.seatLabels().size() : 0);
            for (int bit = taken.nextClearBit(firstBit); bit < endBit; bit = taken.nextClearBit(bit + 1)) {
                freeSeats.add(new Seat(coachIndex, bit - firstBit));
            }
        }
        if (freeSeats.size() < seatCount) {
            return List.of();
        }
        int startIndex = findBestStart(freeSeats, seatCount);
        List<Seat> seats = List.copyOf(freeSeats.subList(startIndex, startIndex + seatCount));
        setTaken(seats, fromStop, toStop, true);
        return seats;
    }

    void setQuotas(List<Quota.Usage> usages) {
        usages.forEach(usage -> quotasByName.put(
                usage.quota().name(), new Quota.Usage(usage.quota(), new ArrayList<>(usage.usedCounts()))));
    }

    /** Takes the tickets of a line without seats, or returns why it cannot. */
    @Nullable
    Cause takeTickets(LineRequest request) {
        Quota.Usage usage = quotasByName.get(request.options().quota());
        if (usage == null || !usage.quota().withoutSeat()) {
            return usage == null ? Cause.QUOTA_NOT_FOUND : Cause.QUOTA_NOT_APPLICABLE;
        }
        if (usage.countFree(request.fromStop(), request.toStop()) < request.seatCount()) {
            return Cause.QUOTA_EXHAUSTED;
        }
        usage.usedCounts()
                .subList(request.fromStop(), request.toStop())
                .replaceAll(count -> count + request.seatCount());
        return null;
    }

    /** Undoes the taking of the seats or tickets of {@code line}. */
    void returnLine(BookedLine line) {
        setTaken(line.seats(), line.fromStop(), line.toStop(), false);
        Quota.Usage usage = quotasByName.get(line.terms().quota());
        if (usage != null) {
            usage.usedCounts().subList(line.fromStop(), line.toStop()).replaceAll(count -> count - line.countTickets());
        }
    }

    static boolean isEquivalent(Coach coach, Coach other) {
        return coach.travelClass().equals(other.travelClass()) && coach.kind() == other.kind();
    }

    /** Groups {@code seats} by class and kind, each under the first of {@code coaches} that has them. */
    static Map<Coach, List<Seat>> groupSeats(List<Seat> seats, List<Coach> coaches) {
        Map<Integer, List<Seat>> groups = new LinkedHashMap<>();
        for (Seat seat : seats) {
            int modelIndex = 0;
            while (!isEquivalent(coaches.get(modelIndex), coaches.get(seat.coachIndex()))) {
                modelIndex++;
            }
            groups.computeIfAbsent(modelIndex, unused -> new ArrayList<>()).add(seat);
        }
        Map<Coach, List<Seat>> groupsByCoach = new LinkedHashMap<>();
        groups.forEach((modelIndex, group) -> groupsByCoach.put(coaches.get(modelIndex), group));
        return groupsByCoach;
    }

    private static int findBestStart(List<Seat> freeSeats, int seatCount) {
        int firstInOneCoach = -1;
        for (int index = 0; index + seatCount <= freeSeats.size(); index++) {
            Seat first = freeSeats.get(index);
            Seat last = freeSeats.get(index + seatCount - 1);
            if (first.coachIndex() == last.coachIndex()) {
                if (last.seatIndex() - first.seatIndex() == seatCount - 1) {
                    return index;
                }
                firstInOneCoach = firstInOneCoach < 0 ? index : firstInOneCoach;
            }
        }
        return Math.max(firstInOneCoach, 0);
    }
}
