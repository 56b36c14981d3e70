package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.TrainLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The seats and quotas of one departure on each leg, from which a plan takes seats as best available does. */
final class SeatPlan {
    private final List<Coach> coaches;
    private final TrainLayout layout;
    private final BitSet blockedSeats = new BitSet();

    /** The numbers of the taken seats, by {@link Gender#toCode gender} and leg. */
    private final BitSet[][] takenSeats;

    private final Map<String, Quota.Usage> quotasByName = new HashMap<>();

    SeatPlan(DepartureDefinition definition, Collection<Seat> blocked) {
        coaches = definition.coaches();
        layout = TrainLayout.from(coaches);
        blocked.forEach(seat -> blockedSeats.set(layout.toNumber(seat)));
        takenSeats = new BitSet[Gender.values().length + 1][definition.stops().size() - 1];
        for (BitSet[] seatsByLeg : takenSeats) {
            Arrays.setAll(seatsByLeg, unused -> new BitSet());
        }
    }

    /** Takes or frees {@code seats} on the legs, and with the gender, of {@code line}. */
    void setTaken(List<Seat> seats, BookedLine line, boolean isTaken) {
        setTaken(seats, line.fromStop(), line.toStop(), line.terms().gender(), isTaken);
    }

    /** Takes the best available seats for {@code group}. Returns an empty list if too few match. */
    List<Seat> takeSeats(int fromStop, int toStop, SeatGroup group, int seatCount) {
        BitSet freeSeats = new BitSet();
        int firstNumber = 0;
        for (Coach coach : coaches) {
            freeSeats.set(firstNumber, firstNumber + coach.seatLabels().size(), group.matches(coach));
            firstNumber += coach.seatLabels().size();
        }
        freeSeats.andNot(blockedSeats);
        BitSet incompatible = new BitSet();
        for (int code = 0; code < takenSeats.length; code++) {
            for (int leg = fromStop; leg < toStop; leg++) {
                freeSeats.andNot(takenSeats[code][leg]);
                if (code != Gender.toCode(group.criteria().gender())) {
                    incompatible.or(takenSeats[code][leg]);
                }
            }
        }
        List<Seat> seats = Arrays.stream(layout.chooseSeats(freeSeats, incompatible, seatCount, group.criteria()))
                .mapToObj(layout::toSeat)
                .toList();
        setTaken(seats, fromStop, toStop, group.criteria().gender(), true);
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
        setTaken(line.seats(), line, false);
        Quota.Usage usage = quotasByName.get(line.terms().quota());
        if (usage != null) {
            usage.usedCounts().subList(line.fromStop(), line.toStop()).replaceAll(count -> count - line.countTickets());
        }
    }

    private void setTaken(List<Seat> seats, int fromStop, int toStop, @Nullable Gender gender, boolean isTaken) {
        for (Seat seat : seats) {
            int number = layout.toNumber(seat);
            for (int leg = fromStop; leg < toStop; leg++) {
                takenSeats[Gender.toCode(gender)][leg].set(number, isTaken);
            }
        }
    }
}
