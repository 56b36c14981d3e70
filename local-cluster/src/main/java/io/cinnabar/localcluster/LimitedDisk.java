package io.cinnabar.localcluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * An ext4 file system of a given size in a sparse file, mounted through a loop device. Mounting needs root. The disk and
 * its files end with {@link #close}, or with this JVM however it ends. Thread-safe.
 */
public final class LimitedDisk implements AutoCloseable {
    private static final long MIN_BYTES = 16 << 20;
    private static final String READY_LINE = "mounted";

    // The loop device holds the only reference to the image, and is detached when the last file of the mount closes.
    private static final String MOUNT_SCRIPT = """
            set -e
            trap '' HUP INT TERM
            PATH=$PATH:/usr/sbin:/sbin
            image=$0.image
            trap 'rm -f "$image"' EXIT
            truncate --size "$1" "$image"
            mkfs.ext4 -q -b 4096 -m 0 -N 16384 -J size=4 -E lazy_itable_init=0 "$image"
            mount -o loop "$image" "$0"
            trap 'umount --lazy "$0"' EXIT
            losetup --direct-io=on "$(findmnt --noheadings --output SOURCE "$0")" || true
            rm -r "$image" "$0/lost+found"
            chmod 700 "$0"
            echo mounted
            read -r line || true
            """;

    private final Path directory;
    private final Process mountGuard;
    private final List<FileChannel> fillers = new ArrayList<>();

    /** Mounts an empty disk on {@code directory}. The file system's own structures take some of {@code byteCount}. */
    LimitedDisk(Path directory, long byteCount) {
        if (byteCount < MIN_BYTES) {
            throw new IllegalArgumentException("diskBytes=%d is below %d".formatted(byteCount, MIN_BYTES));
        }
        this.directory = directory;
        try {
            mountGuard = new ProcessBuilder("sh", "-c", MOUNT_SCRIPT, directory.toString(), Long.toString(byteCount))
                    .redirectErrorStream(true)
                    .start();
            List<String> messages = new ArrayList<>();
            while (!messages.contains(READY_LINE)) {
                String line = mountGuard.inputReader().readLine();
                if (line == null) {
                    throw new IllegalStateException(
                            "a limited disk needs root, loop devices and mkfs.ext4; mounting directory=%s failed: %s"
                                    .formatted(directory, String.join(" ", messages)));
                }
                messages.add(line);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Includes deleted files that are still open. */
    public long getUsedBytes() {
        return directory.toFile().getTotalSpace() - directory.toFile().getFreeSpace();
    }

    /** Takes all but {@code freeBytes} of the free space, as another program would, until {@link #releaseSpace}. */
    public synchronized void takeSpace(long freeBytes) {
        long byteCount = directory.toFile().getUsableSpace() - freeBytes;
        if (byteCount <= 0) {
            return;
        }
        try {
            Path file = Files.createTempFile(directory, "filler-", "");
            fillers.add(FileChannel.open(file, StandardOpenOption.WRITE));
            // If the replica has taken some of the space meanwhile, fallocate fails and keeps the rest.
            new ProcessBuilder("fallocate", "--length", Long.toString(byteCount), file.toString())
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start()
                    .onExit()
                    .join();
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public synchronized void releaseSpace() {
        try {
            while (!fillers.isEmpty()) {
                fillers.removeLast().close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        releaseSpace();
        try {
            mountGuard.getOutputStream().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        mountGuard.onExit().join();
    }
}
