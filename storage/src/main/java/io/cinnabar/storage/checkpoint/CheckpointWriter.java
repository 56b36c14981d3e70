package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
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

    CheckpointWriter(CheckpointStore store, Checkpoint base, DataFiles allFiles) {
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

    /**
     * Includes a segment with a new head. May block on I/O.
     *
     * @param details the non-empty details that the head names, by ascending part
     */
    public void putHead(
            long key, long hash, List<DetailsVersion> details, byte[] source, int sourceOffset, int length) {
        for (int i = 1; i < details.size(); i++) {
            if (details.get(i - 1).part() >= details.get(i).part()) {
                throw new IllegalArgumentException("details=" + details + " are not by ascending part");
            }
        }
        append(
                idleHeadAppenders,
                source,
                sourceOffset,
                length,
                (location, lengthAndChecksum) -> draft.putHead(key, hash, location, lengthAndChecksum, details));
    }

    /**
     * Stores a range of a part's details. May block on I/O. Ranges may repeat exactly but not otherwise overlap. To be
     * joined with stored bytes, they must start at the end of the base's prefix or follow a {@link RewritePlan}.
     */
    public void putDetails(long key, int part, int detailsOffset, byte[] source, int sourceOffset, int length) {
        if (part < 0 || part >= Long.SIZE || detailsOffset < 0 || length > Integer.MAX_VALUE - detailsOffset) {
            throw new IllegalArgumentException(
                    "invalid part=%d, detailsOffset=%d or length=%d".formatted(part, detailsOffset, length));
        }
        for (int putBytes = 0; putBytes < length; ) {
            int extentOffset = detailsOffset + putBytes;
            int extentLength = Math.min(length - putBytes, settings.ioBytes());
            append(
                    idleDetailsAppenders,
                    source,
                    sourceOffset + putBytes,
                    extentLength,
                    (location, lengthAndChecksum) ->
                            draft.putExtent(key, part, extentOffset, location, lengthAndChecksum));
            putBytes += extentLength;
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
     * Durably makes this the store's checkpoint. Blocks on I/O. Every put must have returned.
     *
     * @return false if {@link #abort} or {@link CheckpointStore#discard} came first, or the store has a later point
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

    private void append(
            ArrayDeque<FileAppender> idleAppenders, byte[] source, int offset, int length, ExtentRecorder recorder) {
        Objects.checkFromIndexSize(offset, length, source.length);
        if (length == 0) {
            throw new IllegalArgumentException("length=0, but an extent must not be empty");
        }
        CRC32C checksum = new CRC32C();
        checksum.update(source, offset, length);
        FileAppender appender;
        synchronized (this) {
            if (!isOpen()) {
                return;
            }
            activeCallCount++;
            activeAppendCount++;
            appender = idleAppenders.poll();
        }
        try {
            if (appender == null) {
                appender = new FileAppender(settings, this::createFile);
            }
            long location = appender.append(source, offset, length);
            synchronized (this) {
                recorder.recordExtent(location, Table.packInts(length, (int) checksum.getValue()));
                writtenBytes += length;
                idleAppenders.push(appender);
                activeAppendCount--;
            }
        } catch (StorageException e) {
            throw fail(e);
        } finally {
            endCall();
        }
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

    private synchronized StorageException fail(StorageException cause) {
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

    @FunctionalInterface
    private interface ExtentRecorder {
        void recordExtent(long location, long lengthAndChecksum);
    }
}
