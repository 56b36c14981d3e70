package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import io.cinnabar.protocol.inventory.SaleOptions;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.StopTimes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A departure to which passengers move, or on which a dry run plans their seats. */
final class MoveTarget {
    /** The lines that a booking has got, and its new reference. */
    record Placement(BookingReference reference, List<NamedLine> lines) {}

    /** Seats of one class, or tickets without a seat, to be requested between the target's stops. */
    private record Party(
            LineRequest.BestAvailable request, @Nullable SeatGroup group) {}

    private final DepartureView view;

    /** Null unless this is a dry run. */
    private final @Nullable SeatPlan plan;

    /** The last booking that a dry run has begun to plan. Bookings take their seats in order, whichever read ends first. */
    private CompletableFuture<?> lastPlanned = completedFuture(true);

    private MoveTarget(DepartureView view, @Nullable SeatPlan plan) {
        this.view = view;
        this.plan = plan;
    }

    static CompletableFuture<MoveTarget> read(OperationSubmitter submitter, DepartureId id, boolean isDryRun) {
        return DepartureView.read(submitter, id)
                .thenCompose(view -> !isDryRun
                        ? completedFuture(new MoveTarget(view, null))
                        : view.readBookings().thenCombine(view.readQuotas(), (bookings, quotas) -> {
                            SeatPlan plan = new SeatPlan(
                                    view.getDefinition(), view.tagged().blockedSeats());
                            bookings.forEach(booking ->
                                    booking.lines().forEach(line -> plan.setTaken(line.seats(), line, true)));
                            plan.setQuotas(quotas);
                            return new MoveTarget(view, plan);
                        }));
    }

    /** Replaces all of {@code lines}, which {@code booking} has on {@code source}, or none. */
    CompletableFuture<NamedResult<Placement>> placeBooking(
            DepartureView source, Booking booking, List<BookedLine> lines) {
        List<Party> parties = new ArrayList<>();
        try {
            for (BookedLine line : lines) {
                if (line.seats().isEmpty()) {
                    SaleOptions options = new SaleOptions(line.terms().quota(), true);
                    parties.add(
                            new Party(resolveRequest(source, line, null, null, line.countTickets(), options), null));
                }
                SeatGroup.groupSeats(
                                line.seats(),
                                line.terms(),
                                source.getDefinition().coaches())
                        .forEach((model, seats) -> parties.add(resolveParty(
                                source, line, model, Math.min(seats.size(), booking.countBoughtTickets(line)))));
            }
        } catch (UnresolvedNameException e) {
            return completedFuture(NamedResult.reject(e.getRejection()));
        }
        if (parties.size() > Limits.MAX_LINES_PER_BOOKING) {
            return completedFuture(reject(Cause.BOOKING_TOO_LARGE));
        }
        if (plan != null) {
            CompletableFuture<NamedResult<Placement>> planned = lastPlanned.thenCombine(
                    readKeptLines(booking, lines),
                    (unused, keptLines) -> planParties(plan, booking, lines, keptLines, parties));
            lastPlanned = planned;
            return planned;
        }
        // A manifest's reference has the current coaches only of its own departure.
        BookingReference reference = new BookingReference(
                booking.reference().id(),
                booking.reference().keys().stream()
                        .map(key -> new BookingReference.Key(key.segmentKey(), Parts.ALL_COACHES))
                        .toList());
        Command.Reaccommodate command = new Command.Reaccommodate(
                reference,
                booking.version(),
                lines.stream().map(BookedLine::lineNumber).collect(Collectors.toSet()),
                parties.stream().<LineRequest>map(Party::request).toList());
        return view.submitter()
                .submit(command, null)
                .thenApply(result -> NamedResult.convert(
                        result,
                        receipt -> new Placement(receipt.reference(), view.describeLines(receipt.addedLines()))));
    }

    private LineRequest.BestAvailable resolveRequest(
            DepartureView source,
            BookedLine line,
            @Nullable String travelClass,
            Coach.@Nullable Kind kind,
            int seatCount,
            SaleOptions options) {
        DepartureId id = view.summary().id();
        return (LineRequest.BestAvailable) view.resolver()
                .resolveLine(new CompletedLine(
                        new NamedLineRequest(
                                        id.getTrain(), id.getServiceDate(), null, null, null, travelClass, seatCount)
                                .withOptions(options),
                        source.resolver().describeCall(line.fromStop()),
                        source.resolver().describeCall(line.toStop()),
                        kind));
    }

    /** The seats take no quota: a displaced passenger has paid, and must not use up the target's fares. */
    private Party resolveParty(DepartureView source, BookedLine line, SeatGroup model, int seatCount) {
        LineRequest.BestAvailable request = resolveRequest(
                source, line, model.travelClass(), model.kind(), seatCount, new SaleOptions(model.criteria()));
        String travelClass = view.getDefinition().getClasses().get(request.classIndex());
        SeatGroup group = new SeatGroup(travelClass, model.kind(), model.criteria());
        if (view.getDefinition().coaches().stream().noneMatch(group::matches)) {
            throw new UnresolvedNameException(new NamedRejection(Cause.CLASS_NOT_FOUND));
        }
        return new Party(request, group);
    }

    /** Returns the lines of {@code booking} on all departures, without {@code movedLines}. A manifest has those of one departure. */
    private CompletableFuture<List<BookedLine>> readKeptLines(Booking booking, List<BookedLine> movedLines) {
        CompletableFuture<List<BookedLine>> allLines =
                booking.reference().keys().size() == 1
                        ? completedFuture(booking.lines())
                        : view.submitter()
                                .submit(new Query.GetBooking(booking.reference()), null)
                                .thenApply(result -> (result.isAccepted() ? result.getValue() : booking).lines());
        return allLines.thenApply(lines -> lines.stream()
                .filter(line -> movedLines.stream().noneMatch(moved -> moved.lineNumber() == line.lineNumber()))
                .toList());
    }

    /** Returns whether a booking with {@code keptLines} cannot gain that many lines and tickets on this departure. */
    private boolean exceedsLimits(List<BookedLine> keptLines, int lineCount, int ticketCount) {
        DepartureId id = view.summary().id();
        int keptTicketCount = keptLines.stream()
                .filter(line -> line.departure().equals(id))
                .mapToInt(BookedLine::countTickets)
                .sum();
        long otherDepartureCount = keptLines.stream()
                .map(BookedLine::departure)
                .filter(departure -> !departure.equals(id))
                .distinct()
                .count();
        return keptLines.size() + lineCount > Limits.MAX_LINES_PER_BOOKING
                || otherDepartureCount >= Limits.MAX_DEPARTURES_PER_BOOKING
                || keptTicketCount + ticketCount > Limits.MAX_BOOKED_SEATS_PER_DEPARTURE;
    }

    private NamedResult<Placement> planParties(
            SeatPlan seatPlan,
            Booking booking,
            List<BookedLine> lines,
            List<BookedLine> keptLines,
            List<Party> parties) {
        int ticketCount =
                parties.stream().mapToInt(party -> party.request.seatCount()).sum();
        if (exceedsLimits(keptLines, parties.size(), ticketCount)) {
            return reject(Cause.BOOKING_TOO_LARGE);
        }
        List<BookedLine> planned = new ArrayList<>();
        for (Party party : parties) {
            LineRequest request = party.request;
            Cause cause = predictRejection(request);
            List<Seat> seats = List.of();
            SeatGroup group = party.group;
            if (cause == null && group == null) {
                cause = seatPlan.takeTickets(request);
            } else if (cause == null && group != null) {
                seats = seatPlan.takeSeats(request.fromStop(), request.toStop(), group, request.seatCount());
                cause = seats.isEmpty() ? group.criteria().getShortageCause() : null;
            }
            if (cause != null) {
                planned.forEach(seatPlan::returnLine);
                return reject(cause);
            }
            int lineNumber =
                    lines.get(Math.min(planned.size(), lines.size() - 1)).lineNumber();
            planned.add(new BookedLine(
                    lineNumber,
                    request.departure(),
                    request.fromStop(),
                    request.toStop(),
                    seats,
                    request.definitionHash(),
                    request.options().toTerms(request.seatCount())));
            // A whole compartment can have more seats than were requested.
            ticketCount += Math.max(0, seats.size() - request.seatCount());
            if (exceedsLimits(keptLines, parties.size(), ticketCount)) {
                planned.forEach(seatPlan::returnLine);
                return reject(Cause.BOOKING_TOO_LARGE);
            }
        }
        return NamedResult.accept(new Placement(booking.reference(), view.describeLines(planned)));
    }

    /** No read tells whether a train with closed sales has left a stop, so this uses the local clock. */
    private @Nullable Cause predictRejection(LineRequest request) {
        DepartureState state = view.summary().state();
        if (state.cancellation().affectsRange(request.fromStop(), request.toStop())) {
            return state.cancellation().isWhole() ? Cause.DEPARTURE_CANCELLED : Cause.STOP_CANCELLED;
        }
        DepartureDefinition definition = view.getDefinition();
        boolean hasLeft = Instant.now().toEpochMilli()
                >= new StopTimes(definition.id(), definition.stops(), state.delayMinutes())
                        .getLeaveTime(request.fromStop());
        boolean isWithdrawn = state.removedFromTimetable() && state.status() != DepartureState.Status.OPEN;
        return hasLeft || isWithdrawn ? Cause.SALES_CLOSED : null;
    }

    private static NamedResult<Placement> reject(Cause cause) {
        return NamedResult.reject(new NamedRejection(cause));
    }
}
