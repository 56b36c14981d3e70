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
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.ImportFence;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Rejection.Cause;

/**
 * The seat inventory: one segment per departure. An instance has only scratch space, and is
 * confined to one thread. Selling, cancelling and counting free seats allocate nothing.
 */
public final class InventoryStateMachine implements StateMachine {
    private final Operations operations = new Operations();
    private final Workspace workspace = operations.workspace;
    private final RequestValidator validator = new RequestValidator(workspace.request);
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
        workspace.request.getHandler().validate(workspace.request, validator);
    }

    @Override
    public int getSinceVersion(byte[] array, int offset, boolean isCommand) {
        workspace.request.parse(array, offset, isCommand);
        return workspace.request.getSinceVersion();
    }

    @Override
    public boolean isAdministrative(byte[] array, int offset) {
        return readCommandOpcode(array, offset).isAdministrative();
    }

    @Override
    public boolean readsDetails(byte[] array, int offset) {
        Request request = workspace.request;
        request.parse(array, offset, false);
        return request.getHandler().readsDetails(request);
    }

    @Override
    public boolean canGrowState(byte[] array, int offset) {
        return readCommandOpcode(array, offset).canGrowState();
    }

    @Override
    public boolean isLargeRead(byte[] array, int offset) {
        return Opcode.fromCode(array[Envelope.getReadBodyOffset(array, offset)]) == Opcode.GET_MANIFEST;
    }

    @Override
    public boolean isScan(byte[] array, int offset) {
        return Opcode.fromCode(array[Envelope.getReadBodyOffset(array, offset)]).isScan();
    }

    @Override
    public boolean isSnapshotScan(byte[] array, int offset) {
        return Opcode.fromCode(array[Envelope.getReadBodyOffset(array, offset)]).isSnapshotScan();
    }

    @Override
    public void prefetch(RequestGroup group) {
        prefetcher.prefetch(group);
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        workspace.begin(array, offset, true, context);
        workspace.departures.advanceTime();
        executeOperation(context, result);
    }

    @Override
    public boolean answerWithoutGrowth(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        workspace.begin(array, offset, true, context);
        Cause cause = workspace.request.getInnerHandler().findRepeatRejection(operations, context);
        if (cause == null || (Rules.forEntry(context).omitsTransientRejections() && canCease(cause))) {
            return false;
        }
        operations.encoder.writeRejection(result, cause);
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
        executeOperation(context, result);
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

    /** Returns the opcode of the wrapped command if there is one. It may be called during an execution. */
    private static Opcode readCommandOpcode(byte[] array, int offset) {
        Opcode opcode = Opcode.fromCode(array[Envelope.getCommandBodyOffset(array, offset)]);
        if (!opcode.isWrapper()) {
            return opcode;
        }
        Request request = new Request();
        request.parse(array, offset, true);
        return request.opcode;
    }

    private void executeOperation(ExecutionContext context, ByteWriter result) {
        Cause cause = workspace.request.getHandler().execute(operations, context, result);
        if (cause != null) {
            operations.encoder.writeRejection(result, cause);
        }
    }
}
