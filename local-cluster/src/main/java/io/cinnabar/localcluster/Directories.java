package io.cinnabar.localcluster;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Recursive operations on directories. */
public final class Directories {
    private Directories() {}

    /** Copies the contents of {@code source} into {@code target}, which is created if it is absent. */
    public static void copy(Path source, Path target) {
        transferFiles(source, target, (file, copy) -> Files.copy(file, copy, StandardCopyOption.COPY_ATTRIBUTES));
    }

    /** Is {@link #copy}, but deletes {@code source}. {@code target} may be a mount point. */
    static void move(Path source, Path target) {
        transferFiles(source, target, Files::move);
        delete(source);
    }

    private interface FileTransfer {
        void transfer(Path source, Path target) throws IOException;
    }

    private static void transferFiles(Path source, Path target, FileTransfer transfer) {
        try {
            for (Path path : listTree(source)) {
                Path copy = target.resolve(source.relativize(path).toString());
                if (Files.isDirectory(path)) {
                    Files.createDirectories(copy);
                } else {
                    transfer.transfer(path, copy);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Deletes {@code directory} with its contents, if it exists. */
    public static void delete(Path directory) {
        if (Files.exists(directory)) {
            deleteAll(listTree(directory));
        }
    }

    /** Deletes the contents of {@code directory}. */
    public static void clear(Path directory) {
        List<Path> paths = listTree(directory);
        deleteAll(paths.subList(1, paths.size()));
    }

    /** Returns the total size of the files under {@code directory}, which may change meanwhile. */
    public static long getFileBytes(Path directory) {
        return sumFileBytes(directory, new HashSet<>());
    }

    /** Counts a file with several names once. */
    private static long sumFileBytes(Path path, Set<Object> countedKeys) {
        File[] files = path.toFile().listFiles();
        if (files != null) {
            return Arrays.stream(files)
                    .mapToLong(file -> sumFileBytes(file.toPath(), countedKeys))
                    .sum();
        }
        try {
            BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
            return countedKeys.add(attributes.fileKey()) ? attributes.size() : 0;
        } catch (NoSuchFileException _) {
            return 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns {@code directory} and everything in it, each directory before its contents. */
    static List<Path> listTree(Path directory) {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void deleteAll(List<Path> tree) {
        try {
            for (Path path : tree.reversed()) {
                Files.deleteIfExists(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
