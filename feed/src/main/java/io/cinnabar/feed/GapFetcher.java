package io.cinnabar.feed;

import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.events.EventRead;
import io.cinnabar.protocol.events.EventReadResult.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the events that the files lack: those of entries that a rejoin skipped, and damaged ones. It works backward from
 * the newest gap, one of a peer's files at a time, because the newest events have the fewest copies. Confined to core.
 */
final class GapFetcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(GapFetcher.class);
    private static final long PEER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A gap that no peer could fill is tried again this often, since one of them may have fetched it or returned. */
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Leaves the link and the disk to sales. It is eight times the rate of events at 200,000 commands/s. */
    private static final long MAX_BYTES_PER_SECOND = 64 << 20;

    private final FeedContext context;
    private final FeedWriter writer;
    private final Retention retention;
    private final PeerReads peers;
    private final BlockAppender appender;

    /** By the end of a gap that no connected peer could fill: when that was last found. */
    private final Map<EventCursor, Long> searchNanosByGapEnd = new HashMap<>();

    private boolean isRunning;
    private boolean hasFetched;
    private boolean isDiskFull;
    private long checkNanos;
    private long progressNanos;
    private @Nullable Runnable delayedStep;
    private long delayedStepNanos;

    GapFetcher(FeedContext context, FeedWriter writer, Retention retention, PeerReads peers) {
        this.context = context;
        this.writer = writer;
        this.retention = retention;
        this.peers = peers;
        appender = new BlockAppender(context);
        checkNanos = context.environment.getNanos() - CHECK_NANOS;
        progressNanos = checkNanos;
    }

    /** An earlier process may have ended before it synced what it had fetched. */
    void syncLoadedFiles() {
        isRunning = true;
        hasFetched = true;
        finishAfterSync(true);
    }

    /** Returns whether the files durably have all retained events that a majority or a connected peer has. */
    boolean isComplete() {
        return isCompleteAfter(0);
    }

    /** Is {@link #isComplete} for the entries after {@code index}. */
    boolean isCompleteAfter(long index) {
        return writer.isReadable()
                && context.writtenCursor != null
                && !hasFetched
                && findGapEnd(gapEnd -> gapEnd.index() > index && !searchNanosByGapEnd.containsKey(gapEnd)) == null;
    }

    /** Returns when the last page was written. */
    long getProgressNanos() {
        return progressNanos;
    }

    /** Returns whether the last page did not fit on the disk. */
    boolean isDiskFull() {
        return isDiskFull;
    }

    /** Call it when the disk has lost events, since its own gaps counted toward those results. */
    void clearSearchResults() {
        searchNanosByGapEnd.clear();
    }

    /** @param mayStart false while the rest of a rejoin needs the link and the disk */
    void tick(long nowNanos, boolean mayStart) {
        Runnable step = delayedStep;
        if (step != null && nowNanos - delayedStepNanos >= 0) {
            delayedStep = null;
            step.run();
        }
        if (isRunning || !mayStart || nowNanos - checkNanos < CHECK_NANOS) {
            return;
        }
        checkNanos = nowNanos;
        EventCursor gapEnd = writer.isReadable() && !writer.isDiskFull()
                ? findGapEnd(
                        end -> nowNanos - searchNanosByGapEnd.getOrDefault(end, nowNanos - RETRY_NANOS) >= RETRY_NANOS)
                : null;
        if (gapEnd != null) {
            isRunning = true;
            peers.sortPeersByDistance();
            peers.read(
                    new EventRead(EventRead.Kind.FILE_START, gapEnd, 0),
                    PEER_TIMEOUT_NANOS,
                    outcome -> handleFileStart(gapEnd, outcome));
        }
    }

    /** Returns the end of the newest gap that retention keeps and that satisfies {@code filter}, or null. */
    private @Nullable EventCursor findGapEnd(Predicate<EventCursor> filter) {
        for (EventCursor cursor = context.writtenCursor; cursor != null; ) {
            EventCursor gapEnd = context.files.findContiguousStart(cursor);
            if (!context.start.getCursor().isBefore(gapEnd) || !retention.keepsEventsBefore(gapEnd)) {
                break;
            }
            if (filter.test(gapEnd)) {
                return gapEnd;
            }
            cursor = context.files.findPreviousEnd(gapEnd);
        }
        return null;
    }

    private void handleFileStart(EventCursor gapEnd, PeerReads.Outcome outcome) {
        if (outcome.block() == null) {
            if (isUnfillable(gapEnd, outcome)) {
                searchNanosByGapEnd.put(gapEnd, context.environment.getNanos());
            }
            isRunning = false;
            return;
        }
        searchNanosByGapEnd.remove(gapEnd);
        EventCursor gapStart = context.files.findPreviousEnd(gapEnd);
        EventCursor fileStart = outcome.block().getStart();
        fetchPage(gapStart.isBefore(fileStart) ? fileStart : gapStart, gapEnd);
    }

    /** Returns whether neither a disconnected peer nor a replay can be expected to supply the events before {@code gapEnd}. */
    private boolean isUnfillable(EventCursor gapEnd, PeerReads.Outcome outcome) {
        if (context.isAbsentFromMajority(context.classifyAbsence(gapEnd), outcome)) {
            return true;
        }
        if (outcome.countFailures(Status.UNAVAILABLE) > 0) {
            return false;
        }
        if (!context.isInUnstoredTransfer(gapEnd.index())) {
            return context.isAbsentFromAllPeers(outcome);
        }
        // An intact peer has stored a checkpoint without them, so they are on a majority, if they exist.
        return (outcome.absencesByPeerId().containsValue(Absence.BEFORE_OLDEST)
                        && context.isQuorum(/* countsSelf= */ true, outcome::isAbsent))
                || (!context.canReplay && context.isAbsentFromAllPeers(outcome));
    }

    private void fetchPage(EventCursor after, EventCursor gapEnd) {
        long startNanos = context.environment.getNanos();
        peers.read(new EventRead(EventRead.Kind.EVENTS, after, Long.MAX_VALUE), PEER_TIMEOUT_NANOS, outcome -> {
            EventBlock block = outcome.block();
            if (block == null) {
                endFetch(outcome.countFailures(Status.OTHER_HISTORY) > 0 ? after : null, false);
                return;
            }
            hasFetched = true;
            context.runInBackground(() -> appender.tryAppendPage(block, gapEnd), isWritten -> {
                isDiskFull = !isWritten;
                progressNanos = isWritten ? context.environment.getNanos() : progressNanos;
                if (isWritten && block.getEnd().isBefore(gapEnd)) {
                    delayedStep = () -> fetchPage(block.getEnd(), gapEnd);
                    delayedStepNanos =
                            startNanos + TimeUnit.SECONDS.toNanos(block.getEncodedLength()) / MAX_BYTES_PER_SECOND;
                } else {
                    endFetch(null, isWritten);
                }
            });
        });
    }

    /** Seals what was fetched, and deletes the files that end at {@code abandonedCursor}. */
    private void endFetch(@Nullable EventCursor abandonedCursor, boolean isFilled) {
        context.runInBackground(
                () -> {
                    appender.endFile();
                    return context.files.deleteFiles(file -> file.getEnd().equals(abandonedCursor));
                },
                hasDeleted -> {
                    if (hasDeleted) {
                        LOGGER.warn("deleted the events of an abandoned history up to cursor={}", abandonedCursor);
                    }
                    finishAfterSync(isFilled);
                });
    }

    private void finishAfterSync(boolean isNextCheckDue) {
        writer.requestSync(() -> {
            isRunning = false;
            hasFetched = false;
            checkNanos = context.environment.getNanos() - (isNextCheckDue ? CHECK_NANOS : 0);
        });
    }
}
