package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
class VerifyFaultsIT {
    @Test
    @Timeout(300)
    void shortRunFindsNoViolation(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        Path outputFile = directory.resolve("output");
        Process process = new ProcessBuilder(
                        Installation.installLauncher().toString(),
                        "verify",
                        "faults",
                        "--seconds=20",
                        "--seed=1",
                        "--rate=1000",
                        "--tls",
                        "--directory=" + directory.resolve("cluster"))
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            int exitStatus = process.waitFor();
            assertThat(Files.readString(outputFile))
                    .contains("fault_", "sales_acknowledged", "digests_compared", "seed=1 passed");
            assertThat(exitStatus).isZero();
        } finally {
            process.destroyForcibly();
        }
    }
}
