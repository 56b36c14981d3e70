package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Varints;
import java.util.List;
import java.util.Set;

/**
 * Encodes commands. A body is an {@link Opcode} and these fields; departures appear only as declared keys.
 *
 * <pre>
 * HOLD               id, lines, varint holdMillis
 * BUY                id, lines, details
 * PURCHASE           id, varint expectedVersion, details
 * EXTEND             id, varint expectedVersion, varint holdMillis
 * RELEASE            id, varint expectedVersion
 * CANCEL             id, varint expectedVersion, varint lineMask
 * EXCHANGE           id, varint expectedVersion, varint lineMask, u8 referenceKeyCount, lines, bool, details if true
 * ERASE_DETAILS      id, varint expectedVersion
 * LOAD_DEPARTURE     definition
 * SET_SALES_OPEN     bool open
 * SET_SEATS_BLOCKED  i32 definitionHash, bool blocked, varint count, u16 seats
 * RETIRE_DEPARTURE
 * IMPORT_DEPARTURE   source, bool, expected state if true, definition
 * WITHDRAW_DEPARTURE expected state
 * SET_DELAY          varint delayMinutes
 * RETIRE_WITH_BOOKINGS  varint confirmedBookingCount
 * REPLACE_DEPARTURE  source, expected state, bool requiresEmpty, u8 count, u8 new stop indexes plus 1, definition
 * SUSPEND_DEPARTURE  source, expected state, bool requiresEmpty
 * CONDITIONAL        precondition, the body of a command
 * FENCED_IMPORT      i64 importId, expected fence, the body of a command; the second key is the fence's
 * RECORDED_IMPORT    as FENCED_IMPORT, with the sized record and bool keepsStatus after the command's opcode
 * SET_FEED_RECORDS   i64 importId, expected fence, sized records; the only key is the fence's
 *
 * lines    u8 count; each: u8 flags and key index, i32 definitionHash if flagged, u8 fromStop, u8 toStop,
 *          u8 seatCount, then u8 classIndex or u16 seats
 * details  the rest of the envelope
 * </pre>
 */
final class RequestCodec {
    private RequestCodec() {}

    static void writeCommand(
            ByteWriter writer, Command<?> command, long requestIdHigh, long requestIdLow, long deadline) {
        DeclaredKeys keys = command instanceof Command.BookingCommand bookingCommand
                ? DeclaredKeys.collect(bookingCommand)
                : collectKeys(command);
        int offset = keys.beginEnvelope(writer);
        Envelope.writeCommandFields(writer, offset, requestIdHigh, requestIdLow, deadline);
        writeBody(writer, command, keys);
        Envelope.end(writer, offset);
    }

    private static void writeBody(ByteWriter writer, Command<?> command, DeclaredKeys keys) {
        writeFields(writer.writeEnum(command.getOpcode()), command, keys);
    }

    private static void writeFields(ByteWriter writer, Command<?> command, DeclaredKeys keys) {
        if (command instanceof Command.BookingCommand bookingCommand) {
            bookingCommand.getBookingId().write(writer);
        }
        if (command instanceof Command.BookingUpdate update) {
            Varints.write(writer, update.expectedVersion());
        }
        switch (command.getOpcode()) {
            case HOLD -> writeHold(writer, (Command.Hold) command, keys);
            case BUY -> writeBuy(writer, (Command.Buy) command, keys);
            case PURCHASE -> writer.writeBytes(((Command.Purchase) command).details());
            case EXTEND -> Varints.write(writer, ((Command.Extend) command).holdMillis());
            case CANCEL -> writeLineMask(writer, ((Command.Cancel) command).lineNumbers());
            case EXCHANGE -> writeExchange(writer, (Command.Exchange) command, keys);
            case LOAD_DEPARTURE ->
                writer.writeBytes(DefinitionCodec.encode(((Command.LoadDeparture) command).definition()));
            case SET_SALES_OPEN -> writer.writeBoolean(((Command.SetSalesOpen) command).open());
            case SET_SEATS_BLOCKED -> writeBlockedSeats(writer, (Command.SetSeatsBlocked) command);
            case IMPORT_DEPARTURE -> writeImport(writer, (Command.ImportDeparture) command);
            case WITHDRAW_DEPARTURE ->
                ((Command.WithdrawDeparture) command).expectedState().write(writer);
            case REPLACE_DEPARTURE -> writeReplacement(writer, (Command.ReplaceDeparture) command);
            case SUSPEND_DEPARTURE -> {
                Command.SuspendDeparture suspension = (Command.SuspendDeparture) command;
                writeConditions(writer, suspension.source(), suspension.expectedState(), suspension.requiresEmpty());
            }
            case FENCED_IMPORT -> {
                Command.FencedImport fenced = (Command.FencedImport) command;
                fenced.expectedFence().write(writer.writeLong(fenced.importId()));
                writeBody(writer, fenced.command(), keys);
            }
            case CONDITIONAL -> {
                Command.Conditional conditional = (Command.Conditional) command;
                conditional.precondition().write(writer);
                writeBody(writer, conditional.command(), keys);
            }
            case RECORDED_IMPORT -> {
                Command.RecordedImport recorded = (Command.RecordedImport) command;
                Command.FencedImport fenced = recorded.fenced();
                fenced.expectedFence().write(writer.writeLong(fenced.importId()));
                writer.writeEnum(fenced.command().getOpcode()).writeSizedBytes(recorded.record());
                writeFields(writer.writeBoolean(recorded.keepsStatus()), fenced.command(), keys);
            }
            case SET_FEED_RECORDS -> {
                Command.SetFeedRecords update = (Command.SetFeedRecords) command;
                update.expectedFence().write(writer.writeLong(update.importId()));
                writer.writeSizedBytes(update.records());
            }
            case SET_DELAY -> Varints.write(writer, ((Command.SetDelay) command).delayMinutes());
            case RETIRE_WITH_BOOKINGS ->
                Varints.write(writer, ((Command.RetireDeparture) command).confirmedBookingCount());
            default -> {} // The other commands have no further fields.
        }
    }

    private static DeclaredKeys collectKeys(Command<?> command) {
        DeclaredKeys keys = new DeclaredKeys(2);
        long partMask = command instanceof Command.SetSeatsBlocked block
                ? Parts.toPartMask(Seat.getCoachMask(block.seats()))
                : Envelope.ALL_PARTS;
        if (command instanceof Command.DepartureCommand departureCommand) {
            keys.add(departureCommand.departure().getSegmentKey(), partMask);
        }
        if (command instanceof Command.FencedImport
                || command instanceof Command.RecordedImport
                || command instanceof Command.SetFeedRecords) {
            keys.add(ImportFence.SEGMENT_KEY, Envelope.ALL_PARTS);
        }
        return keys;
    }

    private static void writeHold(ByteWriter writer, Command.Hold hold, DeclaredKeys keys) {
        writeLines(writer, hold.lines(), keys);
        Varints.write(writer, hold.holdMillis());
    }

    private static void writeBuy(ByteWriter writer, Command.Buy buy, DeclaredKeys keys) {
        writeLines(writer, buy.lines(), keys);
        writer.writeBytes(buy.details());
    }

    private static void writeExchange(ByteWriter writer, Command.Exchange exchange, DeclaredKeys keys) {
        writeLineMask(writer, exchange.lineNumbers());
        writer.writeByte(exchange.reference().keys().size());
        writeLines(writer, exchange.lines(), keys);
        byte[] details = exchange.details();
        writer.writeBoolean(details != null);
        if (details != null) {
            writer.writeBytes(details);
        }
    }

    private static void writeImport(ByteWriter writer, Command.ImportDeparture command) {
        DefinitionCodec.writeText(writer, command.source());
        DepartureState expectedState = command.expectedState();
        writer.writeBoolean(expectedState != null);
        if (expectedState != null) {
            expectedState.write(writer);
        }
        writer.writeBytes(DefinitionCodec.encode(command.definition()));
    }

    private static void writeReplacement(ByteWriter writer, Command.ReplaceDeparture command) {
        writeConditions(writer, command.source(), command.expectedState(), command.requiresEmpty());
        writer.writeByte(command.newStopIndexes().size());
        command.newStopIndexes().forEach(index -> writer.writeByte(index + 1));
        writer.writeBytes(DefinitionCodec.encode(command.definition()));
    }

    private static void writeConditions(
            ByteWriter writer, String source, DepartureState expectedState, boolean requiresEmpty) {
        DefinitionCodec.writeText(writer, source);
        expectedState.write(writer);
        writer.writeBoolean(requiresEmpty);
    }

    private static void writeBlockedSeats(ByteWriter writer, Command.SetSeatsBlocked block) {
        writer.writeInt(block.definitionHash()).writeBoolean(block.blocked());
        Varints.write(writer, block.seats().size());
        Seat.writeAll(writer, block.seats());
    }

    private static void writeLineMask(ByteWriter writer, Set<Integer> lineNumbers) {
        long lineMask = 0;
        if (!lineNumbers.equals(Command.ALL_LINES)) {
            for (int lineNumber : lineNumbers) {
                lineMask |= 1L << lineNumber;
            }
        }
        Varints.write(writer, lineMask);
    }

    private static void writeLines(ByteWriter writer, List<LineRequest> lines, DeclaredKeys keys) {
        writer.writeByte(lines.size());
        for (int index = 0; index < lines.size(); index++) {
            LineRequest line = lines.get(index);
            boolean hasHash = line.definitionHash() != DepartureDefinition.ANY_HASH;
            writer.writeByte(keys.indexOf(line.departure().getSegmentKey())
                    | (line instanceof LineRequest.BestAvailable ? LineRequest.BEST_AVAILABLE_FLAG : 0)
                    | (hasHash ? LineRequest.DEFINITION_HASH_FLAG : 0));
            if (hasHash) {
                writer.writeInt(line.definitionHash());
            }
            writer.writeByte(line.fromStop()).writeByte(line.toStop()).writeByte(line.seatCount());
            if (line instanceof LineRequest.NamedSeats named) {
                Seat.writeAll(writer, named.seats());
            } else {
                writer.writeByte(((LineRequest.BestAvailable) line).classIndex());
            }
        }
    }
}
