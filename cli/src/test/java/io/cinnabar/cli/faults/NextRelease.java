package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.SoftwareVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;

/**
 * Builds the release after this one from patched sources. Under its format version, every delay is a minute longer and
 * every hold a millisecond, so a replica that follows the wrong version has another digest. The query of
 * the import fence stands for an operation that the version adds.
 */
final class NextRelease {
    static final String NAME = "next";
    static final int FORMAT_VERSION = FormatVersion.CURRENT + 1;

    private static final Path CHECKOUT = Path.of(System.getProperty("basedir")).getParent();

    private NextRelease() {}

    /** Installs into {@code home}, and returns a launcher that records no AOT cache. */
    static Path installLauncher(Path home) throws IOException {
        Path launcher = Installation.copyLauncher(home);
        Installation.reduceHeap(home);
        Path versions = copySource("protocol", "SoftwareVersion.java", home);
        replaceOnce(versions, Pattern.quote(SoftwareVersion.CURRENT), NAME);
        replaceOnce(
                versions,
                "VersionRange\\(.*\\)",
                "VersionRange(%d, %d)".formatted(FormatVersion.CURRENT, FORMAT_VERSION));
        Path workspace = copySource("inventory", "Workspace.java", home);
        replaceOnce(
                workspace,
                "request.parse\\(.*;",
                "$0 if (context.getFormatVersion() == %d) { request.delayMinutes++; request.holdMillis++; }"
                        .formatted(FORMAT_VERSION));
        Path opcodes = copySource("protocol", "inventory/Opcode.java", home);
        replaceOnce(opcodes, "(GET_IMPORT_FENCE\\(\\d+, Kind.QUERY), \\d+", "$1, " + FORMAT_VERSION);
        // The compiler has copied the release's name into this class.
        Path health = copySource("replica", "status/HealthMonitor.java", home);

        Path classes = home.resolve("classes");
        List<String> jars = new ArrayList<>();
        for (String name : home.resolve("lib").toFile().list((_, fileName) -> fileName.endsWith(".jar"))) {
            jars.add(home.resolve("lib").resolve(name).toString());
        }
        runTool(
                "javac",
                "-proc:none",
                "-cp",
                String.join(":", jars),
                "-d",
                classes,
                versions,
                workspace,
                opcodes,
                health);
        // The launcher orders the class path by name.
        runTool("jar", "--create", "--file", home.resolve("lib/0-next.jar"), "-C", classes, ".");

        Path wrapper = Files.writeString(
                home.resolve("start.sh"), "#!/bin/sh%nCINNABAR_AOT_CACHE=off exec '%s' \"$@\"%n".formatted(launcher));
        return Files.setPosixFilePermissions(wrapper, PosixFilePermissions.fromString("rwx------"));
    }

    private static Path copySource(String module, String name, Path targetDirectory) throws IOException {
        Path source = CHECKOUT.resolve(module, "src/main/java/io/cinnabar", module, name);
        return Files.copy(source, targetDirectory.resolve(source.getFileName()));
    }

    private static void replaceOnce(Path file, String pattern, String replacement) throws IOException {
        String text = Files.readString(file);
        assertThat(text).as("file=%s", file).containsPattern(pattern);
        Files.writeString(file, text.replaceFirst(pattern, replacement));
    }

    private static void runTool(String name, Object... arguments) {
        String[] words = List.of(arguments).stream().map(Object::toString).toArray(String[]::new);
        assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, words))
                .as("the exit status of %s", name)
                .isZero();
    }
}
