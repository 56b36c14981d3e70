package io.cinnabar.verification.simulation.check;

import io.cinnabar.engine.EngineRules;
import io.cinnabar.engine.EntryFormats;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.ScanPage;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingScan;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureLookup;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.storage.LogEntry;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The one committed log and its sequential execution. The first replica that executes an index defines its entry, so
 * the oracle is never behind a reply, and its index at the start of a request bounds that request's position from below.
 */
public final class Oracle implements AutoCloseable {
    /** The high half of a request id that is not timed. */
    public static final long OPAQUE_ID_HIGH = 1;

    private final Counters counters;
    private final SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create());
    private final EventLedger events = new EventLedger();
    private final InventoryLedger ledger;
    private final List<LogEntry> log = new ArrayList<>();
    private final Map<Long, Integer> leaderIdsByTerm = new HashMap<>();
    private final Map<Long, StateDigest> digestsByIndex = new HashMap<>();
    private final List<TrackedCommand> commands = new ArrayList<>();
    private final List<TrackedRead> openReads = new ArrayList<>();
    private final ByteWriter result = new ByteWriter();
    private Consumer<LogEntry> commitListener = _ -> {};
    private boolean recordsEvents = true;
    private EventCursor unrecordedEnd = EventCursor.ORIGIN;
    private long position;
    private int formatVersion;

    public Oracle(Counters counters) {
        this.counters = counters;
        engine.setEventRecorder(events.getRecorder());
        ledger = new InventoryLedger(counters, this::readState);
    }

    /** Sets what receives each entry when the first replica executes it. */
    public void setCommitListener(Consumer<LogEntry> listener) {
        commitListener = listener;
    }

    public long getLastIndex() {
        return log.size();
    }

    public long getLogTime() {
        return log.isEmpty() ? 0 : log.getLast().logTime();
    }

    /** Returns the version of the last entry that has one. */
    public int getFormatVersion() {
        return formatVersion;
    }

    public LogEntry getEntry(long index) {
        return log.get(Math.toIntExact(index - 1));
    }

    /** Gives the command a request id, and a deadline {@code windowMillis} after the current log time. */
    public TrackedCommand trackCommand(Command<?> command, long windowMillis) {
        return trackCommand(command, false, OPAQUE_ID_HIGH, windowMillis);
    }

    /** Is {@link #trackCommand(Command, long)}, for a booking command in a {@link KeyedCommand} if {@code isKeyed}. */
    public TrackedCommand trackCommand(Command<?> command, boolean isKeyed, long idHigh, long windowMillis) {
        commands.add(new TrackedCommand(command, isKeyed, idHigh, commands.size(), getLogTime() + windowMillis));
        return commands.getLast();
    }

    /** Collects the results that the query may return, until {@link #closeRead}. */
    public TrackedRead openRead(Query<?> query) {
        TrackedRead read = new TrackedRead(query, getLastIndex());
        openReads.add(read);
        executeRead(read);
        return read;
    }

    public void closeRead(TrackedRead read) {
        openReads.remove(read);
    }

    /** Checks a scan that began at {@code startIndex}, and read the snapshot at {@code snapshotIndex}. */
    public void checkScan(int replicaId, long startIndex, long snapshotIndex, List<DepartureSummary> rows) {
        if (snapshotIndex < startIndex || snapshotIndex > getLastIndex()) {
            throw Invariant.READ_MATCHES_ORACLE.createViolation(
                    "replicaId=%d scanned snapshotIndex=%d, expected %d..%d",
                    replicaId, snapshotIndex, startIndex, getLastIndex());
        }
        ledger.getDepartures().checkScan(snapshotIndex, rows);
    }

    public void checkLeader(long term, int leaderId) {
        Integer knownLeaderId = leaderIdsByTerm.putIfAbsent(term, leaderId);
        if (knownLeaderId == null) {
            counters.increment(Counter.ELECTIONS);
        } else if (knownLeaderId != leaderId) {
            throw Invariant.ONE_LEADER_PER_TERM.createViolation(
                    "term=%d has leaders %d and %d", term, knownLeaderId, leaderId);
        }
    }

    /** Checks an entry that a replica executes, and executes it too if it is new. */
    public void checkEntry(int replicaId, LogEntry entry) {
        if (entry.index() <= getLastIndex()) {
            LogEntry expected = getEntry(entry.index());
            if (entry.term() != expected.term()
                    || entry.logTime() != expected.logTime()
                    || entry.type() != expected.type()
                    || !Arrays.equals(entry.payload(), expected.payload())) {
                throw Invariant.ONE_COMMITTED_LOG.createViolation(
                        "replicaId=%d executes %s, expected %s", replicaId, describe(entry), describe(expected));
            }
        } else if (entry.index() == getLastIndex() + 1 && entry.logTime() >= getLogTime()) {
            executeEntry(entry);
        } else {
            throw Invariant.ONE_COMMITTED_LOG.createViolation(
                    "replicaId=%d executes %s, which does not follow index=%d with logTime=%d",
                    replicaId, describe(entry), getLastIndex(), getLogTime());
        }
    }

    public EventLedger getEvents() {
        return events;
    }

    /** Returns whether every entry has a format that emits events. */
    public boolean hasOnlyEventFormats() {
        return unrecordedEnd.equals(EventCursor.ORIGIN);
    }

    /** Returns the end of the feed's gap for entries of formats without events, or the origin if there is none. */
    public EventCursor getUnrecordedEnd() {
        return unrecordedEnd;
    }

    /** Returns the rows of an export. */
    public List<Booking> listBookings() {
        List<Booking> bookings = new ArrayList<>();
        for (int pageIndex = 0; ; ) {
            ScanPage<BookingScan.Row> page = readState(new BookingScan(getLastIndex(), pageIndex));
            page.rows().forEach(row -> bookings.add(row.booking()));
            pageIndex += page.status() == ScanPage.Status.PENDING ? 0 : 1;
            if (page.status() == ScanPage.Status.LAST) {
                return bookings;
            }
        }
    }

    public boolean hasDeparture(long segmentKey) {
        return readState(new DepartureLookup(segmentKey)).isPresent();
    }

    public boolean isExpectedDigest(StateDigest digest) {
        return digest.equals(digestsByIndex.get(digest.index()));
    }

    @Override
    public void close() {
        engine.close();
    }

    private void executeEntry(LogEntry entry) {
        commitListener.accept(entry);
        log.add(entry);
        counters.increment(Counter.COMMITS);
        followFormatVersion(entry);
        events.getRecorder().beginEntry(entry.logTime());
        switch (entry.type()) {
            case COMMANDS -> executeCommands(entry);
            case SWEEP -> engine.sweep(SweepEntry.getPartitionNumber(entry.payload()), entry.logTime());
            case CHECKPOINT, DIGEST ->
                digestsByIndex.put(entry.index(), new StateDigest(entry.index(), position, engine.computeDigest()));
            default -> {}
        }
        events.endEntry();
        openReads.forEach(this::executeRead);
    }

    private void followFormatVersion(LogEntry entry) {
        int version = EntryFormats.getVersion(entry);
        if (version != EntryFormats.NO_VERSION) {
            recordsEvents = EngineRules.forVersion(version).recordsEvents();
        }
        if (!recordsEvents) {
            unrecordedEnd = EventCursor.createAfterEntry(entry.index(), entry.logTime());
        }
        if (version == EntryFormats.NO_VERSION) {
            return;
        }
        if (version < formatVersion) {
            throw Invariant.ONE_COMMITTED_LOG.createViolation(
                    "entry %s has formatVersion=%d, after one with %d", describe(entry), version, formatVersion);
        }
        formatVersion = version;
        engine.setFormatVersion(version);
    }

    private void executeCommands(LogEntry entry) {
        engine.executeBatch(entry.payload(), entry.logTime(), (array, offset, commandResult) -> {
            recordResult(
                    commands.get((int) Envelope.getRequestIdLow(array, offset)),
                    entry,
                    Envelope.getDeadline(array, offset),
                    commandResult.toByteArray());
            position++;
        });
    }

    private void recordResult(TrackedCommand tracked, LogEntry entry, long deadline, byte[] resultBytes) {
        switch (tracked.recordExecution(entry, deadline, resultBytes)) {
            case NONE -> {}
            case ID_EXPIRED -> counters.increment(Counter.EXPIRED_IDS);
            case DEDUPLICATED_TIMED -> counters.increment(Counter.LATE_TIMED_RETRIES);
            case EXECUTED ->
                ledger.recordResult(
                        tracked.getCommand(),
                        tracked.decodeResult(resultBytes),
                        entry,
                        new String(engine.getCallerName(), StandardCharsets.US_ASCII));
            case DEDUPLICATED -> counters.increment(Counter.DEDUPLICATED_COMMANDS);
            case DEDUPLICATED_LATE -> counters.increment(Counter.LATE_KEYED_RETRIES);
        }
    }

    /** Executes the query on the current state. */
    public <T> T readState(Operation<T> query) {
        ByteWriter envelope = new ByteWriter();
        query.encode(envelope, 0, 0, 0);
        ByteWriter reply = new ByteWriter();
        engine.executeRead(envelope.finish(), 0, getLogTime(), reply);
        ByteReader reader = new ByteReader(reply.finish());
        ResultCode.read(reader);
        return query.decodeResult(reader);
    }

    private void executeRead(TrackedRead read) {
        result.truncate(0);
        engine.executeRead(read.getEnvelope(), 0, getLogTime(), result);
        read.allowResult(result.toByteArray());
    }

    private static String describe(LogEntry entry) {
        return "[index=%d term=%d logTime=%d type=%s]"
                .formatted(entry.index(), entry.term(), entry.logTime(), entry.type());
    }
}
