package io.cinnabar.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartialFileTests {
    @Test
    void aFileThatAnotherBackupDeletesBeforeItIsLockedIsCreatedAgain(@TempDir Path directory) throws IOException {
        AtomicInteger fileCount = new AtomicInteger();
        try (PartialFile file = PartialFile.create(() -> {
            Path path = Files.createTempFile(directory, "backup.", ".cinnabar.partial");
            if (fileCount.incrementAndGet() == 1) {
                PartialFile.deleteAbandonedFiles(directory);
            }
            return path;
        })) {
            PartialFile.deleteAbandonedFiles(directory);
            assertThat(file.path()).exists();
            assertThat(fileCount).hasValue(2);
        }
    }
}
