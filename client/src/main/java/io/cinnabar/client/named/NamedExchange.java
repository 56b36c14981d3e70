package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.SaleOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An exchange as the caller states it.
 *
 * @param removal the booking, its expected version and the lines to replace
 * @param lineOrder the numbers of the lines to replace, in the order in which {@code lines} correspond to them
 * @param details null to keep the current ones
 */
record NamedExchange(
        Command.Cancel removal, List<Integer> lineOrder, List<NamedLineRequest> lines, byte @Nullable [] details) {
    /** Returns why the inventory rejects this exchange of {@code booking} before it checks the new lines, or null. */
    @Nullable
    NamedRejection findRejection(Booking booking) {
        if (booking.version() != removal.expectedVersion()) {
            return NamedRejection.forBooking(
                    Rejection.Cause.VERSION_MISMATCH, booking.reference().toString(), booking.version());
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

    /**
     * Returns the lines with what they omit taken from the replaced lines of {@code booking}. A line for a wheelchair user
     * and companions becomes one for each. Its further parts follow all {@code lines}, so that the result at index {@code i}
     * belongs to the line at {@code i % lines.size()}: a retry has only the request and the stored result.
     */
    List<CompletedLine> completeLines(Booking booking, Definitions definitions) {
        List<BookedLine> replaced = listReplacedLines(booking);
        List<List<CompletedLine>> partsByLine = new ArrayList<>(lines.size());
        for (NamedLineRequest line : lines) {
            List<BookedLine> counterparts =
                    replaced.size() == lines.size() ? List.of(replaced.get(partsByLine.size())) : replaced;
            List<BookedLine> parts = splitCounterpart(line, counterparts, replaced, definitions);
            partsByLine.add(
                    parts.size() <= 1
                            ? List.of(completeLine(line, line.seatCount(), counterparts, booking, definitions))
                            : parts.stream()
                                    .map(part -> completeLine(
                                            line, part.countTickets(), List.of(part), booking, definitions))
                                    .toList());
        }
        int partCount = partsByLine.stream().mapToInt(List::size).sum();
        List<CompletedLine> completed = new ArrayList<>(partCount);
        for (int index = 0; index < partCount; index++) {
            List<CompletedLine> parts = partsByLine.get(index % lines.size());
            if (index / lines.size() >= parts.size()) {
                throw new IllegalArgumentException(
                        "only some replaced lines have both wheelchair spaces and other seats; give a line for each kind of seat, with its required properties");
            }
            completed.add(parts.get(index / lines.size()));
        }
        return completed;
    }

    /** Returns the parts of the only counterpart of {@code line}, or none if the request itself says who needs which seats. */
    private List<BookedLine> splitCounterpart(
            NamedLineRequest line, List<BookedLine> counterparts, List<BookedLine> replaced, Definitions definitions) {
        BookedLine counterpart = counterparts.get(0);
        boolean isStated = line.seats() != null
                || line.toOptions().withoutSeat()
                || line.toOptions().criteria().wholeCompartment()
                || (line.seatCount() != null && line.seatCount() != counterpart.countTickets())
                || (replaced.size() == lines.size() ? List.of(line) : lines)
                        .stream().map(NamedLineRequest::toOptions).anyMatch(InheritedOptions::hasRestrictedProperty);
        return isStated || counterparts.size() > 1
                ? List.of()
                : SeatGroup.splitByRestriction(
                        counterpart,
                        definitions.getResolver(counterpart.departure()).getCoaches());
    }

    private CompletedLine completeLine(
            NamedLineRequest line,
            @Nullable Integer seatCount,
            List<BookedLine> counterparts,
            Booking booking,
            Definitions definitions) {
        List<BookedLine> replaced = listReplacedLines(booking);
        CompletedLine.Call from =
                line.from() != null ? null : getCommonCall("from", counterparts, BookedLine::fromStop, definitions);
        CompletedLine.Call to =
                line.to() != null ? null : getCommonCall("to", counterparts, BookedLine::toStop, definitions);
        SaleOptions options = new InheritedOptions(counterparts, lines, definitions).completeOptions(line);

        boolean hasSeats = line.seats() != null;
        boolean needsClass = !hasSeats && line.travelClass() == null && !options.withoutSeat();
        NamedLineRequest request = new NamedLineRequest(
                line.train(),
                line.date(),
                line.from(),
                line.to(),
                line.seats(),
                needsClass ? getCommonClass(definitions.describeLines(replaced)) : line.travelClass(),
                hasSeats || seatCount != null ? seatCount : Integer.valueOf(getCommonSeatCount(booking, replaced)));
        return new CompletedLine(
                request.withOptions(options), from, to, needsClass ? findCommonKind(counterparts, definitions) : null);
    }

    /** Returns null unless the seats of {@code replaced} are all of one kind. */
    private static Coach.@Nullable Kind findCommonKind(List<BookedLine> replaced, Definitions definitions) {
        List<Coach.Kind> kinds = replaced.stream()
                .flatMap(line -> line.seats().stream()
                        .map(seat -> definitions
                                .getResolver(line.departure())
                                .getCoaches()
                                .get(seat.coachIndex())
                                .kind()))
                .distinct()
                .toList();
        return kinds.size() == 1 ? kinds.get(0) : null;
    }

    @SuppressWarnings("NullAway") // javac drops the annotation of an array parameter from a compact constructor.
    Command.Exchange createCommand(List<LineRequest> resolved) {
        return new Command.Exchange(
                removal.reference(), removal.expectedVersion(), removal.lineNumbers(), resolved, details);
    }

    private boolean replacesAllLines() {
        return removal.lineNumbers().equals(Command.ALL_LINES);
    }

    private List<BookedLine> listReplacedLines(Booking booking) {
        return lineOrder.stream()
                .flatMap(lineNumber -> booking.lines().stream().filter(line -> line.lineNumber() == lineNumber))
                .toList();
    }

    private static CompletedLine.Call getCommonCall(
            String field, List<BookedLine> replaced, ToIntFunction<BookedLine> stopIndex, Definitions definitions) {
        List<CompletedLine.Call> calls = replaced.stream()
                .map(line -> definitions.getResolver(line.departure()).describeCall(stopIndex.applyAsInt(line)))
                .distinct()
                .toList();
        if (calls.size() != 1) {
            throw new IllegalArgumentException("the replaced lines have %s=%s; give each new line its from and to"
                    .formatted(
                            field, calls.stream().map(CompletedLine.Call::code).toList()));
        }
        return calls.get(0);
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
    private static int getCommonSeatCount(Booking booking, List<BookedLine> replaced) {
        List<Integer> seatCounts =
                replaced.stream().map(booking::countBoughtTickets).toList();
        long departureCount =
                replaced.stream().map(BookedLine::departure).distinct().count();
        if (Set.copyOf(seatCounts).size() != 1 || departureCount < replaced.size()) {
            throw new IllegalArgumentException(
                    "the replaced lines have seatCounts=%s on departureCount=%d; give each new line a seat count"
                            .formatted(seatCounts, departureCount));
        }
        return seatCounts.get(0);
    }
}
