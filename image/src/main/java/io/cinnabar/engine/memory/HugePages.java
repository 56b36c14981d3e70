package io.cinnabar.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Asks Linux for huge pages in chosen ranges. They shorten the state's cache misses by a third, but enabling them for
 * the whole process delays its start; see journal/rejoin-startup.md.
 */
public final class HugePages {
    public static final int PAGE_BYTES = 2 << 20;

    private static final int MADV_HUGEPAGE = 14;

    private static final int MADV_POPULATE_WRITE = 23;

    @SuppressWarnings("restricted")
    private static final MethodHandle MADVISE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private HugePages() {}

    /** {@code address} starts a page. Returns false if the system has no transparent huge pages. */
    public static boolean tryEnable(long address, long byteCount) {
        return tryAdvise(address, byteCount, MADV_HUGEPAGE);
    }

    /**
     * Faults in the pages from {@code address}, which starts one, and changes no byte. Returns false if any of them is
     * not writable, or before Linux 5.14.
     */
    public static boolean tryPopulate(long address, long byteCount) {
        return tryAdvise(address, byteCount, MADV_POPULATE_WRITE);
    }

    private static boolean tryAdvise(long address, long byteCount, int advice) {
        try {
            return (int) MADVISE.invokeExact(address, byteCount, advice) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call function=madvise", e);
        }
    }
}
