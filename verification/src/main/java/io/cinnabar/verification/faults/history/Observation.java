package io.cinnabar.verification.faults.history;

import io.cinnabar.protocol.inventory.Availability;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The part of a result that concerns one {@link CoachModel}. */
public sealed interface Observation {
    record Rejected(Rejection.Cause cause) implements Observation {}

    record Line(DepartureId departure, int fromStop, int toStop, int seatIndex) {}

    record Changed(BookingStatus status, int version, List<Line> addedLines) implements Observation {}

    record BookingState(BookingStatus status, int version, List<Line> lines, int detailsHash) implements Observation {}

    record FreeSeatCounts(List<Integer> counts) implements Observation {}

    record SeatStates(List<SeatMap.State> states) implements Observation {}

    /** Projects {@code result} onto {@code coachIndex}, which is also the index of that coach's class. */
    static Observation projectResult(Result<?> result, int coachIndex) {
        if (!result.isAccepted()) {
            return new Rejected(result.getRejection().cause());
        }
        return switch (result.getValue()) {
            case Receipt receipt ->
                new Changed(receipt.status(), receipt.version(), projectLines(receipt.addedLines(), coachIndex));
            case Booking booking ->
                new BookingState(
                        booking.status(),
                        booking.version(),
                        projectLines(booking.lines(), coachIndex),
                        Arrays.hashCode(booking.details()));
            case SeatMap seatMap -> new SeatStates(seatMap.coaches().get(coachIndex));
            case List<?> ranges ->
                new FreeSeatCounts(ranges.stream()
                        .map(range -> range instanceof Result.Accepted<?>(Availability availability)
                                ? availability.freeSeatCounts().get(coachIndex)
                                : -1)
                        .toList());
            default -> throw new IllegalArgumentException("result=%s is not part of the model".formatted(result));
        };
    }

    /** A seat in another coach gets the index -1, which no model expects. */
    private static List<Line> projectLines(List<BookedLine> bookedLines, int coachIndex) {
        List<Line> lines = new ArrayList<>(bookedLines.size());
        for (BookedLine line : bookedLines) {
            for (Seat seat : line.seats()) {
                int seatIndex = seat.coachIndex() == coachIndex ? seat.seatIndex() : -1;
                lines.add(new Line(line.departure(), line.fromStop(), line.toStop(), seatIndex));
            }
        }
        return lines;
    }
}
