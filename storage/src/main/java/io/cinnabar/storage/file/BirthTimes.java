package io.cinnabar.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Asks Linux whether a file system records birth times. That needs no write, and so no ownership. */
final class BirthTimes {
    private static final int AT_FDCWD = -100;
    private static final int STATX_BTIME = 0x800;

    /** The size of struct statx, whose first field is the mask of the valid ones. */
    private static final int STATX_BYTES = 256;

    private static final MethodHandle STATX = NativeCalls.linkFunction(
            "statx", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS));

    private BirthTimes() {}

    /** Returns false too if the call is unavailable, in which case the JDK has no birth times either. */
    static boolean areRecorded(Path path) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
            MemorySegment result = arena.allocate(STATX_BYTES, Long.BYTES);
            int status = (int)
                    STATX.invokeExact(state, AT_FDCWD, NativeCalls.encodePath(arena, path), 0, STATX_BTIME, result);
            return status == 0 && (result.get(JAVA_INT, 0) & STATX_BTIME) != 0;
        } catch (Throwable e) {
            throw new StorageException("statx of path=%s failed: %s".formatted(path, e), e);
        }
    }
}
