package io.cinnabar.cli.faults;

import io.cinnabar.localcluster.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A copy of the packaged launcher. Unlike the one in the checkout, it never starts a build. */
final class Installation {
    /** Far below the default, so that exceeding it several times takes seconds. */
    static final int REPLICA_HEAP_BYTES = 256 << 20;

    private static final Path BUILD_DIRECTORY = Path.of(System.getProperty("basedir"), "target");
    private static final Path HOME = BUILD_DIRECTORY.resolve("installation");

    private static boolean isInstalled;

    private Installation() {}

    /** Returns the launcher, which {@code LocalCluster} then uses too. All tests share it, and so its AOT cache. */
    static synchronized Path installLauncher() throws IOException {
        if (!isInstalled) {
            Directories.delete(HOME);
            Directories.copy(BUILD_DIRECTORY.getParent().resolveSibling("bin"), HOME.resolve("bin"));
            Directories.copy(BUILD_DIRECTORY.resolve("lib"), HOME.resolve("lib"));
            Files.writeString(
                    HOME.resolve("bin/replica.options"),
                    "%n-Xms%1$d -Xmx%1$d -Xmn64m -XX:MaxDirectMemorySize=%1$d%n".formatted(REPLICA_HEAP_BYTES),
                    StandardOpenOption.APPEND);
            System.setProperty("cinnabar.home", HOME.toString());
            isInstalled = true;
        }
        return HOME.resolve("bin/cinnabar");
    }
}
