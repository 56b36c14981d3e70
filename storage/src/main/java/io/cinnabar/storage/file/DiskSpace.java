package io.cinnabar.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** What the JDK does not tell about a full disk: the free inodes, and which errors mean a lack of space. */
final class DiskSpace {
    /** Half the size of a data file or a log file. */
    private static final long BYTES_PER_INODE = 32 << 20;

    private static final int ENOSPC = 28;
    private static final int EDQUOT = 122;

    // The layout of struct statvfs on 64-bit Linux, in longs.
    private static final int STATVFS_LENGTH = 16;
    private static final int INODE_COUNT_INDEX = 5;
    private static final int FREE_INODE_COUNT_INDEX = 7;

    private static final MethodHandle STATVFS =
            NativeCalls.linkFunction("statvfs", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));

    private DiskSpace() {}

    /** Returns the bytes that new files in {@code directory} can hold, as limited by both blocks and inodes. */
    static long measureFreeBytes(Path directory) {
        long blockBytes = directory.toFile().getUsableSpace();
        long inodeCount = NativeCalls.IS_LINUX ? countFreeInodes(directory) : Long.MAX_VALUE;
        return Long.compareUnsigned(inodeCount, blockBytes / BYTES_PER_INODE) > 0
                ? blockBytes
                : inodeCount * BYTES_PER_INODE;
    }

    /** The JDK reports no {@code errno}, only its text in the language of the locale. */
    static boolean isExhausted(IOException failure) {
        String message = String.valueOf(failure.getMessage());
        return message.endsWith(describeError(ENOSPC)) || message.endsWith(describeError(EDQUOT));
    }

    static boolean isExhausted(StorageException failure) {
        return failure.getCause() instanceof IOException cause && isExhausted(cause);
    }

    static boolean isExhausted(int errno) {
        return errno == ENOSPC || errno == EDQUOT;
    }

    /** Returns {@code Long.MAX_VALUE} if the file system reports no limit. */
    private static long countFreeInodes(Path directory) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
            MemorySegment result = arena.allocate(JAVA_LONG, STATVFS_LENGTH);
            boolean isKnown = (int) STATVFS.invokeExact(state, NativeCalls.encodePath(arena, directory), result) == 0
                    && result.getAtIndex(JAVA_LONG, INODE_COUNT_INDEX) != 0;
            return isKnown ? result.getAtIndex(JAVA_LONG, FREE_INODE_COUNT_INDEX) : Long.MAX_VALUE;
        } catch (Throwable e) {
            throw new StorageException("statvfs of directory=%s failed: %s".formatted(directory, e), e);
        }
    }

    @SuppressWarnings("restricted")
    private static String describeError(int errno) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
            MemorySegment text =
                    (MemorySegment) NativeCalls.linkFunction("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT))
                            .invokeExact(state, errno);
            return text.reinterpret(Long.MAX_VALUE).getString(0);
        } catch (Throwable e) {
            throw new StorageException("strerror of errno=%d failed: %s".formatted(errno, e), e);
        }
    }
}
