package io.cinnabar.cli.server;

import io.cinnabar.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A temporary directory for a training cluster or a restore. Its name has the process id, so the next one deletes what a kill has left. */
final class ScratchDirectory implements AutoCloseable {
    private static final String PREFIX = "cinnabar-scratch-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "(\\d{1,9})-\\d+");

    private final Path path;

    ScratchDirectory(Path parent) throws IOException {
        path = Files.createTempDirectory(
                parent, PREFIX + ProcessHandle.current().pid() + "-");
        try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parent)) {
            for (Path sibling : siblings) {
                if (isAbandoned(sibling)) {
                    LocalCluster.deleteCluster(sibling);
                }
            }
        }
    }

    Path getPath() {
        return path;
    }

    @Override
    public void close() {
        LocalCluster.deleteCluster(path);
    }

    private boolean isAbandoned(Path directory) throws IOException {
        Matcher name = NAME.matcher(directory.getFileName().toString());
        return name.matches()
                && ProcessHandle.of(Long.parseLong(name.group(1))).isEmpty()
                && Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)
                && Files.getOwner(directory).equals(Files.getOwner(path));
    }
}
