package io.cinnabar.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Calls functions of the C library that take {@code int}s and addresses, and return an {@code int}. Each call links anew, so it is slow. */
public final class Libc {
    private Libc() {}

    static boolean hasFunction(String name) {
        return Linker.nativeLinker().defaultLookup().find(name).isPresent();
    }

    @SuppressWarnings("restricted")
    public static int callFunction(String name, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        MemoryLayout[] layouts = new MemoryLayout[arguments.length];
        Arrays.setAll(layouts, index -> arguments[index] instanceof MemorySegment ? ADDRESS : JAVA_INT);
        try {
            return (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, layouts))
                    .invokeWithArguments(Arrays.asList(arguments));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call function=" + name, e);
        }
    }
}
