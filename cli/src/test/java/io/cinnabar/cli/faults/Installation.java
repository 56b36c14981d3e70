package io.cinnabar.cli.faults;

import io.cinnabar.localcluster.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A copy of the packaged launcher. Unlike the one in the checkout, it never starts a build. */
final class Installation {
    /** An eighth of the default, so that exceeding it several times takes seconds. */
    static final int REPLICA_HEAP_BYTES = 256 << 20;

    private Installation() {}

    /** Installs into {@code directory}, which {@code LocalCluster} uses from then on, and returns the launcher. */
    static Path installLauncher(Path directory) throws IOException {
        Path moduleDirectory = Path.of(System.getProperty("basedir"));
        Directories.copy(moduleDirectory.resolveSibling("bin"), directory.resolve("bin"));
        Directories.copy(moduleDirectory.resolve("target/lib"), directory.resolve("lib"));
        Files.writeString(
                directory.resolve("bin/replica.options"),
                "%n-Xms%1$d -Xmx%1$d -Xmn64m -XX:MaxDirectMemorySize=%1$d%n".formatted(REPLICA_HEAP_BYTES),
                StandardOpenOption.APPEND);
        // Recording takes longer than the test that it would speed up.
        Files.writeString(directory.resolve("bin/aot-cache.sh"), "CINNABAR_AOT_CACHE=off\n", StandardOpenOption.APPEND);
        System.setProperty("cinnabar.home", directory.toString());
        return directory.resolve("bin/cinnabar");
    }
}
