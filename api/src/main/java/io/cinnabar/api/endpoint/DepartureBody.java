package io.cinnabar.api.endpoint;

import static io.cinnabar.api.http.Json.requireField;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A departure's definition as a client sends it: with defaults, and with a train and date unless the path has them. */
record DepartureBody(
        @Nullable String train,
        @Nullable LocalDate date,
        List<StopBody> stops,
        List<CoachBody> coaches,
        @Nullable Instant salesCloseTime,
        @Nullable Instant retireTime) {
    record StopBody(
            String code,
            @Nullable String name,
            @Nullable Instant arrivalTime,
            @Nullable Instant departureTime,
            @Nullable Boolean pickupAllowed,
            @Nullable Boolean dropOffAllowed) {
        StopBody {
            requireField("code", code);
        }

        Stop toStop() {
            return new Stop(
                    code,
                    requireNonNullElse(name, code),
                    arrivalTime,
                    departureTime,
                    requireNonNullElse(pickupAllowed, true),
                    requireNonNullElse(dropOffAllowed, true));
        }
    }

    record CoachBody(String label, String travelClass, Coach.@Nullable Kind kind, List<String> seatLabels) {
        CoachBody {
            requireField("label", label);
            requireField("travel_class", travelClass);
            requireField("seat_labels", seatLabels);
        }

        Coach toCoach() {
            return new Coach(label, travelClass, requireNonNullElse(kind, Coach.Kind.SEATS), seatLabels);
        }
    }

    DepartureBody {
        requireField("stops", stops);
        requireField("coaches", coaches);
    }

    DepartureDefinition toDefinition() {
        requireField("train", train);
        requireField("date", date);
        return toDefinition(new DepartureId(requireNonNull(train), requireNonNull(date)));
    }

    DepartureDefinition toDefinition(DepartureId id) {
        if ((train != null && !train.equals(id.getTrain())) || (date != null && !date.equals(id.getServiceDate()))) {
            throw new IllegalArgumentException(
                    "train=%s and date=%s differ from the path's departure=%s".formatted(train, date, id));
        }
        return new DepartureDefinition(
                id,
                stops.stream().map(StopBody::toStop).toList(),
                coaches.stream().map(CoachBody::toCoach).toList(),
                salesCloseTime,
                retireTime);
    }
}
