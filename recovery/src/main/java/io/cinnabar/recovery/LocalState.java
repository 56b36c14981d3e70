package io.cinnabar.recovery;

import io.cinnabar.engine.Engine;
import io.cinnabar.engine.checkpoint.CheckpointLoader;
import io.cinnabar.engine.checkpoint.CheckpointSettings;
import io.cinnabar.engine.segment.SegmentInstaller;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.recovery.feed.EntryFeed;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.log.Log;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * One engine with what fills it: the loader of the local checkpoint, and the feed of entries. A transfer or a repair
 * replaces the whole of it. Confined to the core thread.
 */
public final class LocalState {
    /** Lets the core thread handle messages between runs of a long backlog. */
    private static final int MAX_DISPATCH_BYTES = 512 * 1024;

    private final RecoveryContext context;
    private final Engine engine;
    private final SegmentInstaller installer;
    private final CheckpointLoader loader;
    private final EntryFeed feed;

    /** Starts engines on one replica's storage. */
    public record Factory(
            RecoveryContext context,
            Log log,
            CheckpointStore store,
            CheckpointSettings checkpointSettings,
            Consumer<RuntimeException> damageHandler) {

        /** Starts at the local checkpoint, whose segments load while the log after it executes. */
        LocalState startFromCheckpoint() {
            try (Checkpoint checkpoint = store.acquire()) {
                CheckpointLoader loader = createLoader(checkpoint);
                LocalState state = start(checkpoint.getPoint(), loader.getKeys(), loader, _ -> {});
                state.feed.enableLocalLog();
                loader.start(state.installer);
                return state;
            }
        }

        /**
         * Starts at a peer's snapshot. The caller installs the segments.
         *
         * @param base supplies the unchanged heads and the prefixes of details
         * @param demandListener receives, on any thread, the keys that requests are waiting for
         */
        public LocalState startFromSnapshot(LogPoint point, long[] keys, Checkpoint base, LongConsumer demandListener) {
            return start(point, keys, createLoader(base), demandListener);
        }

        private CheckpointLoader createLoader(Checkpoint checkpoint) {
            return new CheckpointLoader(
                    store, checkpoint, checkpointSettings, context.core(), context.background(), damageHandler::accept);
        }

        private LocalState start(LogPoint point, long[] keys, CheckpointLoader loader, LongConsumer demandListener) {
            Engine engine = context.host().replaceEngine();
            SegmentInstaller installer = engine.start(
                    point,
                    keys,
                    (key, isRead) -> {
                        loader.demand(key, isRead);
                        demandListener.accept(key);
                    },
                    loader);
            EntryFeed feed = new EntryFeed(context, log, point.index() + 1, damageHandler::accept);
            return new LocalState(context, engine, installer, loader, feed);
        }
    }

    private LocalState(
            RecoveryContext context,
            Engine engine,
            SegmentInstaller installer,
            CheckpointLoader loader,
            EntryFeed feed) {
        this.context = context;
        this.engine = engine;
        this.installer = installer;
        this.loader = loader;
        this.feed = feed;
    }

    public SegmentInstaller getInstaller() {
        return installer;
    }

    public CheckpointLoader getLoader() {
        return loader;
    }

    public EntryFeed getFeed() {
        return feed;
    }

    long getDispatchedIndex() {
        return feed.getNextIndex() - 1;
    }

    LogPoint getAppliedPoint() {
        return engine.getAppliedPoint();
    }

    long getAppliedIndex() {
        return engine.getAppliedPoint().index();
    }

    long getStateBytes() {
        return engine.getMemoryUsage().getStateBytes();
    }

    /** Returns the state at the last dispatched entry. */
    Snapshot openSnapshot() {
        return engine.openSnapshot();
    }

    /** Dispatches available entries while the engine has room, and returns whether it stopped only to yield. */
    boolean dispatchEntries() {

        for (int byteCount = 0; byteCount < MAX_DISPATCH_BYTES; ) {
            LogEntry entry = engine.hasCapacity() ? feed.pollEntry() : null;
            if (entry == null) {
                return false;
            }
            context.host().dispatch(entry);
            byteCount += entry.getEncodedLength();
        }
        return true;
    }

    /** Stops feeding the engine. The loader stays open for the requests that the engine still runs. */
    void stopFeed() {
        feed.close();
    }

    /** The engine must be closed first. */
    void close() {
        feed.close();
        loader.close();
    }
}
