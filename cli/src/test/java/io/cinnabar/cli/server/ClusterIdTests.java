package io.cinnabar.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.server.config.ClusterFormatter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Both parsers of {@code start} read a cluster id only in its canonical form. */
class ClusterIdTests {
    private static final String CLUSTER_ID = "6f1c1f5e-0000-4000-8000-000000000001";

    @Test
    void aMissingDigitIsNotPadded(@TempDir Path directory) throws IOException {
        Files.createFile(directory.resolve(ClusterFormatter.CONFIGURATION_FILE));
        String truncated = CLUSTER_ID.substring(1);
        assertThat(StartArguments.tryParse(
                        new String[] {"start", directory.toString(), "--cluster-id", CLUSTER_ID}, Map.of()))
                .isPresent();
        assertThat(StartArguments.tryParse(
                        new String[] {"start", directory.toString(), "--cluster-id", truncated}, Map.of()))
                .isEmpty();
        assertThatThrownBy(() -> CommandLine.populateCommand(
                        new StartCommand(), directory.toString(), "--cluster-id", truncated))
                .hasMessageContaining("8-4-4-4-12");
    }
}
