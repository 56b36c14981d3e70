package io.cinnabar.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Unwritten blocks of a file without a name. Quotas count them, no copy of the directory has them, and an exit frees them. */
final class UnnamedFileReserve implements SpaceReserve {
    private static final int O_DIRECTORY = System.getProperty("os.arch").equals("aarch64") ? 0x4000 : 0x10000;
    private static final int O_WRONLY_CLOEXEC_TMPFILE = 0x1 | 0x80000 | 0x400000 | O_DIRECTORY;
    private static final int OWNER_READ_WRITE = 0x180;
    private static final int NO_DESCRIPTOR = -1;

    /** Linked at the first use, which for a small directory never comes. */
    private static final class Functions {
        static final MethodHandle OPEN =
                NativeCalls.linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT));
        static final MethodHandle FALLOCATE = NativeCalls.linkFunction(
                "fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
    }

    private final Path directory;
    private int descriptor = NO_DESCRIPTOR;
    private long allocatedBytes;

    UnnamedFileReserve(Path directory) {
        this.directory = directory;
    }

    @Override
    public Outcome allocate(long byteCount) {
        if (!NativeCalls.IS_LINUX) {
            return Outcome.UNSUPPORTED;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
            if (descriptor == NO_DESCRIPTOR) {
                descriptor = (int) Functions.OPEN.invokeExact(
                        state, NativeCalls.encodePath(arena, directory), O_WRONLY_CLOEXEC_TMPFILE, OWNER_READ_WRITE);
            }
            long addedBytes = byteCount - allocatedBytes;
            if (descriptor != NO_DESCRIPTOR
                    && (int) Functions.FALLOCATE.invokeExact(state, descriptor, 0, allocatedBytes, addedBytes) == 0) {
                allocatedBytes = byteCount;
                return Outcome.ALLOCATED;
            }
            return DiskSpace.isExhausted(NativeCalls.getErrno(state)) ? Outcome.REFUSED : Outcome.UNSUPPORTED;
        } catch (Throwable e) {
            throw new StorageException("fallocate in directory=%s failed: %s".formatted(directory, e), e);
        }
    }

    @Override
    public void release() {
        if (descriptor != NO_DESCRIPTOR) {
            NativeCalls.closeDescriptor(descriptor);
        }
        descriptor = NO_DESCRIPTOR;
        allocatedBytes = 0;
    }
}
