package io.cinnabar.storage.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.metadata.StoredMetadata.Condition;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup that is so recent that it has the current metadata file can still roll back the log. */
class RestoreInPlaceTests {
    @Test
    void overwritingTheCurrentFileOnDiskMakesItACopy(@TempDir Path directory) {
        DiskFileSystem fileSystem = new DiskFileSystem(directory);
        MetadataFile file = new MetadataFile(fileSystem);
        file.write(new byte[] {1});
        file.write(new byte[] {2});
        assertThat(file.read().condition()).isEqualTo(Condition.INTACT);
        assertThat(fileSystem.listFiles()).hasSize(2);

        Path path = directory.resolve(MetadataFile.NAME);
        long sealedTime = fileSystem.getIdentity(MetadataFile.NAME).changeTimeNanos();
        // The file system's clock advances only every few milliseconds.
        await().until(() -> {
            Files.write(path, Files.readAllBytes(path));
            return fileSystem.getIdentity(MetadataFile.NAME).changeTimeNanos() != sealedTime;
        });

        assertThat(new MetadataFile(fileSystem).read().condition()).isEqualTo(Condition.COPY);
    }

    @Test
    void restoringTheCurrentFileInMemoryMakesItACopy() {
        MemoryFileSystem fileSystem = new MemoryFileSystem(1);
        new MetadataFile(fileSystem).write(new byte[] {1});

        fileSystem.restore(fileSystem.copy(), MemoryFileSystem.RestoreMode.OVERWRITE_IN_PLACE);

        assertThat(new MetadataFile(fileSystem).read().condition()).isEqualTo(Condition.COPY);
    }
}
