package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.Varints;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A request that changes the inventory.
 *
 * @param <T> the value of an accepted command
 */
public sealed interface Command<T> extends Operation<Result<T>> {
    /** In place of an expected version: the command applies to any version of the booking. */
    int ANY_VERSION = 0;

    /** In place of a set of line numbers: every line of the booking. An empty set is an error. */
    Set<Integer> ALL_LINES =
            IntStream.range(0, Limits.MAX_LINES_PER_BOOKING).boxed().collect(Collectors.toUnmodifiableSet());

    @Override
    default boolean isCommand() {
        return true;
    }

    @Override
    default void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
        DeclaredKeys keys = collectKeys();
        int offset = keys.beginEnvelope(writer);
        Envelope.writeCommandFields(writer, offset, requestIdHigh, requestIdLow, deadline);
        writeFields(getOpcode().write(writer), keys);
        Envelope.end(writer, offset);
    }

    @Override
    default boolean canGrowState() {
        return getOpcode().canGrowState();
    }

    Opcode getOpcode();

    /** Is a part of {@link #encode}: returns every segment that the command may touch, with its parts. */
    DeclaredKeys collectKeys();

    /** Is a part of {@link #encode}: appends what follows the opcode. A departure appears only as one of {@code keys}. */
    void writeFields(ByteWriter writer, DeclaredKeys keys);

    /** A command on one booking. */
    sealed interface BookingCommand extends Command<Receipt> {
        BookingId getBookingId();

        @Override
        default DeclaredKeys collectKeys() {
            return DeclaredKeys.collect(this);
        }

        /** Returns the lines to add. */
        default List<LineRequest> lines() {
            return List.of();
        }

        @Override
        default Result<Receipt> decodeResult(ByteReader reader) {
            return reader.readBoolean()
                    ? new Result.Accepted<>(ResultCodec.readReceipt(reader, this))
                    : new Result.Rejected<>(Rejection.readToEnd(reader));
        }
    }

    /** A command on a booking that exists. */
    sealed interface BookingUpdate extends BookingCommand {
        BookingReference reference();

        /** Returns the version that the booking must have, or {@link #ANY_VERSION}. */
        int expectedVersion();

        BookingUpdate withReference(BookingReference newReference);

        @Override
        default BookingId getBookingId() {
            return reference().id();
        }
    }

    /** A command on one departure. It needs the admin role. */
    sealed interface DepartureCommand extends Command<Change> {
        DepartureId departure();

        @Override
        default DeclaredKeys collectKeys() {
            return DeclaredKeys.createSingle(departure(), Envelope.ALL_PARTS);
        }

        @Override
        default Result<Change> decodeResult(ByteReader reader) {
            return reader.readBoolean()
                    ? new Result.Accepted<>(Change.read(reader))
                    : new Result.Rejected<>(Rejection.readToEnd(reader));
        }
    }

    /** Holds the seats of all {@code lines}, or of none, for {@code holdMillis} of log time. */
    record Hold(BookingId id, List<LineRequest> lines, int holdMillis) implements BookingCommand {
        public Hold {
            lines = copyLines(lines);
            Limits.checkRange("holdMillis", holdMillis, 1, Limits.MAX_HOLD_MILLIS);
        }

        public Hold(BookingId id, List<LineRequest> lines) {
            this(id, lines, Limits.DEFAULT_HOLD_MILLIS);
        }

        @Override
        public BookingId getBookingId() {
            return id;
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.HOLD;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            id.write(writer);
            RequestCodec.writeLines(writer, lines, keys);
            Varints.write(writer, holdMillis);
        }
    }

    /** Sells the seats of all {@code lines}, or of none, in one step. */
    record Buy(BookingId id, List<LineRequest> lines, byte[] details) implements BookingCommand {
        public Buy {
            lines = copyLines(lines);
            Limits.checkDetails(details);
        }

        @Override
        public BookingId getBookingId() {
            return id;
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.BUY;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            id.write(writer);
            RequestCodec.writeLines(writer, lines, keys);
            writer.writeBytes(details);
        }
    }

    /** Purchases a hold that has not expired. */
    record Purchase(BookingReference reference, int expectedVersion, byte[] details) implements BookingUpdate {
        public Purchase {
            checkVersion(expectedVersion);
            Limits.checkDetails(details);
        }

        public Purchase(BookingReference reference, byte[] details) {
            this(reference, ANY_VERSION, details);
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.PURCHASE;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            RequestCodec.writeBookingFields(writer, this).writeBytes(details);
        }

        @Override
        public Purchase withReference(BookingReference newReference) {
            return new Purchase(newReference, expectedVersion, details);
        }
    }

    /** Makes a hold expire {@code holdMillis} after the current log time, unless it already expires later. */
    record Extend(BookingReference reference, int expectedVersion, int holdMillis) implements BookingUpdate {
        public Extend {
            checkVersion(expectedVersion);
            Limits.checkRange("holdMillis", holdMillis, 1, Limits.MAX_HOLD_MILLIS);
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.EXTEND;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            Varints.write(RequestCodec.writeBookingFields(writer, this), holdMillis);
        }

        @Override
        public Extend withReference(BookingReference newReference) {
            return new Extend(newReference, expectedVersion, holdMillis);
        }
    }

    /** Frees the seats of a hold, and removes it. */
    record Release(BookingReference reference, int expectedVersion) implements BookingUpdate {
        public Release {
            checkVersion(expectedVersion);
        }

        public Release(BookingReference reference) {
            this(reference, ANY_VERSION);
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.RELEASE;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            RequestCodec.writeBookingFields(writer, this);
        }

        @Override
        public Release withReference(BookingReference newReference) {
            return new Release(newReference, expectedVersion);
        }
    }

    /** Cancels the lines of a purchased booking that have {@code lineNumbers}, which may be {@link #ALL_LINES}. */
    record Cancel(BookingReference reference, int expectedVersion, Set<Integer> lineNumbers) implements BookingUpdate {
        public Cancel {
            checkVersion(expectedVersion);
            lineNumbers = copyLineNumbers(lineNumbers);
        }

        public Cancel(BookingReference reference) {
            this(reference, ANY_VERSION, ALL_LINES);
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.CANCEL;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            RequestCodec.writeLineMask(RequestCodec.writeBookingFields(writer, this), lineNumbers);
        }

        @Override
        public Cancel withReference(BookingReference newReference) {
            return new Cancel(newReference, expectedVersion, lineNumbers);
        }
    }

    /**
     * Atomically replaces lines of a purchased booking by {@code lines}, which may reuse their seats.
     *
     * @param lineNumbers the lines to replace, or {@link #ALL_LINES}
     * @param details the new details, or null to keep the current ones
     */
    record Exchange(
            BookingReference reference,
            int expectedVersion,
            Set<Integer> lineNumbers,
            List<LineRequest> lines,
            byte @Nullable [] details)
            implements BookingUpdate {
        public Exchange {
            checkVersion(expectedVersion);
            lineNumbers = copyLineNumbers(lineNumbers);
            lines = copyLines(lines);
            if (details != null) {
                Limits.checkDetails(details);
            }
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.EXCHANGE;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            RequestCodec.writeLineChange(writer, this, lineNumbers, keys);
            RequestCodec.writeOptionalDetails(writer, details);
        }

        @Override
        @SuppressWarnings("NullAway") // javac drops the annotation of an array parameter from a compact constructor.
        public Exchange withReference(BookingReference newReference) {
            return new Exchange(newReference, expectedVersion, lineNumbers, lines, details);
        }
    }

    /**
     * Is an {@link Exchange} by an operator, which keeps the details and also gets seats while sales are closed. It needs the
     * admin role.
     */
    record Reaccommodate(
            BookingReference reference, int expectedVersion, Set<Integer> lineNumbers, List<LineRequest> lines)
            implements BookingUpdate {
        public Reaccommodate {
            checkVersion(expectedVersion);
            lineNumbers = copyLineNumbers(lineNumbers);
            lines = copyLines(lines);
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.REACCOMMODATE;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            RequestCodec.writeLineChange(writer, this, lineNumbers, keys);
        }

        @Override
        public Reaccommodate withReference(BookingReference newReference) {
            return new Reaccommodate(newReference, expectedVersion, lineNumbers, lines);
        }
    }

    /** Cancels single seats of a purchased booking, whether or not the train has left. A line without seats is removed. */
    record CancelSeats(BookingReference reference, int expectedVersion, List<LineSeat> seats) implements BookingUpdate {
        public CancelSeats {
            checkVersion(expectedVersion);
            Limits.checkRange("seat count", seats.size(), 1, Limits.MAX_SEATS_PER_BOOKING);
            seats = List.copyOf(seats);
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.CANCEL_SEATS;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            RequestCodec.writeBookingFields(writer, this).writeList(seats, LineSeat::write);
        }

        @Override
        public CancelSeats withReference(BookingReference newReference) {
            return new CancelSeats(newReference, expectedVersion, seats);
        }
    }

    /**
     * Atomically removes lines of a hold or a purchased booking, and adds others. A hold keeps its expiry time.
     *
     * @param lineNumbers the lines to remove, which may be none or {@link #ALL_LINES}
     * @param lines the lines to add, which may be none
     * @param details the new details of a purchased booking, or null to keep the current ones
     */
    record Amend(
            BookingReference reference,
            int expectedVersion,
            Set<Integer> lineNumbers,
            List<LineRequest> lines,
            byte @Nullable [] details)
            implements BookingUpdate {
        public Amend {
            checkVersion(expectedVersion);
            if (lineNumbers.isEmpty() && lines.isEmpty()) {
                throw new IllegalArgumentException("an amendment needs lines to remove or lines to add");
            }
            lineNumbers = lineNumbers.isEmpty() ? Set.of() : copyLineNumbers(lineNumbers);
            lines = lines.isEmpty() ? List.of() : copyLines(lines);
            if (details != null) {
                Limits.checkDetails(details);
            }
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.AMEND;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            RequestCodec.writeLineChange(writer, this, lineNumbers, keys);
            RequestCodec.writeOptionalDetails(writer.writeBoolean(lineNumbers.isEmpty()), details);
        }

        @Override
        @SuppressWarnings("NullAway") // javac drops the annotation of an array parameter from a compact constructor.
        public Amend withReference(BookingReference newReference) {
            return new Amend(newReference, expectedVersion, lineNumbers, lines, details);
        }
    }

    /**
     * Atomically replaces lines of a purchased booking by those of a hold, which ends. Its lines take the lowest unused numbers,
     * in their order, and are not in the receipt.
     *
     * @param lineNumbers the lines to replace, which may be none or {@link #ALL_LINES}
     * @param details the new details, or null to keep the current ones
     */
    record ExchangeForHold(
            BookingReference reference,
            int expectedVersion,
            Set<Integer> lineNumbers,
            BookingReference hold,
            int expectedHoldVersion,
            byte @Nullable [] details)
            implements BookingUpdate {
        public ExchangeForHold {
            checkVersion(expectedVersion);
            checkVersion(expectedHoldVersion);
            if (hold.id().equals(reference.id())) {
                throw new IllegalArgumentException("the hold and the booking both have id=" + hold.id());
            }
            lineNumbers = lineNumbers.isEmpty() ? Set.of() : copyLineNumbers(lineNumbers);
            if (details != null) {
                Limits.checkDetails(details);
            }
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.EXCHANGE_FOR_HOLD;
        }

        @Override
        public DeclaredKeys collectKeys() {
            return DeclaredKeys.collectPair(reference, hold);
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            RequestCodec.writeLineChange(writer, this, lineNumbers, keys);
            hold.id().write(writer);
            Varints.write(writer, expectedHoldVersion);
            Varints.write(
                    writer,
                    hold.keys().stream()
                            .mapToInt(key -> 1 << keys.indexOf(key.segmentKey()))
                            .sum());
            RequestCodec.writeOptionalDetails(writer.writeBoolean(lineNumbers.isEmpty()), details);
        }

        /** Replaces the reference with the same id: that of the booking or that of the hold. */
        @Override
        @SuppressWarnings("NullAway") // javac drops the annotation of an array parameter from a compact constructor.
        public ExchangeForHold withReference(BookingReference newReference) {
            boolean isHold = newReference.id().equals(hold.id());
            return new ExchangeForHold(
                    isHold ? reference : newReference,
                    expectedVersion,
                    lineNumbers,
                    isHold ? newReference : hold,
                    expectedHoldVersion,
                    details);
        }
    }

    /** Removes a purchased booking's details from the state, and keeps its seats. It needs the admin role. */
    record EraseDetails(BookingReference reference, int expectedVersion) implements BookingUpdate {
        public EraseDetails {
            checkVersion(expectedVersion);
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.ERASE_DETAILS;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            RequestCodec.writeBookingFields(writer, this);
        }

        @Override
        public EraseDetails withReference(BookingReference newReference) {
            return new EraseDetails(newReference, expectedVersion);
        }
    }

    /** Creates a departure with sales open, or replaces its definition. Safe to repeat. */
    record LoadDeparture(DepartureDefinition definition) implements DepartureCommand {
        @Override
        public DepartureId departure() {
            return definition.id();
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.LOAD_DEPARTURE;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            writer.writeBytes(DefinitionCodec.encode(definition));
        }
    }

    /**
     * Is {@link LoadDeparture} on behalf of an import, which it records as the origin. It reopens sales that an import
     * withdrew, but not those that an operator closed.
     *
     * @param source names the timetable, so that an import can tell its departures from those of another
     * @param expectedState the state that the departure must have, or null if it must not be listed
     */
    record ImportDeparture(
            DepartureDefinition definition,
            String source,
            @Nullable DepartureState expectedState) implements DepartureCommand {
        public ImportDeparture {
            Limits.checkText("source", source, 0, Limits.MAX_NAME_BYTES);
        }

        @Override
        public DepartureId departure() {
            return definition.id();
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.IMPORT_DEPARTURE;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            DefinitionCodec.writeText(writer, source);
            writer.writeBoolean(expectedState != null);
            if (expectedState != null) {
                expectedState.write(writer);
            }
            writer.writeBytes(DefinitionCodec.encode(definition));
        }
    }

    /** Closes sales of a departure that has left an import's timetable, if it has {@code expectedState}. */
    record WithdrawDeparture(DepartureId departure, DepartureState expectedState) implements DepartureCommand {
        @Override
        public Opcode getOpcode() {
            return Opcode.WITHDRAW_DEPARTURE;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            expectedState.write(writer);
        }
    }

    /**
     * Is {@link ImportDeparture} for an existing departure, with the import's assumptions as its conditions. It never
     * drops a blocked seat, or the first or last stop of a departure that has one.
     *
     * @param requiresEmpty whether the departure must have no live booking, no blocked seat and no quota
     * @param newStopIndexes for each current stop, its index in {@code definition}, or -1 if it is removed
     */
    record ReplaceDeparture(
            DepartureDefinition definition,
            String source,
            DepartureState expectedState,
            boolean requiresEmpty,
            List<Integer> newStopIndexes)
            implements DepartureCommand {
        public ReplaceDeparture {
            Limits.checkText("source", source, 0, Limits.MAX_NAME_BYTES);
            Limits.checkRange("newStopIndexes size", newStopIndexes.size(), 2, Limits.MAX_STOPS);
            newStopIndexes = List.copyOf(newStopIndexes);
            for (int index : newStopIndexes) {
                Limits.checkRange(
                        "new stop index", index, -1, definition.stops().size() - 1);
            }
        }

        @Override
        public DepartureId departure() {
            return definition.id();
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.REPLACE_DEPARTURE;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            RequestCodec.writeImportConditions(writer, source, expectedState, requiresEmpty);
            writer.writeByte(newStopIndexes.size());
            newStopIndexes.forEach(index -> writer.writeByte(index + 1));
            writer.writeBytes(DefinitionCodec.encode(definition));
        }
    }

    /**
     * Is {@link WithdrawDeparture} that also records {@code source}.
     *
     * @param requiresEmpty whether the departure must have no live booking, no blocked seat and no quota
     */
    record SuspendDeparture(DepartureId departure, String source, DepartureState expectedState, boolean requiresEmpty)
            implements DepartureCommand {
        public SuspendDeparture {
            Limits.checkText("source", source, 0, Limits.MAX_NAME_BYTES);
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.SUSPEND_DEPARTURE;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            RequestCodec.writeImportConditions(writer, source, expectedState, requiresEmpty);
        }
    }

    /**
     * Executes {@code command} only if no other import has changed a departure since the caller read
     * {@code expectedFence}: the fence must still have that value, or have {@code importId}.
     *
     * @param importId random and not 0; the same in all commands that follow from one comparison
     */
    record FencedImport(long importId, ImportFence expectedFence, DepartureCommand command)
            implements DepartureCommand {
        public FencedImport {
            if (importId == 0 || !command.getOpcode().canBeFenced()) {
                throw new IllegalArgumentException(
                        "importId=%d must not be 0, and opcode=%s must import, replace or suspend a departure"
                                .formatted(importId, command.getOpcode()));
            }
        }

        @Override
        public DepartureId departure() {
            return command.departure();
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.FENCED_IMPORT;
        }

        @Override
        public DeclaredKeys collectKeys() {
            return DeclaredKeys.collectFenced(command.collectKeys());
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            expectedFence.write(writer.writeLong(importId));
            command.writeFields(command.getOpcode().write(writer), keys);
        }
    }

    /** Executes an operator's {@code command} only if its departure satisfies {@code precondition}. */
    record Conditional(Precondition precondition, DepartureCommand command) implements DepartureCommand {
        public Conditional {
            if (!command.getOpcode().canBeConditional()) {
                throw new IllegalArgumentException("opcode=%s takes no precondition".formatted(command.getOpcode()));
            }
        }

        @Override
        public DepartureId departure() {
            return command.departure();
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.CONDITIONAL;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            precondition.write(writer);
            command.writeFields(command.getOpcode().write(writer), keys);
        }
    }

    /**
     * Executes {@code fenced}, and stores a record that the replicas do not interpret. A departure with a record rejects
     * the commands of an import in any other form.
     *
     * @param record empty to keep the stored one
     * @param keepsStatus whether a replacement changes only the definition hash and the source of the state
     */
    @SuppressWarnings("ArrayRecordComponent")
    record RecordedImport(FencedImport fenced, byte[] record, boolean keepsStatus) implements DepartureCommand {
        public RecordedImport {
            Limits.checkRange("record length", record.length, 0, Limits.MAX_DEPARTURE_RECORD_BYTES);
        }

        @Override
        public DepartureId departure() {
            return fenced.departure();
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.RECORDED_IMPORT;
        }

        @Override
        public DeclaredKeys collectKeys() {
            return fenced.collectKeys();
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            fenced.expectedFence().write(writer.writeLong(fenced.importId()));
            fenced.command().getOpcode().write(writer).writeSizedBytes(record).writeBoolean(keepsStatus);
            fenced.command().writeFields(writer, keys);
        }
    }

    /** Replaces the records of all feeds, which the replicas do not interpret. Fenced as a {@link FencedImport} is. */
    @SuppressWarnings("ArrayRecordComponent")
    record SetFeedRecords(long importId, ImportFence expectedFence, byte[] records) implements Command<Change> {
        public SetFeedRecords {
            Limits.checkRange("feed records length", records.length, 1, Limits.MAX_FEED_RECORDS_BYTES);
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.SET_FEED_RECORDS;
        }

        @Override
        public Result<Change> decodeResult(ByteReader reader) {
            return ResultCodec.readResult(reader, value -> value.readEnum(Change.values()));
        }

        @Override
        public DeclaredKeys collectKeys() {
            return DeclaredKeys.collectFenced(new DeclaredKeys(0));
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            expectedFence.write(writer.writeLong(importId));
            writer.writeSizedBytes(records);
        }
    }

    /** Sets the time zones of some stations, by code; an empty zone removes one. The replicas do not interpret the names. */
    record SetTimeZones(Map<String, String> zonesByCode) implements Command<Change> {
        public SetTimeZones {
            Limits.checkRange("station count", zonesByCode.size(), 1, TimeZones.MAX_CHANGE_COUNT);
            zonesByCode.forEach(TimeZones::checkEntry);
            zonesByCode = Collections.unmodifiableMap(new TreeMap<>(zonesByCode));
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.SET_TIME_ZONES;
        }

        @Override
        public Result<Change> decodeResult(ByteReader reader) {
            return ResultCodec.readResult(reader, Change::read);
        }

        @Override
        public DeclaredKeys collectKeys() {
            return DeclaredKeys.collectFenced(new DeclaredKeys(0));
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            writer.writeBytes(TimeZones.encode(zonesByCode));
        }
    }

    /** Sets how late the train runs. Each stop stays on sale, and the departure exists, for that much longer. */
    record SetDelay(DepartureId departure, int delayMinutes) implements DepartureCommand {
        public SetDelay {
            Limits.checkRange("delayMinutes", delayMinutes, 0, Limits.MAX_DELAY_MINUTES);
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.SET_DELAY;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            Varints.write(writer, delayMinutes);
        }
    }

    /** Adds {@code scope} to what is cancelled of a departure, or removes it. No other command undoes a cancellation. */
    record SetCancelled(DepartureId departure, Cancellation scope, boolean cancelled, int definitionHash)
            implements DepartureCommand {
        public SetCancelled(DepartureId departure, boolean cancelled) {
            this(departure, Cancellation.WHOLE, cancelled, DepartureDefinition.ANY_HASH);
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.SET_CANCELLED;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            scope.write(writer.writeInt(definitionHash).writeBoolean(cancelled));
        }
    }

    /** Is {@link LoadDeparture} for an existing departure, and atomically gives some lines other seats. */
    record ReseatDeparture(DepartureDefinition definition, List<SeatAssignment> assignments)
            implements DepartureCommand {
        public ReseatDeparture {
            Limits.checkRange("seat assignment count", assignments.size(), 0, Limits.MAX_SEAT_ASSIGNMENTS);
            assignments = List.copyOf(assignments);
        }

        @Override
        public DepartureId departure() {
            return definition.id();
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.RESEAT_DEPARTURE;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            writer.writeList(assignments, SeatAssignment::write).writeBytes(DefinitionCodec.encode(definition));
        }
    }

    /** Changes quotas, which no definition or import does. A limit below the tickets in use only stops further sales. */
    record SetQuotas(DepartureId departure, QuotaChange change) implements DepartureCommand {
        @Override
        public Opcode getOpcode() {
            return Opcode.SET_QUOTAS;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            change.write(writer);
        }
    }

    /** Opens or closes sales. */
    record SetSalesOpen(DepartureId departure, boolean open) implements DepartureCommand {
        @Override
        public Opcode getOpcode() {
            return Opcode.SET_SALES_OPEN;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            writer.writeBoolean(open);
        }
    }

    /** Blocks seats from future sales on all legs, or unblocks them. Their bookings stay valid. */
    record SetSeatsBlocked(DepartureId departure, List<Seat> seats, boolean blocked, int definitionHash)
            implements DepartureCommand {
        public SetSeatsBlocked {
            Limits.checkRange("seat count", seats.size(), 1, Limits.MAX_SEATS_PER_DEPARTURE);
            seats = List.copyOf(seats);
        }

        public SetSeatsBlocked(DepartureId departure, List<Seat> seats, boolean blocked) {
            this(departure, seats, blocked, DepartureDefinition.ANY_HASH);
        }

        @Override
        public Opcode getOpcode() {
            return Opcode.SET_SEATS_BLOCKED;
        }

        @Override
        public DeclaredKeys collectKeys() {
            return DeclaredKeys.createSingle(departure, Parts.toPartMask(Seat.getCoachMask(seats)));
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            Varints.write(writer.writeInt(definitionHash).writeBoolean(blocked), seats.size());
            Seat.writeAll(writer, seats);
        }
    }

    /**
     * Removes a departure whose sales are closed, and every booking's lines on it.
     *
     * @param confirmedBookingCount until the train has arrived, this must be the number of its purchased bookings, if
     *     it has any. The rejection reports that number.
     */
    record RetireDeparture(DepartureId departure, int confirmedBookingCount) implements DepartureCommand {
        public RetireDeparture {
            Limits.checkRange("confirmedBookingCount", confirmedBookingCount, 0, Integer.MAX_VALUE);
        }

        public RetireDeparture(DepartureId departure) {
            this(departure, 0);
        }

        @Override
        public Opcode getOpcode() {
            return confirmedBookingCount == 0 ? Opcode.RETIRE_DEPARTURE : Opcode.RETIRE_WITH_BOOKINGS;
        }

        @Override
        public void writeFields(ByteWriter writer, DeclaredKeys keys) {
            if (getOpcode() == Opcode.RETIRE_WITH_BOOKINGS) {
                Varints.write(writer, confirmedBookingCount);
            }
        }
    }

    private static void checkVersion(int expectedVersion) {
        Limits.checkRange("expectedVersion", expectedVersion, ANY_VERSION, Integer.MAX_VALUE);
    }

    private static Set<Integer> copyLineNumbers(Set<Integer> lineNumbers) {
        if (lineNumbers.equals(ALL_LINES)) {
            return ALL_LINES;
        }
        if (lineNumbers.isEmpty()) {
            throw new IllegalArgumentException("lineNumbers is empty; pass Command.ALL_LINES to select all lines");
        }
        return LineNumbers.copyToSet(lineNumbers);
    }

    private static List<LineRequest> copyLines(List<LineRequest> lines) {
        Limits.checkRange("line count", lines.size(), 1, Limits.MAX_LINES_PER_BOOKING);
        if (lines.size() > 1) {
            Map<DepartureId, Integer> seatCounts = new HashMap<>();
            for (LineRequest line : lines) {
                int seatCount = seatCounts.merge(line.departure(), line.seatCount(), Integer::sum);
                Limits.checkRange("seat count on one departure", seatCount, 1, Limits.MAX_BOOKED_SEATS_PER_DEPARTURE);
            }
            Limits.checkRange("departure count", seatCounts.size(), 1, Limits.MAX_DEPARTURES_PER_BOOKING);
        }
        return List.copyOf(lines);
    }
}
