package io.cinnabar.consensus;

import io.cinnabar.consensus.RaftMessage.ReadIndexRequest;
import io.cinnabar.consensus.RaftMessage.ReadIndexResponse;
import java.util.ArrayDeque;

/**
 * This replica's reads that wait for a read index. Each request to the leader, also a retry, has a new sequence and
 * covers the reads received before it, so a delayed or duplicated response never confirms a later read.
 */
final class PendingReads {
    private static final int MAX_READS = 65_536;

    private record Read(long id, long firstSequence, long startMillis) {}

    private final RaftContext context;
    private final RaftOutput output;
    private final long incarnation;
    private final ArrayDeque<Read> reads = new ArrayDeque<>();
    private long sentSequence;
    private long sentTerm;
    private long sentMillis;

    PendingReads(RaftContext context, RaftOutput output) {
        this.context = context;
        this.output = output;
        incarnation = context.createUniqueId();
    }

    void add(long id) {
        if (reads.size() == MAX_READS) {
            output.onReadIndexFailed(id);
            return;
        }
        reads.add(new Read(id, sentSequence + 1, context.getNowMillis()));
    }

    void handleResponse(ReadIndexResponse response) {
        if (response.incarnation() != incarnation) {
            return;
        }
        while (!reads.isEmpty() && reads.getFirst().firstSequence() <= response.sequence()) {
            output.onReadIndex(reads.removeFirst().id(), response.index());
        }
    }

    void tick() {
        // A follower's read takes two round trips or more, so it waits longer while there is a leader.
        boolean hasLeader = context.getRole().getLeaderId() != Raft.NO_REPLICA;
        long timeoutMillis = (hasLeader ? 9L : 2L) * context.settings.electionTimeoutMillis();
        while (!reads.isEmpty() && context.getNowMillis() - reads.getFirst().startMillis() >= timeoutMillis) {
            output.onReadIndexFailed(reads.removeFirst().id());
        }
    }

    void flush() {
        int leaderId = context.getRole().getLeaderId();
        if (reads.isEmpty() || leaderId == Raft.NO_REPLICA) {
            return;
        }
        long term = context.metadata.getTerm();
        boolean isRetryDue =
                term != sentTerm || context.getNowMillis() - sentMillis >= context.settings.heartbeatMillis();
        if (reads.getLast().firstSequence() <= sentSequence && !isRetryDue) {
            return;
        }
        sentTerm = term;
        sentMillis = context.getNowMillis();
        ReadIndexRequest request = new ReadIndexRequest(term, incarnation, ++sentSequence);
        if (context.getRole() instanceof Leader leader) {
            leader.handleReadIndexRequest(leaderId, request);
        } else {
            context.send(leaderId, request);
        }
    }
}
