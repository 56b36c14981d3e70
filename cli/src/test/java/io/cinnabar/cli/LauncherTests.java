package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.localcluster.Directories;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs bin/cinnabar with a mock JVM, whose AOT cache is a copy of the jar and, as in JDK 25, overrides the jar. */
class LauncherTests {
    private static final String JAR = "lib/cinnabar-cli-1.jar";
    private static final String MOCK_JAVA = """
            #!/usr/bin/env bash
            cd "$(dirname "$0")/../.."
            for argument; do
              case $argument in
                -XX:AOTCacheOutput=*)
                  [[ ! -f upgrade.jar ]] || mv upgrade.jar lib/cinnabar-cli-1.jar
                  exec cp lib/cinnabar-cli-1.jar "${argument#*=}" ;;
                -XX:AOTCache=*) echo "cached $(<"${argument#*=}")"; exit ;;
              esac
            done
            echo "uncached $(<lib/cinnabar-cli-1.jar)"
            """;

    @TempDir
    Path home;

    @BeforeEach
    void install() throws IOException {
        Directories.copy(Path.of(System.getProperty("basedir")).resolveSibling("bin"), home.resolve("bin"));
        Files.createDirectories(home.resolve("lib"));
        Files.createDirectories(home.resolve("jdk/bin"));
        Files.setPosixFilePermissions(
                unpackFile("jdk/bin/java", MOCK_JAVA), PosixFilePermissions.fromString("rwx------"));
        unpackFile("jdk/release", "JAVA_VERSION=\"25.0.1\"");
        unpackFile(JAR, "old");
    }

    @ParameterizedTest
    @ValueSource(strings = {"start", "status"})
    void upgradeWithTheSameSizesAndTimesRunsTheNewClasses(String command) throws IOException {
        runLauncher("format");
        assertThat(runLauncher(command)).isEqualTo("cached old");

        unpackFile(JAR, "new");

        assertThat(runLauncher(command)).isEqualTo("uncached new");
        runLauncher("format");
        assertThat(runLauncher(command)).isEqualTo("cached new");
        try (Stream<Path> files = Files.list(home.resolve("lib"))) {
            assertThat(files.filter(file -> file.toString().endsWith(".aot"))).hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest", "departures", "import", "token", "status"})
    void warningsOfTheJvmGoToStandardError(String command) throws IOException {
        Files.writeString(home.resolve("jdk/bin/java"), "#!/usr/bin/env bash\necho \"$@\"\n");

        assertThat(runLauncher(command)).contains("-Xlog:disable -Xlog:all=warning:stderr");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void replicaStartsWithADescriptorTableThatNeedNotGrow() throws IOException {
        Files.writeString(
                home.resolve("jdk/bin/java"),
                "#!/usr/bin/env bash\necho $(ulimit -Hn) $(grep FDSize /proc/$$/status)\n");

        String[] fields = runLauncher("start").split(" ", -1);

        assertThat(Long.parseLong(fields[2])).isGreaterThanOrEqualTo(Math.min(Long.parseLong(fields[0]), 65_536));
    }

    @Test
    void upgradeOfTheJdkInPlaceInvalidatesTheCache() throws IOException {
        runLauncher("format");

        unpackFile("jdk/release", "JAVA_VERSION=\"25.0.2\"");

        assertThat(runLauncher("status")).isEqualTo("uncached old");
    }

    @Test
    void cacheIsDiscardedIfAJarChangesDuringTheRecording() throws IOException {
        unpackFile("upgrade.jar", "new");
        runLauncher("format");

        unpackFile(JAR, "old");

        assertThat(runLauncher("status")).isEqualTo("uncached old");
    }

    @Test
    void jarsOfTwoReleasesAreRefused() throws IOException {
        unpackFile("lib/cinnabar-cli-2.jar", "new");

        assertThat(runLauncher("status")).startsWith("error: ").contains("more than one release");
    }

    /** Writes a file with an old modification time, as tar does. */
    private Path unpackFile(String name, String content) throws IOException {
        return Files.setLastModifiedTime(
                Files.writeString(home.resolve(name), content), FileTime.fromMillis(86_400_000));
    }

    private String runLauncher(String command) throws IOException {
        ProcessBuilder builder =
                new ProcessBuilder(home.resolve("bin/cinnabar").toString(), command).redirectErrorStream(true);
        builder.environment().put("JAVA_HOME", home.resolve("jdk").toString());
        builder.environment().remove("CINNABAR_AOT_CACHE");
        return new String(builder.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    }
}
