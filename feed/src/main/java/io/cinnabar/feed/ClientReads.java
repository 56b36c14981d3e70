package io.cinnabar.feed;

import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.events.EventRead;
import io.cinnabar.protocol.events.EventReadResult;
import io.cinnabar.protocol.events.EventReadResult.Status;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers clients from the local files, or else from the peers, so that any replica serves any cursor. Confined to core. */
final class ClientReads {
    /** Execution may be far behind after a restart, and the other reads of a frame wait with this one. */
    private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long PEER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Each page costs a read index. This keeps up with 200,000 events/s while that takes up to 200 ms. */
    private static final int PAGE_BLOCK_COUNT = 8;

    /** Each may come to hold a page. */
    private static final int MAX_READ_COUNT = 64;

    /** {@code head} follows every command that was acknowledged before the read. */
    private record ClientRead(EventRead read, EventCursor head, long startNanos, Consumer<EventReadResult> callback) {
        void fail(Status status) {
            callback.accept(EventReadResult.createFailure(status));
        }

        void complete(EventBlock block) {
            boolean isCurrent = !block.getEnd().isBefore(head);
            callback.accept(new EventReadResult(isCurrent ? Status.CURRENT : Status.MORE, block));
        }
    }

    private final FeedContext context;
    private final FeedWriter writer;
    private final LocalReads localReads;
    private final PeerReads peers;
    private final ArrayDeque<ClientRead> waitingReads = new ArrayDeque<>();
    private int readCount;

    ClientReads(FeedContext context, FeedWriter writer, LocalReads localReads, PeerReads peers) {
        this.context = context;
        this.writer = writer;
        this.localReads = localReads;
        this.peers = peers;
    }

    void addRead(EventRead read, EventCursor head, Consumer<EventReadResult> callback) {
        ClientRead added = new ClientRead(read, head, context.environment.getNanos(), result -> {
            readCount--;
            callback.accept(result);
        });
        boolean isForEvents = read.kind() == EventRead.Kind.EVENTS;
        if (++readCount > MAX_READ_COUNT) {
            added.fail(Status.UNAVAILABLE);
        } else if (isForEvents && (head.isBefore(read.cursor()) || head.contradicts(read.cursor()))) {
            added.fail(Status.OTHER_HISTORY);
        } else if (read.kind() == EventRead.Kind.LATEST_CURSOR
                || (isForEvents && head.equals(read.cursor()))
                || (read.kind() == EventRead.Kind.CURSOR_AT_TIME && head.logTime() < read.argument())) {
            added.complete(EventBlock.createEmpty(head));
        } else {
            waitingReads.add(added);
            writer.requestWrite(head.index());
            startReads();
        }
    }

    /** Starts the reads whose head is written, or that have waited too long. */
    void startReads() {
        while (!waitingReads.isEmpty()) {
            boolean isWritten = context.hasWritten(waitingReads.element().head());
            if (!isWritten
                    && context.environment.getNanos() - waitingReads.element().startNanos() < MAX_WAIT_NANOS) {
                return;
            }
            ClientRead client = waitingReads.remove();
            if (client.read().kind() == EventRead.Kind.OLDEST_CURSOR) {
                findOldestCursor(client, isWritten ? client.head() : context.writtenCursor);
            } else {
                localReads.read(
                        client.read(), PAGE_BLOCK_COUNT, result -> handleLocalResult(client, result, isWritten));
            }
        }
    }

    private void handleLocalResult(ClientRead client, EventReadResult local, boolean isWritten) {
        if (local.hasBlock()) {
            client.complete(local.block());
            return;
        }
        if (local.status() != Status.OTHER_HISTORY && precedesFeed(client.read())) {
            client.fail(Status.EXPIRED);
            return;
        }
        peers.read(client.read(), PEER_TIMEOUT_NANOS, outcome -> {
            if (outcome.block() != null) {
                client.complete(outcome.block());
            } else if (local.status() == Status.OTHER_HISTORY || outcome.countFailures(Status.OTHER_HISTORY) > 0) {
                client.fail(Status.OTHER_HISTORY);
            } else {
                client.fail(isWritten && isExpired(local.status(), outcome) ? Status.EXPIRED : Status.UNAVAILABLE);
            }
        });
    }

    /** Returns whether {@code read} needs events that no replica has ever had, so that none must be asked. */
    private boolean precedesFeed(EventRead read) {
        EventCursor start = context.start.getCursor();
        return switch (read.kind()) {
            case EVENTS -> read.cursor().isBefore(start);
            case CURSOR_AT_TIME -> EventCursor.ORIGIN.isBefore(start) && read.argument() <= start.logTime();
            default -> false;
        };
    }

    /** Events are gone if no replica has them, or if a majority has dropped them and no connected peer has them. */
    private boolean isExpired(Status localStatus, PeerReads.Outcome outcome) {

        return localStatus != Status.UNAVAILABLE
                && outcome.countFailures(Status.UNAVAILABLE) == 0
                && (context.isAbsentFromAllPeers(outcome)
                        || context.isQuorum(
                                localStatus == Status.EXPIRED,
                                peerId -> outcome.failuresByPeerId().get(peerId) == Status.EXPIRED));
    }

    /** Follows the ranges of the local files and of the peers backward from {@code cursor}. */
    private void findOldestCursor(ClientRead client, @Nullable EventCursor cursor) {
        if (cursor == null || !writer.isReadable()) {
            client.fail(Status.UNAVAILABLE);
            return;
        }
        EventCursor oldest = context.files.findContiguousStart(cursor);
        if (!context.start.getCursor().isBefore(oldest)) {
            client.complete(EventBlock.createEmpty(oldest));
            return;
        }
        peers.read(new EventRead(EventRead.Kind.OLDEST_CURSOR, oldest, 0), PEER_TIMEOUT_NANOS, outcome -> {
            if (outcome.block() != null) {
                findOldestCursor(client, outcome.block().getStart());
            } else if (context.isAbsentFromMajority(context.classifyAbsence(oldest), outcome)
                    || context.isAbsentFromAllPeers(outcome)) {
                client.complete(EventBlock.createEmpty(oldest));
            } else {
                client.fail(Status.UNAVAILABLE);
            }
        });
    }
}
