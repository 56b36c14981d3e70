package io.cinnabar.verification.simulation.client;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.events.EventRead;
import io.cinnabar.protocol.events.EventReadResult;
import io.cinnabar.protocol.events.EventReadResult.Status;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingProjection;
import io.cinnabar.protocol.inventory.BookingProjection.Share;
import io.cinnabar.protocol.inventory.InventoryEvent;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.check.Invariant;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the change feed from its origin, each page from a random replica, and folds it into bookings. */
public final class SimulatedConsumer {
    private static final long POLL_NANOS = 200 * EventQueue.MILLISECOND;
    private static final long READ_TIMEOUT_NANOS = 2 * EventQueue.SECOND;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final BookingProjection projection = new BookingProjection(false);
    private EventCursor cursor = EventCursor.ORIGIN;
    private List<SimulatedMachine> sources;
    private int maxPageCount = 200;
    private boolean isExpired;
    private boolean isStopped;

    /** Counts the reads. Only the answer to the last one advances the cursor. */
    private int readCount;

    public SimulatedConsumer(SimulatedCluster cluster) {
        this.cluster = cluster;
        context = cluster.getContext();
        sources = cluster.getMachines();
        readNextPage();
    }

    /**
     * Waits until the consumer has caught up through {@code machines}, checks its bookings, and stops it. It may lack
     * events only if a replica has dropped some for retention or space.
     */
    public void checkBookings(List<SimulatedMachine> machines) {
        sources = machines;
        maxPageCount = Integer.MAX_VALUE;
        long endIndex = context.oracle().getLastIndex();
        if (!context.events().runUntil(() -> isExpired || cursor.index() >= endIndex, ProgressChecker.TIMEOUT_NANOS)) {
            throw Invariant.PROGRESS.createViolation(
                    "the feed stays at cursor=%s before index=%d:%s", cursor, endIndex, cluster.describeReplicas());
        }
        isStopped = true;
        // Entries of an earlier format emit nothing.
        if (isExpired || hasExecutedWrongly() || !context.oracle().hasOnlyEventFormats()) {
            return;
        }
        context.oracle().getEvents().listEventsAfter(cursor).forEach(projection::applyEvent);
        Map<Long, Map<BookingId, Share>> expected =
                BookingProjection.groupShares(context.oracle().listBookings());
        Map<Long, Map<BookingId, Share>> actual =
                projection.listAllLiveShares(context.oracle().getLogTime());
        // A departure that has retired by time emits that only when it is next written.
        actual.keySet().removeIf(key -> !context.oracle().hasDeparture(key));
        if (!actual.equals(expected)) {
            throw Invariant.FEED_MATCHES_ORACLE.createViolation("the feed gives %s, expected %s", actual, expected);
        }
    }

    public boolean isExpired() {
        return isExpired;
    }

    private void readNextPage() {
        if (isStopped || isExpired) {
            return;
        }
        int readNumber = ++readCount;
        SimulatedMachine machine = context.drawElement(sources);
        long limit = maxPageCount == Integer.MAX_VALUE ? maxPageCount : context.drawLogUniform(1, maxPageCount);
        EventRead read = new EventRead(EventRead.Kind.EVENTS, cursor, limit);
        long startIndex = context.oracle().getLastIndex();
        context.events().schedule(READ_TIMEOUT_NANOS, () -> continueAfter(readNumber, 0));
        submitRead(machine, read, result -> {
            if (result != null && readNumber == readCount && !isStopped) {
                handleResult(machine, read, startIndex, result);
            }
            continueAfter(readNumber, result != null && result.status() == Status.MORE ? 0 : POLL_NANOS);
        });
    }

    /** Passes the result, or null if there is none, to {@code callback}, unless the process ends first. */
    public static void submitRead(
            SimulatedMachine machine, EventRead read, Consumer<@Nullable EventReadResult> callback) {
        ByteWriter envelope = new ByteWriter();
        read.encode(envelope, 0, 0, 0);
        RequestBatch batch = new RequestBatch(false, envelope.finish(), 1, new RequestBatch.Callback() {
            @Override
            public void onResults(RequestBatch.Results results) {
                ByteWriter copy = new ByteWriter();
                results.copyTo(copy);
                ByteReader reader = new ByteReader(copy.finish());
                boolean isExecuted = reader.readInt() > 0 && ResultCode.read(reader) == ResultCode.EXECUTED;
                callback.accept(isExecuted ? read.decodeResult(reader) : null);
            }

            @Override
            public void onRefused(Refusal refusal) {
                callback.accept(null);
            }
        });
        if (!machine.submit(batch)) {
            callback.accept(null);
        }
    }

    private void continueAfter(int readNumber, long delayNanos) {
        context.events().schedule(1 + delayNanos, () -> {
            if (readNumber == readCount) {
                readNextPage();
            }
        });
    }

    private void handleResult(SimulatedMachine machine, EventRead read, long startIndex, EventReadResult result) {
        EventCursor unrecordedEnd = context.oracle().getUnrecordedEnd();
        if (result.status() == Status.EXPIRED && read.cursor().isBefore(unrecordedEnd)) {
            // As a consumer would from an export, it continues after the entries that recorded no events.
            cursor = unrecordedEnd;
            return;
        }
        isExpired = result.status() == Status.EXPIRED;
        boolean isValid = switch (result.status()) {
            case MORE -> read.cursor().isBefore(result.block().getEnd());
            case CURRENT -> result.block().getEnd().index() >= startIndex;
            case EXPIRED ->
                hasExecutedWrongly() || cluster.listAllMachines().stream().anyMatch(SimulatedMachine::hasDroppedEvents);
            case UNAVAILABLE -> true;
            case OTHER_HISTORY, MISSING -> false;
        };
        if (!isValid || (result.hasBlock() && !result.block().getStart().equals(read.cursor()))) {
            throw Invariant.FEED_MATCHES_ORACLE.createViolation(
                    "replicaId=%d answered %s, sent at index=%d, with status=%s up to %s",
                    machine.getId(),
                    read,
                    startIndex,
                    result.status(),
                    result.block().getEnd());
        }
        if (!result.hasBlock()) {
            return;
        }
        cursor = result.block().getEnd();
        if (!hasExecutedWrongly()) {
            context.oracle().getEvents().checkBlock(machine.getId(), result.block());
            List<InventoryEvent> events = InventoryEvent.decodeBlock(result.block());
            if (context.oracle().hasOnlyEventFormats()) {
                events.forEach(projection::applyEvent);
            }
            context.counters().add(Counter.EVENTS_READ, events.size());
        }
    }

    /** Such a replica emits wrong events, as it gives wrong replies, until the next digest. */
    private boolean hasExecutedWrongly() {
        return cluster.listAllMachines().stream().anyMatch(SimulatedMachine::hasExecutedWrongly);
    }
}
