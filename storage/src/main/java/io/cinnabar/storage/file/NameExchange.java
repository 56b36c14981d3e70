package io.cinnabar.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** The {@code RENAME_EXCHANGE} of Linux, which the JDK lacks. */
final class NameExchange {
    private static final String FUNCTION_NAME = "renameat2";
    private static final int AT_FDCWD = -100;
    private static final int RENAME_EXCHANGE = 2;

    private NameExchange() {}

    /** Returns false if nothing has changed, as when a file is absent or the platform cannot do it. */
    static boolean tryExchange(Path first, Path second) {
        if (Linker.nativeLinker().defaultLookup().find(FUNCTION_NAME).isEmpty()) {
            return false;
        }
        FunctionDescriptor signature = FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, ADDRESS, JAVA_INT);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
            MemorySegment firstPath = NativeCalls.encodePath(arena, first);
            MemorySegment secondPath = NativeCalls.encodePath(arena, second);
            int status = (int) NativeCalls.linkFunction(FUNCTION_NAME, signature)
                    .invokeExact(state, AT_FDCWD, firstPath, AT_FDCWD, secondPath, RENAME_EXCHANGE);
            return status == 0;
        } catch (Throwable e) {
            throw new StorageException("exchange of file=%s and file=%s failed: %s".formatted(first, second, e), e);
        }
    }
}
