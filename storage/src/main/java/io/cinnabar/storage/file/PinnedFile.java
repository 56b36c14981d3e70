package io.cinnabar.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A read-only file under a shared lock. A lock belongs to the process, and closing any descriptor of the file ends it, so
 * all pins of one file share a handle, whichever of its names they use.
 */
final class PinnedFile implements FileHandle {

    private static final class SharedHandle {
        final DiskFileHandle file;
        int pinCount;

        SharedHandle(DiskFileHandle file) {
            this.file = file;
        }
    }

    /** Also guards the counts and {@link #isClosed}. */
    private static final Map<Object, SharedHandle> HANDLES = new HashMap<>();

    private final Object key;
    private final SharedHandle shared;
    private boolean isClosed;

    private PinnedFile(Object key, SharedHandle shared) {
        this.key = key;
        this.shared = shared;
        shared.pinCount++;
        HANDLES.put(key, shared);
    }

    /** Returns null if the file has been deleted. */
    static @Nullable PinnedFile tryPin(Path path) {
        synchronized (HANDLES) {
            try {
                Object key = Objects.requireNonNullElse(
                        Files.readAttributes(path, BasicFileAttributes.class).fileKey(), path);
                SharedHandle existing = HANDLES.get(key);
                if (existing != null) {
                    return new PinnedFile(key, existing);
                }
                DiskFileHandle file = new DiskFileHandle(path, DiskFileHandle.Mode.READ_ONLY);
                // A file loses its name before it is truncated, so one that has its name under the lock is whole.
                if (file.tryLockShared() && Files.exists(path)) {
                    return new PinnedFile(key, new SharedHandle(file));
                }
                file.close();
                return null;
            } catch (NoSuchFileException _) {
                return null;
            } catch (IOException e) {
                throw DiskFileSystem.createFailure("stat", path, e);
            } catch (StorageException e) {
                if (e.getCause() instanceof NoSuchFileException) {
                    return null;
                }
                throw e;
            }
        }
    }

    /** Returns another pin of this file, also if it has been deleted, or null if this pin has ended. */
    @Nullable
    PinnedFile tryDuplicatePin() {
        synchronized (HANDLES) {
            return isClosed ? null : new PinnedFile(key, shared);
        }
    }

    @Override
    public String getPath() {
        return shared.file.getPath();
    }

    @Override
    public long getSize() {
        return shared.file.getSize();
    }

    @Override
    public int read(long position, ByteBuffer target) {
        return shared.file.read(position, target);
    }

    @Override
    public int readCached(long position, ByteBuffer target) {
        return shared.file.readCached(position, target);
    }

    @Override
    public void write(long position, ByteBuffer source) {
        shared.file.write(position, source);
    }

    @Override
    public void truncate(long size) {
        shared.file.truncate(size);
    }

    @Override
    public void sync() {
        shared.file.sync();
    }

    @Override
    public void close() {
        synchronized (HANDLES) {
            if (!isClosed && --shared.pinCount == 0) {
                HANDLES.remove(key);
                shared.file.close();
            }
            isClosed = true;
        }
    }
}
