package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.file.UnreadableFileException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * A file of {@link Extent}s, which never changes below {@link #getLength}. Only a manifest says what its bytes are. It
 * is deleted once nothing retains it. Thread-safe, with one appending thread at a time.
 */
public final class DataFile {
    /** What a file holds. Lines and details have different lifetimes, so they never share one. */
    enum Kind {
        LINES(".lines"),
        DETAILS(".details"),

        /** A second name of a log file, into which the runs of the details file with the same id point. */
        LOG(".details-log");

        private static final String NAME_PREFIX = "checkpoint-";

        private final String suffix;

        Kind(String suffix) {
            this.suffix = suffix;
        }

        String formatName(long id) {
            return NAME_PREFIX + id + suffix;
        }

        /** Returns the id in {@code name}, or -1 if it does not name a file of this kind. */
        long parseId(String name) {
            if (!name.startsWith(NAME_PREFIX) || !name.endsWith(suffix)) {
                return -1;
            }
            try {
                long id = Long.parseLong(name, NAME_PREFIX.length(), name.length() - suffix.length(), 10);
                return formatName(id).equals(name) ? id : -1;
            } catch (NumberFormatException e) {
                return -1;
            }
        }
    }

    private static final String DAMAGE_MARKER_SUFFIX = ".damaged";

    private record FailedRead(UnreadableFileException failure, int byteCount) {}

    private final DataFiles owner;
    private final FileSystem fileSystem;
    private final long id;
    private final String name;
    private final int purgeEpoch;
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private final AtomicReference<@Nullable FailedRead> failedRead = new AtomicReference<>();
    private volatile long length;
    private volatile long syncedLength;
    private volatile @Nullable DamagedFileException damage;
    private volatile @Nullable FileHandle handle;
    private volatile boolean isMissing;

    /** The {@link Kind#LOG} file, which this one retains, and whose damage counts as its own. */
    private volatile @Nullable DataFile logFile;

    /** Serializes syncs, so that a failure is seen by every caller whose writes it may have lost. */
    private final Object syncLock = new Object();

    private boolean hasSyncFailed;

    /** Starts with one reference. Does no I/O: the first {@link #append} creates it, or the first read opens it. */
    DataFile(DataFiles owner, FileSystem fileSystem, Kind kind, long id, int purgeEpoch) {
        this.owner = owner;
        this.fileSystem = fileSystem;
        this.id = id;
        this.name = kind.formatName(id);
        this.purgeEpoch = purgeEpoch;
    }

    /** Adds a reference. The caller must already have access to one. */
    public void retain() {
        referenceCount.incrementAndGet();
    }

    /** Removes a reference. Does no I/O. */
    public void release() {
        if (referenceCount.decrementAndGet() == 0) {
            owner.deleteLater(this);
            DataFile linked = logFile;
            if (linked != null) {
                linked.release();
            }
        }
    }

    /** Returns whether a read has returned wrong bytes, or has failed and not succeeded since. */
    public boolean isDamaged() {
        DataFile linked = logFile;
        return damage != null || failedRead.get() != null || (linked != null && linked.isDamaged());
    }

    /** Returns the last result of {@link #reportDamage}, or null. */
    public @Nullable DamagedFileException getDamage() {
        DataFile linked = logFile;
        return damage != null || linked == null ? damage : linked.getDamage();
    }

    /** Returns the second name of the log file that holds most of this file's details, or null. */
    public @Nullable DataFile getLogFile() {
        return logFile;
    }

    /** Takes over the caller's reference to {@code file}. */
    void setLogFile(DataFile file) {
        logFile = file;
    }

    /**
     * Gives the log file {@code logName} a second name as {@link #getLogFile}, unless this file has one. Returns whether the
     * two names lead to the same bytes, which ends when another program deletes either. Blocks.
     */
    boolean tryLinkLogFile(String logName) {
        DataFile linked = logFile;
        if (linked == null) {
            linked = owner.createLogFile(id, purgeEpoch);
            logFile = linked;
            fileSystem.link(logName, linked.name);
        }
        return fileSystem.getIdentity(logName).inode()
                == fileSystem.getIdentity(linked.name).inode();
    }

    /** Returns whether the file may hold bytes that the state dropped before the last purge began. */
    public boolean isExpired() {
        return purgeEpoch < owner.getPurgeEpoch();
    }

    /** Marks the file as damaged and returns the exception to throw. */
    public DamagedFileException reportDamage(long position, String reason) {
        DamagedFileException newDamage = new DamagedFileException(fileSystem.getPath(name), position, reason);
        damage = newDamage;
        return newDamage;
    }

    /** Marks a file that a manifest lists and the directory lacks. */
    DamagedFileException reportMissing() {
        isMissing = true;
        return reportDamage(0, "the file is missing");
    }

    /** Returns the name of the empty file that makes the next start verify the data file {@code dataFileName}. */
    static String getDamageMarkerName(String dataFileName) {
        return dataFileName + DAMAGE_MARKER_SUFFIX;
    }

    static boolean isDamageMarker(String fileName) {
        return fileName.endsWith(Kind.DETAILS.suffix + DAMAGE_MARKER_SUFFIX);
    }

    /** Returns whether this file holds details, and is not being deleted. */
    boolean hasDetailsInUse() {
        return referenceCount.get() > 0 && !name.endsWith(Kind.LINES.suffix);
    }

    public long getId() {
        return id;
    }

    public String getName() {
        return name;
    }

    public long getLength() {
        return length;
    }

    /** Records that a stored manifest lists the bytes before {@code endOffset}. */
    void includeStoredBytes(long endOffset) {
        length = Math.max(length, endOffset);
        syncedLength = length;
    }

    /** Appends zeros up to a whole block too. Fails rather than leave less than {@code reservedBytes} free. */
    void append(byte[] source, int sourceOffset, int byteCount, int writeBytes, long reservedBytes) {
        if (fileSystem.getFreeBytes() - byteCount < reservedBytes) {
            owner.countRefusedWrite();
            throw new DiskFullException(
                    "No space for file=%s beside reservedBytes=%d".formatted(fileSystem.getPath(name), reservedBytes));
        }
        long position = length;
        if (position == 0) {
            handle = fileSystem.create(name);
        }
        for (int writtenBytes = 0; writtenBytes < byteCount; writtenBytes += writeBytes) {
            int sliceBytes = Math.min(writeBytes, byteCount - writtenBytes);
            getHandle().writePadded(position + writtenBytes, source, sourceOffset + writtenBytes, sliceBytes);
        }
        length = position + BitUtil.align(byteCount, FileSystem.BLOCK_BYTES);
    }

    /** Makes the bytes before {@code endOffset} durable. Fails again after a failure, which may have lost them. */
    void sync(long endOffset) {
        if (endOffset <= syncedLength) {
            return;
        }
        synchronized (syncLock) {
            if (hasSyncFailed) {
                throw new StorageException("an earlier sync of file=" + fileSystem.getPath(name) + " failed");
            }
            long writtenLength = length;
            hasSyncFailed = true;
            getHandle().sync();
            hasSyncFailed = false;
            syncedLength = writtenLength;
        }
    }

    /**
     * Reads without verifying. A failure to open the file does not mark it: its cause may be a limit or a permission.
     *
     * @throws UnreadableFileException after marking the file until {@link #retryFailedRead} succeeds
     */
    void read(long position, byte[] target, int byteCount, boolean isCached) {
        if (isMissing) {
            throw reportMissing();
        }
        FileHandle source = getHandle();
        int actualBytes;
        try {
            actualBytes = UnreadableFileException.readWithRetry(source, position, () -> {
                ByteBuffer buffer = ByteBuffer.wrap(target, 0, byteCount);
                return isCached ? source.readCached(position, buffer) : source.read(position, buffer);
            });
        } catch (UnreadableFileException e) {
            failedRead.compareAndSet(null, new FailedRead(e, byteCount));
            throw e;
        }
        if (actualBytes < byteCount) {
            throw reportDamage(
                    position + actualBytes, "the file ends %d bytes early".formatted(byteCount - actualBytes));
        }
    }

    @Nullable
    UnreadableFileException getReadFailure() {
        FailedRead read = failedRead.get();
        return read == null ? null : read.failure();
    }

    /** Blocks. Needs no reference: a file that has been closed for its deletion only fails again. */
    void retryFailedRead() {
        FailedRead read = failedRead.get();
        FileHandle source = handle;
        if (read == null || source == null) {
            return;
        }
        try {
            source.read(read.failure().getOffset(), ByteBuffer.allocate(read.byteCount()));
            failedRead.compareAndSet(read, null);
        } catch (StorageException _) {
            // The mark stays.
        }
    }

    /** Takes the length from the disk, for a file that is not appended to any more. Blocks. */
    void measureLength() {
        includeStoredBytes(getHandle().getSize());
    }

    synchronized void close() {
        FileHandle openHandle = handle;
        if (openHandle != null) {
            handle = null;
            openHandle.close();
        }
    }

    private FileHandle getHandle() {
        FileHandle openHandle = handle;
        return openHandle == null ? open() : openHandle;
    }

    private synchronized FileHandle open() {
        FileHandle openHandle = handle;
        if (openHandle == null) {
            openHandle = fileSystem.open(name);
            handle = openHandle;
        }
        return openHandle;
    }
}
