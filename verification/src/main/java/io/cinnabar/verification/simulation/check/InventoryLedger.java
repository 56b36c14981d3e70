package io.cinnabar.verification.simulation.check;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DescribedReceipt;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Receipt;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Checks the inventory's own promises, which a comparison with the oracle cannot, since both run the same code. The
 * ledgers derive the expected state from commands and results alone.
 */
final class InventoryLedger {
    private final DepartureLedger departures;
    private final SeatLedger seats;
    private final BookingLedger bookings;

    InventoryLedger(Counters counters, StateReader state) {
        departures = new DepartureLedger(counters, state);
        seats = new SeatLedger(counters);
        bookings = new BookingLedger(counters, state);
    }

    /** Records a command that was executed, and not answered from a stored result. */
    void recordResult(Command<?> command, Result<?> result, LogEntry entry, String caller) {
        long logTime = entry.logTime();
        if (command instanceof Command.Conditional conditional) {
            recordResult(conditional.command(), result, entry, caller);
        } else if (command instanceof Command.BookingCommand bookingCommand) {
            if (result.isAccepted()) {
                Receipt receipt = toReceipt(bookingCommand, result.getValue());
                receipt.addedLines().forEach(departures::checkNotCancelled);
                seats.recordReceipt(bookingCommand, receipt, departures::getDefinition, logTime);
                bookings.recordCaller(bookingCommand, caller);
                bookings.recordReceipt(
                        bookingCommand, receipt, seats.listDepartures(bookingCommand.getBookingId()), logTime);
            } else {
                bookings.recordRejection(bookingCommand, result.getRejection().cause(), caller);
            }
        } else if (command instanceof Command.DepartureCommand departureCommand && result.isAccepted()) {
            departures.recordCommand(departureCommand, entry.index());
            if (command instanceof Command.RetireDeparture) {
                seats.removeDeparture(departureCommand.departure());
                bookings.removeDeparture(departureCommand.departure());
            } else if (command instanceof Command.SetQuotas setting) {
                seats.recordQuotas(setting);
            } else if (command instanceof Command.LoadDeparture(DepartureDefinition definition)) {
                seats.checkDefinition(definition, logTime);
            } else if (command instanceof Command.ReseatDeparture reseating
                    && Change.UPDATED.equals(result.getValue())) {
                seats.recordReseating(reseating, logTime);
            }
        }
    }

    DepartureLedger getDepartures() {
        return departures;
    }

    /** Resolves the names in the receipt of a keyed command. */
    private Receipt toReceipt(Command.BookingCommand command, Object value) {
        if (!(value instanceof DescribedReceipt described)) {
            return (Receipt) value;
        }
        List<BookedLine> lines = new ArrayList<>();
        for (DescribedReceipt.Line line : described.addedLines()) {
            LineRequest request = command.lines().get(lines.size());
            DepartureDefinition definition = departures.getDefinition(request.departure());
            lines.add(new BookedLine(
                    line.lineNumber(),
                    definition.id(),
                    definition.findStop(line.from().code(), 0),
                    definition.findStop(line.to().code(), 0),
                    line.seats().stream()
                            .map(seat -> Objects.requireNonNull(definition.findSeat(seat.coach(), seat.seat())))
                            .toList(),
                    definition.computeHash(),
                    request.options().toTerms(request.seatCount())));
        }
        BookingReference reference = described.reference();
        return new Receipt(
                reference == null ? ((Command.BookingUpdate) command).reference() : reference,
                described.status(),
                described.version(),
                described.expiryTime(),
                lines);
    }
}
