package io.cinnabar.transport;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a file descriptor, held by a parked thread that has a descriptor table of its own. Linux closes the shared
 * table of a dead process only after freeing its memory, but closes this one as soon as the thread ends. Thread-safe.
 */
public final class PrivateDescriptor implements AutoCloseable {
    private static final String CLOSE_RANGE = "close_range";
    private static final int CLOSE_RANGE_UNSHARE = 2;
    private static final int HIGHEST_DESCRIPTOR = -1;

    /** Any thread may have to load a class of the JDK, which the JVM reads through these. */
    private static final SortedSet<Integer> MODULE_IMAGE_DESCRIPTORS = findModuleImageDescriptors();

    private final CompletableFuture<Boolean> isCopied = new CompletableFuture<>();
    private final Semaphore closeSignal = new Semaphore(0);

    private PrivateDescriptor() {}

    /** Blocks until the copy exists. Returns null on systems other than Linux 5.9 or later with glibc 2.34 or later. */
    public static @Nullable PrivateDescriptor tryCopy(int descriptor) {
        if (MODULE_IMAGE_DESCRIPTORS.isEmpty() || !Libc.hasFunction(CLOSE_RANGE)) {
            return null;
        }
        SortedSet<Integer> keptDescriptors = new TreeSet<>(MODULE_IMAGE_DESCRIPTORS);
        keptDescriptors.add(descriptor);
        PrivateDescriptor copy = new PrivateDescriptor();
        Thread.ofPlatform().name("descriptor-holder").daemon().start(() -> copy.holdDescriptors(keptDescriptors));
        return copy.isCopied.join() ? copy : null;
    }

    @Override
    public void close() {
        closeSignal.release();
    }

    /** This thread loses its other descriptors, so it must not log, or load a class from a jar. */
    private void holdDescriptors(SortedSet<Integer> keptDescriptors) {
        try {
            boolean isClosed = tryCloseRange(keptDescriptors.last() + 1, HIGHEST_DESCRIPTOR);
            int firstUnkept = 0;
            for (int kept : keptDescriptors) {
                isClosed = isClosed && (kept == firstUnkept || tryCloseRange(firstUnkept, kept - 1));
                firstUnkept = kept + 1;
            }
            if (isClosed) {
                isCopied.complete(true);
                closeSignal.acquireUninterruptibly();
            }
        } finally {
            isCopied.complete(false);
        }
    }

    private static boolean tryCloseRange(int firstDescriptor, int lastDescriptor) {
        return Libc.callFunction(CLOSE_RANGE, firstDescriptor, lastDescriptor, CLOSE_RANGE_UNSHARE) == 0;
    }

    private static SortedSet<Integer> findModuleImageDescriptors() {
        Path image = Path.of(System.getProperty("java.home"), "lib", "modules");
        SortedSet<Integer> descriptors = new TreeSet<>();
        File[] links = new File("/proc/self/fd").listFiles();
        for (File link : links == null ? new File[0] : links) {
            try {
                if (Files.isSameFile(link.toPath(), image)) {
                    descriptors.add(Integer.valueOf(link.getName()));
                }
            } catch (IOException closedMeanwhile) {
                // The image stays open, so this was another file.
            }
        }
        return descriptors;
    }
}
