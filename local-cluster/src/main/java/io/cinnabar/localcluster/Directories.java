package io.cinnabar.localcluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Recursive operations on directories. */
public final class Directories {
    private Directories() {}

    /** Copies the contents of {@code source} into {@code target}, which is created if it is absent. */
    public static void copy(Path source, Path target) {
        try {
            for (Path path : listTree(source)) {
                Path copy = target.resolve(source.relativize(path).toString());
                if (Files.isDirectory(path)) {
                    Files.createDirectories(copy);
                } else {
                    Files.copy(path, copy, StandardCopyOption.COPY_ATTRIBUTES);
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

    /** Returns the total size of the files directly in {@code directory}, which may change meanwhile. */
    public static long getFileBytes(Path directory) {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.mapToLong(path -> path.toFile().length()).sum();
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
