package io.cinnabar.client.named;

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
 */
public record NamedLineRequest(
        String train,
        LocalDate date,
        @Nullable String from,
        @Nullable String to,
        @Nullable List<NamedSeat> seats,
        @Nullable String travelClass,
        @Nullable Integer seatCount) {
    public NamedLineRequest {
        RequiredFields.check("train", train);
        RequiredFields.check("date", date);
        RequiredFields.checkNameLength("from", from);
        RequiredFields.checkNameLength("to", to);
        RequiredFields.checkNameLength("travelClass", travelClass);
        if (seats != null) {
            if (travelClass != null || seatCount != null) {
                throw new IllegalArgumentException("a line has either named seats, or a class and a seat count");
            }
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

    NamedRange toRange() {
        return new NamedRange(train, date, from, to);
    }
}
