package io.cinnabar.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class ReplicaOptionsTests {
    @ParameterizedTest
    @ValueSource(strings = {"", " ", "data ", "data\r"})
    void blankOrPaddedDataDirectoryIsRefused(String value) {
        ReplicaOptions options = parseDataDirectory(value);

        assertThatThrownBy(options::resolveDataDirectory)
                .hasMessageContaining("is empty or has surrounding whitespace");
    }

    @Test
    void dotSelectsTheDirectoryOfTheReplica() {
        assertThat(parseDataDirectory(".").resolveDataDirectory().normalize()).isEqualTo(Path.of("replica-1"));
    }

    private static ReplicaOptions parseDataDirectory(String value) {
        return CommandLine.populateCommand(new ReplicaOptions(), "replica-1", "--data-directory", value);
    }
}
