package io.cinnabar.api.endpoint;

import static io.cinnabar.api.http.Json.requireField;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.cinnabar.client.named.NamedDeparture;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A departure as a client reads and sends it. What it sends has defaults, and no train and date if the path has them. */
record DepartureBody(
        @Nullable String train,
        @Nullable LocalDate date,
        @Nullable Boolean salesOpen,
        @Nullable Instant salesCloseTime,
        @Nullable Instant retireTime,
        List<StopBody> stops,
        List<CoachBody> coaches) {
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

    record CoachBody(
            String label,
            String travelClass,
            Coach.@Nullable Kind kind,
            List<String> seatLabels,
            @Nullable Map<String, List<String>> seatProperties,
            @Nullable List<List<String>> compartments) {
        CoachBody {
            requireField("label", label);
            requireField("travel_class", travelClass);
            requireField("seat_labels", seatLabels);
        }

        Coach toCoach() {
            return new Coach(
                    label,
                    travelClass,
                    requireNonNullElse(kind, Coach.Kind.SEATS),
                    seatLabels,
                    seatProperties,
                    compartments);
        }
    }

    DepartureBody {
        requireField("stops", stops);
        requireField("coaches", coaches);
    }

    static DepartureBody from(NamedDeparture departure) {
        return new DepartureBody(
                departure.train(),
                departure.date(),
                departure.salesOpen(),
                departure.salesCloseTime(),
                departure.retireTime(),
                departure.stops().stream()
                        .map(stop -> new StopBody(
                                stop.code(),
                                stop.name(),
                                stop.arrivalTime(),
                                stop.departureTime(),
                                stop.pickupAllowed(),
                                stop.dropOffAllowed()))
                        .toList(),
                departure.coaches().stream()
                        .map(coach -> new CoachBody(
                                coach.label(),
                                coach.travelClass(),
                                coach.kind(),
                                coach.seatLabels(),
                                coach.seatProperties(),
                                coach.compartments()))
                        .toList());
    }

    /** A load cannot set {@link #salesOpen}, and must not appear to, so the field is a condition. */
    Command.DepartureCommand addConditions(Command.LoadDeparture command, Precondition precondition) {
        return precondition.withSalesOpen(salesOpen).applyTo(command);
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
