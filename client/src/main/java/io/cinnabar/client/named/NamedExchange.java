package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Rejection;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An exchange as the caller states it.
 *
 * @param removal the booking, its expected version and the lines to replace
 * @param details null to keep the current ones
 */
record NamedExchange(Command.Cancel removal, List<NamedLineRequest> lines, byte @Nullable [] details) {
    boolean hasIncompleteLine() {
        return lines.stream()
                .anyMatch(line -> line.from() == null
                        || line.to() == null
                        || (line.seats() == null && (line.travelClass() == null || line.seatCount() == null)));
    }

    /** Returns why the inventory rejects this exchange of {@code booking} before it checks the new lines, or null. */
    @Nullable
    NamedRejection findRejection(NamedBooking booking) {
        if (booking.version() != removal.expectedVersion()) {
            return NamedRejection.forBooking(Rejection.Cause.VERSION_MISMATCH, booking.reference(), booking.version());
        }
        if (booking.status() != BookingStatus.PURCHASED) {
            return new NamedRejection(Rejection.Cause.NOT_PURCHASED);
        }
        return !replacesAllLines()
                        && listReplacedLines(booking).size()
                                < removal.lineNumbers().size()
                ? new NamedRejection(Rejection.Cause.LINE_NOT_FOUND)
                : null;
    }

    /** Returns the lines with what they omit taken from the replaced lines of {@code booking}. */
    List<NamedLineRequest> completeLines(NamedBooking booking, Definitions definitions) {
        List<NamedLine> replaced = listReplacedLines(booking);
        List<NamedLineRequest> completed = new ArrayList<>(lines.size());
        for (NamedLineRequest line : lines) {
            NamedLine counterpart = replaced.size() == lines.size() ? replaced.get(completed.size()) : null;
            if (counterpart != null
                    && definitions.getResolver(counterpart.toDepartureId()).isWholeRoute(counterpart)) {
                counterpart = null;
            }
            boolean hasSeats = line.seats() != null;
            completed.add(new NamedLineRequest(
                    line.train(),
                    line.date(),
                    line.from() != null || counterpart == null
                            ? line.from()
                            : counterpart.from().code(),
                    line.to() != null || counterpart == null
                            ? line.to()
                            : counterpart.to().code(),
                    line.seats(),
                    hasSeats || line.travelClass() != null ? line.travelClass() : getCommonClass(replaced),
                    hasSeats || line.seatCount() != null
                            ? line.seatCount()
                            : Integer.valueOf(getCommonSeatCount(replaced))));
        }
        return completed;
    }

    @SuppressWarnings("NullAway") // javac drops the annotation of an array parameter from a compact constructor.
    Command.Exchange createCommand(List<LineRequest> resolved) {
        return new Command.Exchange(
                removal.reference(), removal.expectedVersion(), removal.lineNumbers(), resolved, details);
    }

    private boolean replacesAllLines() {
        return removal.lineNumbers().equals(Command.ALL_LINES);
    }

    private List<NamedLine> listReplacedLines(NamedBooking booking) {
        return booking.lines().stream()
                .filter(line -> replacesAllLines() || removal.lineNumbers().contains(line.lineNumber()))
                .toList();
    }

    private static String getCommonClass(List<NamedLine> replaced) {
        List<String> classes = replaced.stream()
                .flatMap(line -> line.seats().stream())
                .map(NamedLine.BookedSeat::travelClass)
                .distinct()
                .toList();
        if (classes.size() != 1) {
            throw new IllegalArgumentException(
                    "the replaced seats have classes=%s; give each new line a class".formatted(classes));
        }
        return classes.get(0);
    }

    /** Two lines on one departure may be for the same passengers or for others, so they imply no count. */
    private static int getCommonSeatCount(List<NamedLine> replaced) {
        List<Integer> seatCounts =
                replaced.stream().map(line -> line.seats().size()).toList();
        long departureCount =
                replaced.stream().map(NamedLine::toDepartureId).distinct().count();
        if (Set.copyOf(seatCounts).size() != 1 || departureCount < replaced.size()) {
            throw new IllegalArgumentException(
                    "the replaced lines have seatCounts=%s on departureCount=%d; give each new line a seat count"
                            .formatted(seatCounts, departureCount));
        }
        return seatCounts.get(0);
    }
}
