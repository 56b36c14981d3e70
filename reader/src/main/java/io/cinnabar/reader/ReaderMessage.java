package io.cinnabar.reader;

import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.recovery.message.Message;
import io.cinnabar.replica.status.ReaderState;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.List;
import java.util.Map;

/** A message between a reader and a voter or another reader. It may be lost, reordered or duplicated. */
sealed interface ReaderMessage {
    /** Sends a message to a voter or a reader. */
    @FunctionalInterface
    interface Sender {
        void send(int memberId, ReaderMessage message);
    }

    /** Opens the stream, or acknowledges its entries before {@code nextIndex}. */
    record Demand(long streamId, long nextIndex) implements ReaderMessage {}

    /** Consecutive committed entries. With {@code isDemandDue}, the publisher's window needs an acknowledgement now. */
    record Entries(long streamId, boolean isDemandDue, List<LogEntry> entries) implements ReaderMessage {}

    /** Ends the stream, because the publisher has no capacity or no new entries. */
    record Denial(long streamId) implements ReaderMessage {}

    /** Ends the stream, because the publisher has evicted the next entry. The reader may skip to {@code lastPoint}. */
    record Eviction(long streamId, SkipPoint lastPoint) implements ReaderMessage {}

    /** Asks for an index that includes every command that was answered before this request was sent. */
    record IndexRequest(long incarnation, long sequence) implements ReaderMessage {}

    record IndexResponse(IndexRequest request, long index) implements ReaderMessage {}

    /** A reader's periodic message to each voter, which answers with a {@link Heartbeat}. */
    record Report(ReaderTable.Registration registration, ReaderState state) implements ReaderMessage {}

    /**
     * What one voter knows.
     *
     * @param leaderId 0 unless the sender votes, and so can serve readers
     */
    record Heartbeat(
            int leaderId,
            long commitIndex,
            String site,
            List<StateDigest> digests,
            Map<Integer, ReplicaAddress> votersById,
            ReaderTable table,
            Map<Integer, ReaderState> statesByReaderId)
            implements ReaderMessage {}

    /** Asks a voter to propose the {@code SNAPSHOT} entry of a transfer. */
    record MarkerRequest(long sessionId) implements ReaderMessage {}

    /** A message of a reader's recovery to one of its sources. */
    record SourceRequest(Message message) implements ReaderMessage {}

    /** The encoded answer of a source. */
    record SourceResponse(byte[] frame) implements ReaderMessage {}
}
