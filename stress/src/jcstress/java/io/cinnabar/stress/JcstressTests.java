package io.cinnabar.stress;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs every jcstress test, each on two cores. {@code -Djcstress.tests=REGEX -Djcstress.millis=N} runs some longer. */
@Tag("full")
class JcstressTests {
    @Test
    void noRaceHasAForbiddenOutcome() throws IOException, InterruptedException {
        Path directory = Files.createDirectories(Path.of("target", "jcstress"));
        Path output = directory.resolve("output.txt");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "org.openjdk.jcstress.Main"));
        command.addAll(List.of("-t", System.getProperty("jcstress.tests", "io.cinnabar")));
        command.addAll(List.of("-time", System.getProperty("jcstress.millis", "1200")));
        // One JVM configuration instead of hundreds, and few states at a time, since each may hold an engine.
        command.addAll(List.of("-v -c 2 -f 1 -iters 2 -sc false -af NONE -strideSize 4 -strideCount 32".split(" ")));
        command.addAll(List.of("-jvmArgs", "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED -XX:+UseSerialGC"));

        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();

        assertThat(process.waitFor())
                .as("the exit status; see %s", output.toAbsolutePath())
                .isZero();
        assertThat(Files.readString(output)).containsPattern("Results: ([1-9]\\d*) planned; \\1 passed");
    }
}
