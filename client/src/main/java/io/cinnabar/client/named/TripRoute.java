package io.cinnabar.client.named;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sequence of stops without their times. Departures with equal ones share an instance, which caches its hash code. */
final class TripRoute {
    record Call(
            String code,
            String name,
            boolean hasArrivalTime,
            boolean hasDepartureTime,
            boolean pickupAllowed,
            boolean dropOffAllowed) {}

    private final List<Call> calls;
    private final int hash;
    private final boolean hasRepeatedCode;

    TripRoute(List<Call> calls) {
        this.calls = calls;
        hash = calls.hashCode();
        hasRepeatedCode = calls.stream().map(Call::code).distinct().count() < calls.size();
    }

    List<Call> getCalls() {
        return calls;
    }

    /** Returns the text that selects exactly this call. */
    String formatCall(int stopIndex) {
        String code = calls.get(stopIndex).code;
        if (!hasRepeatedCode) {
            return code;
        }
        int callCount = 0;
        int callNumber = 0;
        for (int index = 0; index < calls.size(); index++) {
            callCount += calls.get(index).code.equals(code) ? 1 : 0;
            callNumber = index == stopIndex ? callCount : callNumber;
        }
        return callCount == 1 ? code : code + "#" + callNumber;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other || (other instanceof TripRoute route && hash == route.hash && calls.equals(route.calls));
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
