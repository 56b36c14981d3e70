package io.cinnabar.feed;

import io.cinnabar.engine.EngineRules;
import io.cinnabar.engine.event.EntryEvents;
import io.cinnabar.engine.event.EventStore;
import io.cinnabar.engine.event.TransferDurability;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.events.EventRead;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.ReplicaRegistry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.FileSystem;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's change feed. It stores the events of the entries that the replica executes, fetches those that it has
 * skipped, and answers reads. It has no threads, clocks or sockets of its own, and is confined to the core thread.
 */
public final class ChangeFeed implements EventStore, AutoCloseable {
    private static final long REOPEN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final FeedContext context;
    private final LocalReads localReads;
    private final FeedWriter writer;
    private final Retention retention;
    private final PeerReads peers;
    private final GapFetcher gaps;
    private final TransferGuard transferGuard;
    private final ClientReads clients;
    private boolean isReopening;
    private long reopenNanos;

    /** Close it after the executors have stopped. */
    public ChangeFeed(ReplicaEnvironment environment, FeedSettings settings) {
        context = new FeedContext(environment, settings);
        reopenNanos = environment.getNanos();
        writer = new FeedWriter(context, this::startClientReads);
        retention = new Retention(context);
        peers = new PeerReads(context);
        localReads = new LocalReads(context, writer, retention);
        gaps = new GapFetcher(context, writer, retention, peers);
        transferGuard = new TransferGuard(context, writer, peers, gaps);
        clients = new ClientReads(context, writer, localReads, peers);
    }

    /** Durably records that the feed of a restored directory starts after {@code point}, since a backup has no events. */
    public static void format(FileSystem dataDirectory, LogPoint point) {
        FeedStart.createFile(dataDirectory, toCursor(point));
        dataDirectory.syncDirectory();
    }

    /** Joins a replica that is starting. */
    public void register(ReplicaRegistry registry) {
        context.core = registry.getCoreExecutor();
        context.replica = registry;
        transferGuard.register(registry.getPeerRouter());
        peers.register(registry.getPeerRouter(), registry.getTopology(), localReads);
        registry.setEventStore(this);
        registry.addTickListener(nowNanos -> tick(nowNanos, registry));
        registry.addCompletenessCheck(gaps::isComplete);
        registry.addStatusWarning(this::findWarning);
        context.core.execute(() -> {
            writer.startLoading();
            gaps.syncLoadedFiles();
        });
    }

    @Override
    public void startAt(LogPoint point, Runnable progressListener) {
        transferGuard.onEngineStarted(point.index());
        writer.startAt(toCursor(point), progressListener);
        int formatVersion = point.index() == context.replica.getCheckpointIndex()
                ? context.replica.getCheckpointFormatVersion()
                : context.environment.version().getCurrent();
        if (point.index() > 0 && !EngineRules.forVersion(formatVersion).recordsEvents()) {
            context.start.advanceTo(toCursor(point));
        }
    }

    @Override
    public void appendEntry(LogPoint point, EntryEvents events) {
        writer.appendEntry(point.logTime(), events);
    }

    @Override
    public void discardEvents() {
        writer.discardEvents();
    }

    @Override
    public boolean hasCapacity() {
        return writer.hasCapacity();
    }

    @Override
    public boolean requestDurability(long index) {
        return writer.requestDurability(index);
    }

    @Override
    public TransferDurability requestTransferDurability(boolean canReplay) {
        detectLoss();
        return transferGuard.requestDurability(canReplay);
    }

    @Override
    public boolean isTransferStalled() {
        return transferGuard.isStalled();
    }

    @Override
    public void waiveTransferEvents() {
        transferGuard.waiveEvents();
    }

    @Override
    public void readEvents(EventRead read, LogPoint point, Consumer<byte[]> callback) {
        clients.addRead(
                read,
                toCursor(point),
                result -> callback.accept(result.write(
                                new ByteWriter(2 + result.block().getEncodedLength()).writeEnum(ResultCode.EXECUTED))
                        .finish()));
    }

    /** Returns the size of the files. Thread-safe. */
    public long getDiskBytes() {
        return context.files.countBytesAfter(EventCursor.ORIGIN);
    }

    /** Returns the bytes that retention or a lack of space has dropped since the start. Thread-safe. */
    public long getDroppedBytes() {
        return context.droppedBytes.get();
    }

    /** Returns the log time at which the oldest file starts, or 0. Thread-safe. */
    public long getOldestLogTime() {
        List<EventFile> files = context.files.listFiles();
        return files.isEmpty() ? 0 : files.getFirst().getStart().logTime();
    }

    @Override
    public void close() {
        context.files.close();
    }

    private void tick(long nowNanos, ReplicaRegistry registry) {
        writer.startTasks();
        clients.startReads();
        peers.tick(nowNanos);
        if (writer.isReadable()) {
            retention.tick(nowNanos, registry.isDiskSpaceLow());
            context.start.storeIfChanged();
            reopenFilesIfDue(nowNanos);
        }
        detectLoss();
        boolean isStateComplete = registry.isStateComplete();
        context.lossMarker.update(context.lossMarker.isSet() && !(isStateComplete && gaps.isComplete()));
        transferGuard.tick(nowNanos);
        gaps.tick(nowNanos, isStateComplete || transferGuard.isTransferWaiting());
    }

    /** A read error at the start may be transient, and no other disk need have that file's events. */
    private void reopenFilesIfDue(long nowNanos) {
        if (!isReopening && context.files.hasUnopenedFiles() && nowNanos - reopenNanos >= REOPEN_INTERVAL_NANOS) {
            isReopening = true;
            reopenNanos = nowNanos;
            context.runInBackground(context.files::reopenFiles, _ -> isReopening = false);
        }
    }

    private void detectLoss() {
        if (context.files.pollNewDamage() || context.replica.isStale()) {
            context.lossMarker.update(true);
            gaps.clearSearchResults();
        }
    }

    private void startClientReads() {
        clients.startReads();
    }

    private @Nullable String findWarning() {
        if (writer.isDiskFull() || (gaps.isDiskFull() && !gaps.isComplete())) {
            return "Its disk has no space for the events of the change feed.";
        }
        return retention.hasYielded()
                ? "It has dropped events of the change feed early, because its disk is low on space."
                : null;
    }

    private static EventCursor toCursor(LogPoint point) {
        return EventCursor.createAfterEntry(point.index(), point.logTime());
    }
}
