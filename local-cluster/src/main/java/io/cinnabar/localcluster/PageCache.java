package io.cinnabar.localcluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** Evicts files from the Linux page cache, which needs no privilege. */
public final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;

    private static final MethodHandle OPEN = bind("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle FDATASYNC = bind("fdatasync", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle POSIX_FADVISE =
            bind("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle CLOSE = bind("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private PageCache() {}

    /** Evicts every file under {@code directory}, so that the next read of it comes from the disk. */
    public static void evictDirectory(Path directory) {
        Directories.listTree(directory).stream().filter(Files::isRegularFile).forEach(PageCache::evictFile);
    }

    private static void evictFile(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = call(OPEN, arena.allocateFrom(file.toString()), O_RDONLY);
            // The kernel drops only clean pages, so the sync comes first.
            boolean isEvicted = descriptor >= 0
                    && call(FDATASYNC, descriptor) == 0
                    && call(POSIX_FADVISE, descriptor, 0L, 0L, POSIX_FADV_DONTNEED) == 0;
            if (descriptor >= 0) {
                call(CLOSE, descriptor);
            }
            if (!isEvicted) {
                throw new IllegalStateException("cannot evict file=%s from the page cache".formatted(file));
            }
        }
    }

    private static int call(MethodHandle function, Object... arguments) {
        try {
            return (int) function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("native call failed: function=" + function, e);
        }
    }

    private static MethodHandle bind(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
