package io.cinnabar.client.named;

import static java.util.Objects.requireNonNullElse;

import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.SaleOptions;
import io.cinnabar.protocol.inventory.SeatCriteria;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Seats to sell on a {@link NamedRange}: either exactly {@code seats}, or the best available.
 *
 * @param travelClass of the best available seats; null for the class that has the most seats on the departure
 * @param seatCount of the best available seats; null for 1
 * @param quota see {@link SaleOptions}, as for the following components; null for none
 */
public record NamedLineRequest(
        String train,
        LocalDate date,
        @Nullable String from,
        @Nullable String to,
        @Nullable List<NamedSeat> seats,
        @Nullable String travelClass,
        @Nullable Integer seatCount,
        @Nullable String quota,
        @Nullable Boolean withoutSeat,
        @Nullable List<String> requiredProperties,
        @Nullable List<String> preferredProperties,
        @Nullable Boolean wholeCompartment,
        @Nullable Gender compartmentGender) {
    public NamedLineRequest {
        RequiredFields.check("train", train);
        RequiredFields.check("date", date);
        RequiredFields.checkNameLength("from", from);
        RequiredFields.checkNameLength("to", to);
        RequiredFields.checkNameLength("travelClass", travelClass);
        SaleOptions options = createOptions(
                quota,
                withoutSeat,
                createCriteria(requiredProperties, preferredProperties, wholeCompartment, compartmentGender));
        requiredProperties =
                requiredProperties == null ? null : options.criteria().required();
        preferredProperties =
                preferredProperties == null ? null : options.criteria().preferred();
        if (options.withoutSeat() && travelClass != null) {
            throw new IllegalArgumentException("a line without a seat has no class");
        }
        if (options.withoutSeat() && seatCount == null) {
            throw new IllegalArgumentException(
                    "a line without a seat needs a seat count, which is the number of its tickets");
        }
        if (seats != null) {
            options.checkNamedSeats();
            if (travelClass != null || seatCount != null) {
                throw new IllegalArgumentException("a line has either named seats, or a class and a seat count");
            }
            NamedInventory.checkCount("seat count", seats.size(), Limits.MAX_BOOKED_SEATS_PER_DEPARTURE);
            Set<NamedSeat> distinctSeats = new HashSet<>();
            for (NamedSeat seat : seats) {
                RequiredFields.check("seats[]", seat);
                if (!distinctSeats.add(seat)) {
                    throw new IllegalArgumentException("seats contains seat=%s twice".formatted(seat));
                }
            }
            seats = List.copyOf(seats);
        }
    }

    /** Creates a line without options. */
    public NamedLineRequest(
            String train,
            LocalDate date,
            @Nullable String from,
            @Nullable String to,
            @Nullable List<NamedSeat> seats,
            @Nullable String travelClass,
            @Nullable Integer seatCount) {
        this(train, date, from, to, seats, travelClass, seatCount, null, null, null, null, null, null);
    }

    public NamedLineRequest withOptions(SaleOptions options) {
        SeatCriteria criteria = options.criteria();
        return new NamedLineRequest(
                train,
                date,
                from,
                to,
                seats,
                travelClass,
                seatCount,
                options.quota(),
                options.withoutSeat(),
                criteria.required(),
                criteria.preferred(),
                criteria.wholeCompartment(),
                criteria.gender());
    }

    NamedRange toRange() {
        return new NamedRange(train, date, from, to);
    }

    SaleOptions toOptions() {
        return createOptions(
                quota,
                withoutSeat,
                createCriteria(requiredProperties, preferredProperties, wholeCompartment, compartmentGender));
    }

    private static SaleOptions createOptions(
            @Nullable String quota, @Nullable Boolean withoutSeat, SeatCriteria criteria) {
        return new SaleOptions(quota, Boolean.TRUE.equals(withoutSeat), criteria);
    }

    private static SeatCriteria createCriteria(
            @Nullable List<String> required,
            @Nullable List<String> preferred,
            @Nullable Boolean isWhole,
            @Nullable Gender gender) {
        return new SeatCriteria(
                requireNonNullElse(required, List.of()),
                requireNonNullElse(preferred, List.of()),
                Boolean.TRUE.equals(isWhole),
                gender);
    }
}
