package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayDeque;
import java.util.List;

/** Appends extents to data files of one kind, at block boundaries. Thread-safe: concurrent calls use different files. */
public final class FileAppender implements AutoCloseable {
    enum Priority {
        /** Has long writes, which delay the log more. */
        URGENT,

        /** May borrow as {@link #COLLECTION} does, while {@link CheckpointStore#setReserveAvailable} allows it. */
        BACKGROUND,

        /** Is {@link #BACKGROUND}, and may borrow most of the log's reserve, since it frees more than it writes. */
        COLLECTION
    }

    private static final int COLLECTION_RESERVE_DIVISOR = 16;

    private final DataFiles dataFiles;
    private final DataFile.Kind kind;
    private final StoreSettings settings;
    private final Priority priority;
    private final int purgeEpoch;
    private final ArrayDeque<DataFile> idleFiles = new ArrayDeque<>();
    private boolean isClosed;
    private volatile boolean hasLongWrites;

    FileAppender(DataFiles dataFiles, DataFile.Kind kind, StoreSettings settings, Priority priority, int purgeEpoch) {
        this.dataFiles = dataFiles;
        this.kind = kind;
        this.settings = settings;
        this.hasLongWrites = priority == Priority.URGENT;
        this.priority = priority;
        this.purgeEpoch = purgeEpoch;
    }

    public int getPurgeEpoch() {
        return purgeEpoch;
    }

    /** Long writes delay the log more, and get a larger share of a saturated disk, which serves writers in turn. */
    public void setLongWrites(boolean isEnabled) {
        hasLongWrites = isEnabled;
    }

    /** Does no I/O. A later append still works, in a file of its own. */
    @Override
    public void close() {
        List<DataFile> files;
        synchronized (this) {
            isClosed = true;
            files = List.copyOf(idleFiles);
            idleFiles.clear();
        }
        files.forEach(DataFile::release);
    }

    /** Writes without syncing. The caller receives a reference to the extent's file. */
    Extent append(byte[] array, int offset, int length) {
        if (length < 1 || length > Extent.MAX_LENGTH) {
            throw new IllegalArgumentException("length=%d is outside 1..%d".formatted(length, Extent.MAX_LENGTH));
        }
        int writeBytes = (hasLongWrites ? 4 : 1) * FileSystem.BACKGROUND_WRITE_BYTES;
        DataFile file = takeFile();
        int fileOffset = (int) file.getLength();
        try {
            file.append(array, offset, length, writeBytes, getReservedBytes());
        } catch (StorageException e) {
            file.release();
            throw e;
        }
        synchronized (this) {
            if (!isClosed && file.getLength() < settings.fileBytes()) {
                file.retain();
                idleFiles.addFirst(file);
            }
        }
        return new Extent(file, fileOffset, length, Extent.computeChecksum(array, offset, length));
    }

    private long getReservedBytes() {
        boolean mayBorrow =
                priority == Priority.COLLECTION || (priority == Priority.BACKGROUND && dataFiles.isReserveAvailable());
        return settings.getReservedBytes() / (mayBorrow ? COLLECTION_RESERVE_DIVISOR : 1);
    }

    private synchronized DataFile takeFile() {
        return idleFiles.isEmpty() ? dataFiles.create(kind, purgeEpoch) : idleFiles.removeFirst();
    }
}
