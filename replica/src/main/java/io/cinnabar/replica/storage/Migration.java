package io.cinnabar.replica.storage;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.log.OpenedLog;
import org.jspecify.annotations.Nullable;

/**
 * Reads the checkpoint and executes the entries of an earlier format version, which the engine cannot. Such a state
 * becomes a checkpoint just before the first entry of the current version, with the same bytes on every replica.
 */
public interface Migration extends AutoCloseable {
    /** For a state machine that has no earlier format. */
    Migration NONE = new Migration() {
        @Override
        public LogPoint getPoint() {
            return LogPoint.ORIGIN;
        }

        @Override
        public @Nullable DamagedFileException getDamage() {
            return null;
        }

        @Override
        public void verifyCheckpoint() {}

        @Override
        public void checkLog(OpenedLog log) {
            throw new StorageException("this state machine cannot open the data of an earlier release");
        }

        @Override
        public Conversion startConversion() {
            throw new StorageException("this state machine cannot execute the entries of an earlier release");
        }

        @Override
        public void deleteFiles() {}

        @Override
        public void close() {}
    };

    /** Returns the format version of an entry, or 0 for one that changes no state. */
    static int findFormatVersion(LogEntry entry) {
        return switch (entry.type()) {
            case COMMANDS -> CommandBatch.getFormatVersion(entry.payload());
            case SWEEP -> SweepEntry.getFormatVersion(entry.payload());
            default -> 0;
        };
    }

    /** Returns the point of the old checkpoint, or {@link LogPoint#ORIGIN} if there is none that is usable. */
    LogPoint getPoint();

    /** Returns why the old checkpoint is unusable. */
    @Nullable
    DamagedFileException getDamage();

    /** Reads the whole old checkpoint, which is unusable from then on if it is damaged. It blocks, and changes no file. */
    void verifyCheckpoint();

    /** Throws {@link StorageException} if replaying the whole log would fail. It blocks, and changes no file. */
    void checkLog(OpenedLog log);

    /** Returns the state at {@link #getPoint}, or at a later committed entry. It blocks. */
    Conversion startConversion();

    /** Deletes the old checkpoint, once a later one is durable. It blocks. */
    void deleteFiles();

    @Override
    void close();

    /** A state of an earlier format version. Its methods block, and may throw {@link DamagedFileException}. */
    interface Conversion extends AutoCloseable {
        /**
         * Executes the next entry, and ignores one that the state has passed.
         *
         * @throws UncertainReplayException if the entry's outcome cannot be reproduced
         */
        void replayEntry(LogEntry entry);

        /**
         * Stores the state at the last replayed entry. It does nothing if the stored checkpoint is newer. The bytes follow
         * {@code formatVersion}, that of the next entry, as peers of an earlier release may have converted there.
         */
        void storeCheckpoint(CheckpointStore store, int formatVersion);

        /** Makes a call on another thread throw {@link java.util.concurrent.CancellationException}, and waits for it. */
        @Override
        void close();
    }

    /** An entry's outcome depended on how the earlier release had arranged its memory. */
    final class UncertainReplayException extends RuntimeException {
        private static final long serialVersionUID = 1;

        public UncertainReplayException(String message) {
            super(message);
        }
    }
}
