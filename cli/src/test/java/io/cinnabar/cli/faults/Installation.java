package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.localcluster.Directories;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A copy of the packaged launcher. Unlike the one in the checkout, it never starts a build. */
final class Installation {
    /** Far below the default, so that exceeding it several times takes seconds. */
    static final int REPLICA_HEAP_BYTES = 256 << 20;

    private static final Path BUILD_DIRECTORY = Path.of(System.getProperty("basedir"), "target");
    private static final Path HOME = BUILD_DIRECTORY.resolve("installation-" + System.getProperty("fork.name"));

    private static boolean isInstalled;

    private Installation() {}

    /** Returns the launcher, which {@code LocalCluster} then uses too. A fork's tests share its AOT cache. */
    static synchronized Path installLauncher() throws IOException {
        if (!isInstalled) {
            Directories.delete(HOME);
            recordAotCache(copyLauncher(HOME));
            reduceHeap(HOME);
            System.setProperty("cinnabar.home", HOME.toString());
            isInstalled = true;
        }
        return HOME.resolve("bin/cinnabar");
    }

    /** Installs into {@code home}, without an AOT cache, and returns the launcher. */
    static Path copyLauncher(Path home) throws IOException {
        Directories.copy(BUILD_DIRECTORY.getParent().resolveSibling("bin"), home.resolve("bin"));
        Directories.copy(BUILD_DIRECTORY.resolve("lib"), home.resolve("lib"));
        try (DirectoryStream<Path> caches = Files.newDirectoryStream(home.resolve("lib"), "*.aot*")) {
            for (Path cache : caches) {
                Files.delete(cache);
            }
        }
        return home.resolve("bin/cinnabar");
    }

    static void reduceHeap(Path home) throws IOException {
        Files.writeString(
                home.resolve("bin/replica.options"),
                "%n-Xms%1$d -Xmx%1$d -Xmn64m -XX:MaxDirectMemorySize=%1$d%n".formatted(REPLICA_HEAP_BYTES),
                StandardOpenOption.APPEND);
    }

    /** Precedes the reduction of the heap, because the recording runs three replicas in one process. */
    private static void recordAotCache(Path launcher) throws IOException {
        Path output = HOME.resolve("format.log");
        ProcessBuilder builder = new ProcessBuilder(
                        launcher.toString(),
                        "format",
                        HOME.resolve("unused-cluster").toString(),
                        "--replicas",
                        "127.0.0.1:7100")
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        int exitStatus = builder.start().onExit().join().exitValue();
        assertThat(output).content().doesNotContain("recording failed");
        assertThat(exitStatus).as(Files.readString(output)).isZero();
    }
}
