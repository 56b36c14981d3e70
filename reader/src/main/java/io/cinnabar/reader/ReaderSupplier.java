package io.cinnabar.reader;

import io.cinnabar.consensus.CommittedLog;
import io.cinnabar.consensus.RaftSettings;
import io.cinnabar.consensus.ReadIndexSource;
import io.cinnabar.reader.ReaderMessage.Demand;
import io.cinnabar.reader.ReaderMessage.Denial;
import io.cinnabar.reader.ReaderMessage.IndexRequest;
import io.cinnabar.reader.ReaderMessage.SourceRequest;
import io.cinnabar.recovery.ReaderSource;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import org.jspecify.annotations.Nullable;

/** What a voter or a reader gives to other readers: entries, read indexes and the state. Confined to the core thread. */
final class ReaderSupplier {
    private final ReaderMessage.Sender sender;
    private final LogPublisher publisher;
    private final ReaderSource source;

    ReaderSupplier(
            CommittedLog log,
            ReadIndexSource readIndexSource,
            ReaderSource source,
            ReaderMessage.Sender sender,
            RaftSettings settings) {
        this.sender = sender;
        this.source = source;
        LogPublisher.Tail tail = new LogPublisher.Tail() {
            @Override
            public long getLastIndex() {
                return log.getCommitIndex();
            }

            @Override
            public @Nullable LogEntry getEntry(long index) {
                return log.getEntry(index);
            }
        };
        publisher = new LogPublisher(tail, readIndexSource, sender, settings.maxInFlightBytes());
    }

    LogPublisher getPublisher() {
        return publisher;
    }

    /** Handles a request of a reader that is not removed, and ignores any other message. */
    void handleMessage(int readerId, ReaderMessage message, boolean mayPublish, long nowNanos) {
        switch (message) {
            case Demand demand when mayPublish -> publisher.handleDemand(readerId, demand, nowNanos);
            case Demand demand -> {
                publisher.denySubscribers(id -> id == readerId);
                sender.send(readerId, new Denial(demand.streamId()));
            }
            case IndexRequest request -> publisher.handleIndexRequest(readerId, request);
            case SourceRequest request -> source.handleMessage(readerId, request.message());
            default -> {}
        }
    }

    void handleDisconnection(int readerId) {
        publisher.denySubscribers(id -> id == readerId);
        source.onDisconnected(readerId);
    }

    void onDispatched(LogEntry entry) {
        if (entry.type() == EntryType.SNAPSHOT) {
            source.onSnapshotMarker(entry);
        }
    }

    void tick(double latencyRatio) {
        source.tick(latencyRatio);
    }
}
