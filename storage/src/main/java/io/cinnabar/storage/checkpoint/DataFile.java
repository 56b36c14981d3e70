package io.cinnabar.storage.checkpoint;

import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A file of extents, which never changes below {@link #getLength}. It starts with {@code i32 magic, i32 version, i64
 * id}; only a manifest says what the other bytes are. Thread-safe, with one appending thread at a time.
 */
final class DataFile {
    static final int HEADER_BYTES = 16;

    private static final int MAGIC = 0x44424e43; // "CNBD"
    private static final int MAX_READ_ATTEMPTS = 2;
    private static final String NAME_PREFIX = "checkpoint-";
    private static final String NAME_SUFFIX = ".data";

    private final FileSystem fileSystem;
    private final long id;
    private volatile long length;
    private volatile boolean isDamaged;
    private volatile boolean isExpired;
    private volatile @Nullable FileHandle handle;
    private boolean hasSyncFailed;

    /** The number of checkpoints and writers that use this file. Guarded by {@link DataFiles}. */
    int referenceCount;

    /** Does no I/O: the first {@link #append} creates a file of length 0, and the first read opens any other. */
    DataFile(FileSystem fileSystem, long id, long length) {
        this.fileSystem = fileSystem;
        this.id = id;
        this.length = length;
    }

    static String formatName(long id) {
        return NAME_PREFIX + id + NAME_SUFFIX;
    }

    /** Returns the id of the data file named {@code name}, or -1 for any other file. */
    static long parseId(String name) {
        if (!name.startsWith(NAME_PREFIX) || !name.endsWith(NAME_SUFFIX)) {
            return -1;
        }
        try {
            return Long.parseLong(name, NAME_PREFIX.length(), name.length() - NAME_SUFFIX.length(), 10);
        } catch (NumberFormatException e) {
            return -1;
        }
    }

    long getId() {
        return id;
    }

    long getLength() {
        return length;
    }

    /** Returns whether a read has failed, in which case the next checkpoint replaces the file. */
    boolean isDamaged() {
        return isDamaged;
    }

    void markDamaged() {
        isDamaged = true;
    }

    /** Returns whether the next checkpoints replace the file to drop its garbage, however little that is. */
    boolean isExpired() {
        return isExpired;
    }

    void markExpired() {
        isExpired = true;
    }

    void encodeHeader(byte[] target) {
        Bytes.putInt(target, 0, MAGIC);
        Bytes.putInt(target, Integer.BYTES, ManifestFile.VERSION);
        Bytes.putLong(target, Long.BYTES, id);
    }

    /** Fails rather than leave less than {@code reservedBytes} free. */
    void append(byte[] source, int byteCount, long reservedBytes) {
        if (fileSystem.getFreeBytes() - byteCount < reservedBytes) {
            throw new StorageException("No space for file=%s beside reservedBytes=%d"
                    .formatted(fileSystem.getPath(formatName(id)), reservedBytes));
        }
        long position = length;
        if (position == 0) {
            handle = fileSystem.create(formatName(id));
        }
        getHandle().write(position, source, 0, byteCount);
        length = position + byteCount;
    }

    /** Fails again after one failure, because the writes that it covered may be lost. */
    synchronized void sync() {
        if (hasSyncFailed) {
            throw new StorageException("an earlier sync of file=" + fileSystem.getPath(formatName(id)) + " failed");
        }
        try {
            getHandle().sync();
        } catch (StorageException e) {
            hasSyncFailed = true;
            throw e;
        }
    }

    /** Reads without verifying. A failure to open the file is not damage: its cause may be a limit or a permission. */
    void read(long position, byte[] target, int byteCount) {
        readWithRetry(getHandle(), position, target, byteCount);
    }

    /** Marks the file as damaged and returns the exception to throw. */
    DamagedFileException reportDamage(long position, String reason) {
        isDamaged = true;
        return new DamagedFileException(fileSystem.getPath(formatName(id)), position, reason);
    }

    synchronized void close() {
        FileHandle openHandle = handle;
        if (openHandle != null) {
            handle = null;
            openHandle.close();
        }
    }

    /** An I/O error is damage only if it recurs, because damage takes the replica out of every quorum. */
    private void readWithRetry(FileHandle source, long position, byte[] target, int byteCount) {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                source.readFully(position, target, 0, byteCount);
                return;
            } catch (DamagedFileException e) {
                isDamaged = true;
                throw e;
            } catch (StorageException e) {
                if (attemptCount == MAX_READ_ATTEMPTS) {
                    DamagedFileException damage = reportDamage(position, String.valueOf(e.getMessage()));
                    damage.initCause(e);
                    throw damage;
                }
            }
        }
    }

    private FileHandle getHandle() {
        FileHandle openHandle = handle;
        return openHandle == null ? open() : openHandle;
    }

    private synchronized FileHandle open() {
        FileHandle openHandle = handle;
        if (openHandle != null) {
            return openHandle;
        }
        openHandle = fileSystem.open(formatName(id));
        try {
            byte[] expectedHeader = new byte[HEADER_BYTES];
            byte[] header = new byte[HEADER_BYTES];
            encodeHeader(expectedHeader);
            readWithRetry(openHandle, 0, header, HEADER_BYTES);
            if (!Arrays.equals(header, expectedHeader)) {
                throw reportDamage(0, "invalid header");
            }
        } catch (StorageException e) {
            openHandle.close();
            throw e;
        }
        handle = openHandle;
        return openHandle;
    }
}
