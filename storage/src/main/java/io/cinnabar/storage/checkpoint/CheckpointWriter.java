package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes one checkpoint beside the stored one. It consists of the segments that are kept or given a head; details bytes
 * that are not put are taken from the base checkpoint's {@linkplain Checkpoint#findPrefix prefix}.
 *
 * <p>Thread-safe. Calls may come in any order, and each concurrent caller appends to its own files. Ascending key order
 * makes later loading faster. A {@link StorageException}, such as for a full disk, aborts the writer and leaves the
 * stored checkpoint unchanged. After an abort, further bytes are ignored.
 */
public final class CheckpointWriter {
    private final CheckpointStore store;
    private final Checkpoint base;
    private final DataFiles allFiles;
    private final StoreSettings settings;
    private final int writeBytes;

    // Guarded by this.
    private final Draft draft;
    private final ArrayDeque<FileAppender> idleHeadAppenders = new ArrayDeque<>();
    private final ArrayDeque<FileAppender> idleDetailsAppenders = new ArrayDeque<>();
    private final List<DataFile> newFiles = new ArrayList<>();
    private State state = State.OPEN;
    private int activeCallCount;
    private int activeAppendCount;
    private long writtenBytes;
    private @Nullable StorageException failure;

    private enum State {
        OPEN,
        COMMITTING,
        ENDED
    }

    CheckpointWriter(CheckpointStore store, Checkpoint base, DataFiles allFiles, int writeBytes) {
        this.writeBytes = writeBytes;
        this.store = store;
        this.base = base.retain();
        this.allFiles = allFiles;
        this.settings = base.getSettings();
        this.draft = new Draft(base.getSegmentCount());
    }

    /** Includes the base's segment {@code key} as it is stored. Does no I/O. */
    public void keepSegment(long key) {
        if (base.findSegment(key) < 0) {
            throw new IllegalArgumentException("segment key=%x is not in the base checkpoint".formatted(key));
        }
        synchronized (this) {
            if (isOpen()) {
                draft.keepHead(key);
            }
        }
    }

    /** Starts a run of puts that takes this writer's lock only a few times. The caller must close it. */
    public ExtentBatch openBatch() {
        return new ExtentBatch(this, settings.ioBytes());
    }

    /** Is {@link ExtentBatch#putHead} in a batch of its own. */
    public void putHead(
            long key, long hash, List<DetailsVersion> details, byte[] source, int sourceOffset, int length) {
        try (ExtentBatch batch = openBatch()) {
            batch.putHead(key, hash, details, source, sourceOffset, length);
        }
    }

    /** Is {@link ExtentBatch#putDetails} in a batch of its own. */
    public void putDetails(long key, int part, int detailsOffset, byte[] source, int sourceOffset, int length) {
        try (ExtentBatch batch = openBatch()) {
            batch.putDetails(key, part, detailsOffset, source, sourceOffset, length);
        }
    }

    /** Returns the bytes of the heads and details that were put. */
    public synchronized long getWrittenBytes() {
        return writtenBytes;
    }

    /**
     * Makes the segments that are complete so far {@linkplain CheckpointStore#acquireReusable reusable} after an abort
     * or a crash. Blocks for about as long as a commit, but does not block other calls.
     */
    public void saveProgress() {
        Draft draftCopy;
        List<DataFile> files;
        synchronized (this) {
            if (state != State.OPEN) {
                return;
            }
            activeCallCount++;
            draftCopy = draft.copy();
            files = List.copyOf(newFiles);
        }
        try {
            Long2LongHashMap lengths = getLengths(files);
            for (DataFile file : files) {
                if (lengths.get(file.getId()) > 0) {
                    file.sync();
                }
            }
            store.publishProgress(
                    this,
                    new ManifestBuilder(draftCopy, base.getManifest(), lengths, LogPoint.ORIGIN, 0).buildPartial());
        } catch (StorageException e) {
            throw fail(e);
        } finally {
            endCall();
        }
    }

    /**
     * Durably makes this the store's checkpoint. Blocks on I/O. Every batch must be closed.
     *
     * @return false if {@link #abort} came first, or the store has a later point
     * @throws StorageException if this or any earlier call failed
     */
    public boolean commit(LogPoint point, long digest) {
        List<FileAppender> appenders = new ArrayList<>();
        synchronized (this) {
            if (failure != null) {
                throw failure;
            }
            if (!isOpen()) {
                return false;
            }
            if (activeAppendCount > 0) {
                throw new IllegalStateException("commit with activeAppendCount=" + activeAppendCount);
            }
            state = State.COMMITTING;
            activeCallCount++;
            appenders.addAll(idleHeadAppenders);
            appenders.addAll(idleDetailsAppenders);
        }
        try {
            // With all writes first, one commit of the file system's journal covers the growth of every file.
            appenders.forEach(FileAppender::flush);
            appenders.forEach(FileAppender::finishFile);
            ManifestBuilder builder =
                    new ManifestBuilder(draft, base.getManifest(), getLengths(newFiles), point, digest);
            return store.publishCheckpoint(this, builder.buildComplete());
        } catch (StorageException e) {
            throw fail(e);
        } finally {
            abort();
            endCall();
        }
    }

    /**
     * Ends the writer, whose uncommitted files are then deleted in the background. Does no I/O. A concurrent commit
     * may still succeed, but only before any commit that starts after this call.
     */
    public synchronized void abort() {
        if (state != State.ENDED) {
            state = State.ENDED;
            releaseIfUnused();
        }
    }

    synchronized boolean isEnded() {
        return state == State.ENDED;
    }

    /** Returns an appender for the caller alone, until {@link #returnAppender}, or null after an abort. */
    @Nullable
    FileAppender takeAppender(boolean isForHeads) {
        FileAppender appender;
        synchronized (this) {
            if (!isOpen()) {
                return null;
            }
            activeCallCount++;
            activeAppendCount++;
            appender = (isForHeads ? idleHeadAppenders : idleDetailsAppenders).poll();
        }
        return appender == null ? new FileAppender(settings.fileBytes(), writeBytes, this::createFile) : appender;
    }

    synchronized void returnAppender(boolean isForHeads, FileAppender appender) {
        (isForHeads ? idleHeadAppenders : idleDetailsAppenders).push(appender);
        activeAppendCount--;
        endCall();
    }

    synchronized void recordExtents(List<Consumer<Draft>> extents, long byteCount) {
        extents.forEach(extent -> extent.accept(draft));
        writtenBytes += byteCount;
    }

    private synchronized DataFile createFile() {
        DataFile file = allFiles.create();
        newFiles.add(file);
        return file;
    }

    private boolean isOpen() {
        if (state == State.COMMITTING) {
            throw new IllegalStateException("the writer is committing");
        }
        return state == State.OPEN;
    }

    synchronized StorageException fail(StorageException cause) {
        if (failure == null) {
            failure = cause;
        }
        abort();
        return cause;
    }

    private synchronized void endCall() {
        activeCallCount--;
        releaseIfUnused();
    }

    private void releaseIfUnused() {
        if (state == State.ENDED && activeCallCount == 0) {
            allFiles.release(newFiles);
            base.close();
        }
    }

    private static Long2LongHashMap getLengths(List<DataFile> files) {
        Long2LongHashMap lengths = new Long2LongHashMap(-1);
        for (DataFile file : files) {
            lengths.put(file.getId(), file.getLength());
        }
        return lengths;
    }
}
