package io.cinnabar.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReaderDirectoriesTests {
    @Test
    void readsALastNumberThatWasWrittenInArabicDigits(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve(ReaderDirectories.FILE_NAME), "last-number=١٢\n");

        assertThat(ReaderDirectories.readLastNumber(directory)).isEqualTo(12);
    }
}
