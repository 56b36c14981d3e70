package io.cinnabar.inventory;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.deduplication.DeduplicatingStateMachine;
import io.cinnabar.engine.details.DetailsConsumer;
import io.cinnabar.engine.partition.RequestGroup;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.inventory.state.BookingHistory;
import io.cinnabar.inventory.state.Rules;
import io.cinnabar.inventory.state.StoredDeparture;
import io.cinnabar.inventory.state.StoredImportFence;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.ImportFence;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Precondition;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import org.jspecify.annotations.Nullable;

/**
 * The seat inventory: one segment per departure. An instance has only scratch space, and is
 * confined to one thread. Selling, cancelling and counting free seats allocate nothing.
 */
public final class InventoryStateMachine implements StateMachine {
    private final Workspace workspace = new Workspace();
    private final RequestValidator validator = new RequestValidator(workspace.request);
    private final ResultEncoder encoder = new ResultEncoder(workspace);
    private final LineAllocator allocator = new LineAllocator(workspace);
    private final SellCommands sell = new SellCommands(workspace, allocator);
    private final AfterSaleCommands afterSale = new AfterSaleCommands(workspace, allocator);
    private final DepartureCommands operate = new DepartureCommands(workspace);
    private final Queries queries = new Queries(workspace, encoder);
    private final RequestPrefetcher prefetcher = new RequestPrefetcher(workspace.request);
    private final StoredDeparture listedDeparture = new StoredDeparture();

    private InventoryStateMachine() {}

    /** Creates an instance that deduplicates requests, so each of its results starts with a {@link ResultCode}. */
    public static StateMachine create() {
        KeyedStateMachine keyed = new KeyedStateMachine(new InventoryStateMachine());
        return new DeduplicatingStateMachine(keyed, keyed);
    }

    @Override
    public void validate(byte[] array, int offset, boolean isCommand) {
        workspace.request.parse(array, offset, isCommand);
        validator.validate();
    }

    @Override
    public boolean isAdministrative(byte[] array, int offset) {
        return readCommandOpcode(array, offset).isAdministrative();
    }

    @Override
    public boolean readsDetails(byte[] array, int offset) {
        Request request = workspace.request;
        request.parse(array, offset, false);
        return request.opcode == Opcode.GET_BOOKING || (request.opcode == Opcode.GET_MANIFEST && request.flag);
    }

    @Override
    public boolean canGrowState(byte[] array, int offset) {
        return readCommandOpcode(array, offset).canGrowState();
    }

    @Override
    @SuppressWarnings("EnumOrdinal") // The ordinal is the encoding.
    public boolean isScan(byte[] array, int offset) {
        return array[Envelope.getReadBodyOffset(array, offset)] == Opcode.LIST_DEPARTURES.ordinal();
    }

    @Override
    @SuppressWarnings("EnumOrdinal") // The ordinal is the encoding.
    public boolean isSnapshotScan(byte[] array, int offset) {
        int opcode = array[Envelope.getReadBodyOffset(array, offset)];
        return opcode == Opcode.SCAN_DEPARTURES.ordinal() || opcode == Opcode.SCAN_BOOKINGS.ordinal();
    }

    @Override
    public void prefetch(RequestGroup group) {
        prefetcher.prefetch(group);
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        workspace.begin(array, offset, true, context);
        workspace.departures.advanceTime();
        ImportFence expectedFence = workspace.request.expectedFence;
        Cause cause = expectedFence == null
                ? executeIfPreconditionHolds(result)
                : executeFenced(expectedFence, context.getSegment(workspace.request.keyCount), result);
        writeRejectionIfAny(cause, result);
    }

    @Override
    public boolean answerWithoutGrowth(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        workspace.begin(array, offset, true, context);
        Cause cause = switch (workspace.request.opcode) {
            case HOLD, BUY -> sell.checkIdUnused();
            case PURCHASE, EXTEND, RELEASE -> workspace.readBookingForUpdate(BookingStatus.HELD);
            case CANCEL, EXCHANGE -> workspace.readBookingForUpdate(BookingStatus.PURCHASED);
            // The used id of an erasure may be on a departure that only the current reference names.
            case ERASE_DETAILS ->
                Rules.forEntry(context).recordsUnguardedRequests()
                                && workspace.readBookingForUpdate(BookingStatus.PURCHASED) == Cause.STALE_REFERENCE
                        ? Cause.STALE_REFERENCE
                        : null;
            default -> null;
        };
        if (cause == null || (Rules.forEntry(context).omitsTransientRejections() && canCease(cause))) {
            return false;
        }
        encoder.writeRejection(result, cause);
        return true;
    }

    /** A rejection that is not stored must hold for every retry. */
    private boolean canCease(Cause cause) {
        return switch (cause) {
            case NOT_PURCHASED -> true;
            case VERSION_MISMATCH -> workspace.request.expectedVersion > workspace.booking.getVersion();
            case BOOKING_NOT_FOUND -> workspace.findOutcome() == BookingHistory.Outcome.UNKNOWN;
            default -> false;
        };
    }

    @Override
    public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        workspace.begin(array, offset, false, context);
        writeRejectionIfAny(executeOperation(result), result);
    }

    @Override
    public void sweep(ExecutionContext context) {
        if (context.getSegment(0).getKey() != ImportFence.SEGMENT_KEY) {
            workspace.departures.bind(context, 1);
            workspace.departures.get(0).sweep(context);
        }
    }

    @Override
    public long measureOpaqueIdBytes(Segment segment) {
        return segment.getKey() == ImportFence.SEGMENT_KEY
                ? 0
                : listedDeparture.bind(segment, 0, FormatVersion.CURRENT).measureOpaqueIdBytes();
    }

    @Override
    public void buildIndexes(Segment segment) {
        listedDeparture.bind(segment, 0, FormatVersion.CURRENT).buildIndexes();
    }

    @Override
    public void listDetails(Segment segment, DetailsConsumer consumer) {
        listedDeparture.bind(segment, 0, FormatVersion.CURRENT).getBookings().listDetails(consumer);
    }

    /** Returns the opcode of the wrapped command if the command is fenced. */
    private static Opcode readCommandOpcode(byte[] array, int offset) {
        int bodyOffset = Envelope.getCommandBodyOffset(array, offset);
        Opcode opcode = Opcode.read(new ByteReader(array, bodyOffset, 1));
        if (opcode == Opcode.CONDITIONAL) {
            ByteReader reader =
                    new ByteReader(array, bodyOffset + 1, offset + Envelope.getLength(array, offset) - bodyOffset - 1);
            Precondition.read(reader);
            return Opcode.read(reader);
        }
        return opcode == Opcode.FENCED_IMPORT || opcode == Opcode.RECORDED_IMPORT
                ? Opcode.read(new ByteReader(array, bodyOffset + Request.FENCE_PREFIX_BYTES, 1))
                : opcode;
    }

    private @Nullable Cause executeFenced(ImportFence expectedFence, Segment fenceSegment, ByteWriter result) {
        long importId = workspace.request.importId;
        ImportFence fence = StoredImportFence.read(fenceSegment);
        if (fence.importId() != importId && !fence.equals(expectedFence)) {
            return Cause.CONCURRENT_IMPORT;
        }
        // An importer that reads no records would create a second departure for a train that it does not recognize.
        if (workspace.request.importRecord == null && StoredImportFence.hasFeedRecords(fenceSegment)) {
            return Cause.CONCURRENT_IMPORT;
        }
        Cause cause = executeOperation(result);
        if (cause == null) {
            operate.storeImportRecord();
            StoredImportFence.write(fenceSegment, new ImportFence(importId, fence.commandCount() + 1));
        }
        return cause;
    }

    private @Nullable Cause executeIfPreconditionHolds(ByteWriter result) {
        Precondition precondition = workspace.request.precondition;
        Cause cause = precondition == null
                ? null
                : DepartureTags.evaluatePrecondition(
                        precondition, workspace.request.opcode, workspace.departures.get(0));
        return cause == null ? executeOperation(result) : cause;
    }

    private @Nullable Cause executeOperation(ByteWriter result) {
        return switch (workspace.request.opcode) {
            case FENCED_IMPORT, RECORDED_IMPORT, CONDITIONAL ->
                throw new IllegalStateException("opcode=%s was not unwrapped".formatted(workspace.request.opcode));
            case SET_FEED_RECORDS -> operate.setFeedRecords(result);
            case HOLD, BUY -> writeReceiptUnlessRejected(sell.createBooking(), result);
            case PURCHASE -> writeReceiptUnlessRejected(sell.purchaseHold(), result);
            case EXTEND -> writeReceiptUnlessRejected(sell.extendHold(), result);
            case RELEASE -> writeReceiptUnlessRejected(sell.releaseHold(), result);
            case CANCEL -> writeReceiptUnlessRejected(afterSale.cancelLines(), result);
            case EXCHANGE -> writeReceiptUnlessRejected(afterSale.exchangeLines(), result);
            case ERASE_DETAILS -> writeReceiptUnlessRejected(afterSale.eraseDetails(), result);
            case LOAD_DEPARTURE -> operate.loadDeparture(result);
            case SET_SALES_OPEN -> operate.setSalesOpen(result);
            case SET_SEATS_BLOCKED -> operate.setSeatsBlocked(result);
            case IMPORT_DEPARTURE -> operate.importDeparture(result);
            case WITHDRAW_DEPARTURE -> operate.withdrawDeparture(result);
            case REPLACE_DEPARTURE -> operate.replaceDeparture(result);
            case SUSPEND_DEPARTURE -> operate.suspendDeparture(result);
            case SET_DELAY -> operate.setDelay(result);
            case RETIRE_DEPARTURE, RETIRE_WITH_BOOKINGS -> operate.retireDeparture(result);
            case GET_BOOKING -> queries.readBooking(result);
            case GET_AVAILABILITY -> queries.readAvailability(result);
            case GET_SEAT_MAP -> queries.readSeatMap(result);
            case GET_MANIFEST -> queries.readManifest(result);
            case LIST_DEPARTURES, SCAN_DEPARTURES -> queries.readSummary(result);
            case SCAN_BOOKINGS -> queries.readAllBookings(result);
            case GET_STORED_DEFINITION -> queries.readStoredDefinition(result);
            case GET_DEPARTURE -> queries.readDeparture(result);
            case GET_TAGGED_DEPARTURE -> queries.readTaggedDeparture(result);
            case GET_SUMMARIES -> queries.readSummaries(result);
            case GET_IMPORT_RECORD -> queries.readImportRecord(result);
            case GET_IMPORT_FENCE -> queries.readImportFence(result);
        };
    }

    private void writeRejectionIfAny(@Nullable Cause cause, ByteWriter result) {
        if (cause != null) {
            encoder.writeRejection(result, cause);
        }
    }

    private @Nullable Cause writeReceiptUnlessRejected(@Nullable Cause cause, ByteWriter result) {
        if (cause == null) {
            encoder.writeReceipt(result);
        }
        return cause;
    }
}
