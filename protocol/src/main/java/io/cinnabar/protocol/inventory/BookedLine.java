package io.cinnabar.protocol.inventory;

import java.util.List;

/**
 * Seats of a booking on one departure.
 *
 * @param lineNumber identifies the line in its booking; it does not change when other lines are removed
 * @param definitionHash of the definition that the indexes refer to; in a {@link Receipt}, the value of the request
 */
public record BookedLine(
        int lineNumber,
        DepartureId departure,
        int fromStop,
        int toStop,
        List<Seat> seats,
        int definitionHash,
        LineTerms terms) {
    public BookedLine(
            int lineNumber, DepartureId departure, int fromStop, int toStop, List<Seat> seats, int definitionHash) {
        this(lineNumber, departure, fromStop, toStop, seats, definitionHash, LineTerms.NONE);
    }

    /** Returns the number of its seats, or of its tickets without a seat. */
    public int countTickets() {
        return seats.size() + terms.withoutSeatCount();
    }

    BookedLine withTerms(LineTerms newTerms) {
        return new BookedLine(lineNumber, departure, fromStop, toStop, seats, definitionHash, newTerms);
    }
}
