package io.cinnabar.replica.state;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.replica.storage.Migration;
import io.cinnabar.replica.storage.Migration.Conversion;
import io.cinnabar.replica.storage.Migration.UncertainReplayException;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a {@link Migration} the entries before the first that needs no conversion, in place of the engine, and then
 * has it store the checkpoint from which the engine starts. Confined to the core thread; one background task runs at a
 * time.
 */
final class MigrationRunner implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MigrationRunner.class);
    private static final int MAX_BATCH_BYTES = 4 << 20;

    private final ReplicaStorage storage;
    private final EntryFeed feed;
    private final Executor core;
    private final Executor background;
    private final Runnable completionListener;
    private final Consumer<RuntimeException> damageListener;
    private volatile @Nullable Conversion conversion;
    private volatile boolean isCancelled;
    private boolean isTaskRunning;
    private boolean isWaitLogged;

    /** {@code feed} continues the old checkpoint, or has passed only entries that change no state. */
    MigrationRunner(
            ReplicaStorage storage,
            EntryFeed feed,
            Executor core,
            Executor background,
            Runnable completionListener,
            Consumer<RuntimeException> damageListener) {
        this.storage = storage;
        this.feed = feed;
        this.core = core;
        this.background = background;
        this.completionListener = completionListener;
        this.damageListener = damageListener;
        LOGGER.info("converting the state of an earlier release, from index={}", feed.getLastPolledIndex());
    }

    static boolean hasOldFormat(LogEntry entry) {
        int version = Migration.findFormatVersion(entry);
        return version >= FormatVersion.V1 && FormatVersion.needsConversion(version);
    }

    /** Starts the next step if none is running. */
    void poll(long commitIndex) {
        if (isTaskRunning) {
            return;
        }
        List<LogEntry> entries = new ArrayList<>();
        LogEntry next = feed.peekEntry();
        for (int byteCount = 0;
                next != null
                        && FormatVersion.needsConversion(Migration.findFormatVersion(next))
                        && byteCount < MAX_BATCH_BYTES;
                next = feed.peekEntry()) {
            entries.add(feed.pollEntry());
            byteCount += next.getEncodedLength();
        }
        if (!entries.isEmpty()) {
            runTask(current -> entries.forEach(current::replayEntry), () -> {});
        } else if (next != null && feed.getLastPolledIndex() <= commitIndex) {
            // A checkpoint ahead of the log would reset the log at a restart.
            int formatVersion = Migration.findFormatVersion(next);
            runTask(current -> storeCheckpoint(current, formatVersion), completionListener);
        } else if (next == null && !isWaitLogged) {
            isWaitLogged = true;
            LOGGER.info(
                    "the conversion has reached index={}, and waits for a majority to commit an entry of this release",
                    feed.getLastPolledIndex());
        }
    }

    /** Ends the running task soon, and frees the state in the background. */
    void cancel() {
        isCancelled = true;
        background.execute(this::close);
    }

    /** Blocks until the running task has ended. */
    @Override
    public void close() {
        isCancelled = true;
        Conversion current = conversion;
        if (current != null) {
            current.close();
        }
    }

    private void runTask(Consumer<Conversion> task, Runnable continuation) {
        isTaskRunning = true;
        background.execute(() -> {
            try {
                task.accept(getConversion());
                postToCore(() -> {
                    isTaskRunning = false;
                    continuation.run();
                });
            } catch (DamagedFileException | UncertainReplayException e) {
                postToCore(() -> damageListener.accept(e));
            } catch (CancellationException e) {
                LOGGER.info("the conversion was cancelled");
            }
        });
    }

    private Conversion getConversion() {
        Conversion current = conversion;
        if (current == null) {
            current = storage.migration().startConversion();
            conversion = current;
        }
        if (isCancelled) {
            current.close();
        }
        return current;
    }

    private void storeCheckpoint(Conversion current, int formatVersion) {
        try {
            current.storeCheckpoint(storage.checkpoints(), formatVersion);
        } catch (DamagedFileException e) {
            throw e;
        } catch (StorageException e) {
            throw new StorageException(
                    ("the converted checkpoint cannot be stored: %s. The old checkpoint is unchanged, and the next start"
                                    + " converts it again; that needs about as much free space as it takes")
                            .formatted(e.getMessage()),
                    e);
        }
        // The engine is about to need the memory.
        current.close();
        LOGGER.info(
                "stored the converted checkpoint: index={}",
                storage.checkpoints().getPoint().index());
        storage.migration().deleteFiles();
    }

    private void postToCore(Runnable action) {
        core.execute(() -> {
            if (!isCancelled) {
                action.run();
            }
        });
    }
}
