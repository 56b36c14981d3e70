package io.cinnabar.cli;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.localcluster.Directories;
import io.cinnabar.replica.TimeConfirmation;
import io.cinnabar.storage.file.DiskFileSystem;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Zip files of directories that a release has stored. */
final class FixtureArchives {
    private FixtureArchives() {}

    static List<Path> listArchives(Path fixtureDirectory) throws IOException {
        try (Stream<Path> files = Files.list(fixtureDirectory)) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }

    /** Returns the file of the current format version, which is in {@code fixtureDirectory} only while recording. */
    static Path resolveCurrentArchive(Path fixtureDirectory, Path temporaryDirectory) {
        return (Boolean.getBoolean("fixture.record") ? fixtureDirectory : temporaryDirectory)
                .resolve("format-%d.zip".formatted(FormatVersion.CURRENT));
    }

    static void packDirectory(Path directory, Path archive) throws IOException {
        Files.deleteIfExists(archive);
        try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", "true"))) {
            Directories.copy(directory, zip.getPath("/"));
        }
    }

    static Path unpackArchive(Path archive, Path outputDirectory) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            Directories.copy(zip.getPath("/"), outputDirectory);
        }
        try (Stream<Path> paths = Files.find(outputDirectory, 2, (path, _) -> path.endsWith("data"))) {
            // The recording may be years old.
            paths.forEach(path -> TimeConfirmation.writeFile(new DiskFileSystem(path), System.currentTimeMillis()));
        }
        return outputDirectory;
    }
}
