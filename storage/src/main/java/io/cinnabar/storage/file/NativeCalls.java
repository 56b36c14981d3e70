package io.cinnabar.storage.file;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;

/** Calls the C library. */
final class NativeCalls {
    static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

    private NativeCalls() {}

    /** Returns a handle whose first argument receives {@code errno}. */
    @SuppressWarnings("restricted")
    static MethodHandle linkFunction(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), signature, Linker.Option.captureCallState("errno"));
    }

    /** Reads the first argument of a call. */
    static int getErrno(MemorySegment state) {
        return state.get(JAVA_INT, Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno")));
    }

    static void closeDescriptor(int descriptor) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
            int _ = (int) linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT))
                    .invokeExact(state, descriptor);
        } catch (Throwable e) {
            throw new StorageException("close of descriptor=%d failed: %s".formatted(descriptor, e), e);
        }
    }

    static MemorySegment encodePath(Arena arena, Path path) {
        byte[] bytes = (path + "\0").getBytes(Charset.forName(System.getProperty("sun.jnu.encoding")));
        return arena.allocate(bytes.length).copyFrom(MemorySegment.ofArray(bytes));
    }
}
