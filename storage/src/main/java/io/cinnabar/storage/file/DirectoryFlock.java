package io.cinnabar.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.cinnabar.storage.file.FileSystem.DirectoryLock;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * An {@code flock} on a directory's own inode, which unlike a lock file cannot be deleted while the directory has files.
 * The JDK offers only {@code fcntl} locks, which need a descriptor that is open for writing.
 */
public final class DirectoryFlock implements DirectoryLock {
    private static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final int LOCK_EX = 2;
    private static final int LOCK_NB = 4;
    private static final int LOCK_UN = 8;
    private static final int EINTR = 4;
    private static final int EWOULDBLOCK = 11;
    private static final MethodHandle OPEN =
            NativeCalls.linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle FLOCK =
            NativeCalls.linkFunction("flock", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

    private final int descriptor;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    private DirectoryFlock(int descriptor) {
        this.descriptor = descriptor;
    }

    /** Returns null if the lock is held. Where directories cannot be locked, as on NFS, the result excludes nobody. */
    static @Nullable DirectoryLock tryLock(Path directory) {
        return lockDirectory(directory, LOCK_EX | LOCK_NB);
    }

    /** Blocks until no process holds the lock of {@code directory}, which another may take again at once. */
    public static void waitUntilUnlocked(Path directory) {
        DirectoryLock lock;
        do {
            lock = lockDirectory(directory, LOCK_EX);
        } while (lock == null);
        lock.close();
    }

    private static @Nullable DirectoryLock lockDirectory(Path directory, int operation) {
        if (!NativeCalls.IS_LINUX) {
            return () -> {};
        }
        int descriptor;
        int errno;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
            descriptor = (int) OPEN.invokeExact(state, NativeCalls.encodePath(arena, directory), O_RDONLY_CLOEXEC);
            boolean isLocked = descriptor >= 0 && (int) FLOCK.invokeExact(state, descriptor, operation) == 0;
            errno = isLocked ? 0 : NativeCalls.getErrno(state);
        } catch (Throwable e) {
            throw new StorageException("lock of directory=%s failed: %s".formatted(directory, e), e);
        }
        if (descriptor < 0) {
            throw new StorageException("open of directory=%s failed: errno=%d".formatted(directory, errno));
        }
        DirectoryFlock lock = new DirectoryFlock(descriptor);
        if (errno == EWOULDBLOCK || errno == EINTR) {
            lock.close();
            return null;
        }
        return lock;
    }

    @Override
    public void close() {
        if (isClosed.getAndSet(true)) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
            // A child process shares the descriptor until its exec, so closing alone might not unlock.
            int _ = (int) FLOCK.invokeExact(state, descriptor, LOCK_UN);
            NativeCalls.closeDescriptor(descriptor);
        } catch (Throwable e) {
            throw new StorageException("unlock of descriptor=%d failed: %s".formatted(descriptor, e), e);
        }
    }
}
