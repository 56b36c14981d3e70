package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.DescribedReceipt;
import io.cinnabar.protocol.inventory.Gender;
import io.cinnabar.protocol.inventory.LineTerms;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Seats of a booking on one departure. The components after them are those of {@link LineTerms}, or null. */
public record NamedLine(
        int lineNumber,
        String train,
        LocalDate date,
        NamedStop from,
        NamedStop to,
        List<BookedSeat> seats,
        @Nullable String quota,
        @Nullable Integer withoutSeatCount,
        @Nullable Boolean wholeCompartment,
        @Nullable Gender compartmentGender) {
    public NamedLine(
            int lineNumber, String train, LocalDate date, NamedStop from, NamedStop to, List<BookedSeat> seats) {
        this(lineNumber, train, date, from, to, seats, null, null, null, null);
    }

    public NamedLine withTerms(LineTerms terms) {
        return terms.equals(LineTerms.NONE)
                ? this
                : new NamedLine(
                        lineNumber,
                        train,
                        date,
                        from,
                        to,
                        seats,
                        terms.quota(),
                        terms.withoutSeatCount() == 0 ? null : terms.withoutSeatCount(),
                        terms.wholeCompartment() ? true : null,
                        terms.gender());
    }

    /** Returns the number of its seats, or of its tickets without a seat. */
    public int countTickets() {
        return withoutSeatCount == null ? seats.size() : withoutSeatCount;
    }

    public static NamedLine from(String train, LocalDate date, DescribedReceipt.Line line) {
        return new NamedLine(
                line.lineNumber(),
                train,
                date,
                toStop(line.from()),
                toStop(line.to()),
                line.seats().stream()
                        .map(seat -> new BookedSeat(seat.coach(), seat.seat(), seat.travelClass()))
                        .toList());
    }

    private static NamedStop toStop(DescribedReceipt.Call call) {
        return new NamedStop(call.code(), call.name(), call.time());
    }

    /** A seat with its class. */
    public record BookedSeat(String coach, String seat, String travelClass) {}
}
