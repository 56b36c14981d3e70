package io.cinnabar.storage.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileIdentity;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.metadata.StoredMetadata.Condition;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    void unsealedFileIsACopyIfItChangedLongAfterItsCreation() {
        assertThat(readUnsealedFile(Duration.ofMillis(1))).isEqualTo(Condition.INTACT);
        assertThat(readUnsealedFile(Duration.ofSeconds(6))).isEqualTo(Condition.COPY);
    }

    @Test
    @ExpectedToFail(
            value = "it equals a slow write that a crash has left without a seal",
            withExceptions = AssertionError.class)
    void unsealedFileIsACopyIfItIsRestoredAtOnce() {
        assertThat(readUnsealedFile(Duration.ofMillis(350))).isEqualTo(Condition.COPY);
    }

    private static Condition readUnsealedFile(Duration changeDelay) {
        MemoryFileSystem fileSystem = new MemoryFileSystem(1);
        long[] changeTimeNanos = {1};
        FileSystem view = (FileSystem) Proxy.newProxyInstance(
                FileSystem.class.getClassLoader(),
                new Class<?>[] {FileSystem.class},
                (_, method, arguments) -> method.getName().equals("getIdentity")
                        ? new FileIdentity(1, 1, changeTimeNanos[0])
                        : method.invoke(fileSystem, arguments));
        new MetadataFile(view).write(new byte[] {1});
        fileSystem.listFiles().stream()
                .filter(name -> !name.equals(MetadataFile.NAME))
                .forEach(fileSystem::delete);
        changeTimeNanos[0] += changeDelay.toNanos();
        return new MetadataFile(view).read().condition();
    }

    @Test
    void restoringTheCurrentFileInMemoryMakesItACopy() {
        MemoryFileSystem fileSystem = new MemoryFileSystem(1);
        new MetadataFile(fileSystem).write(new byte[] {1});

        fileSystem.restore(fileSystem.copy(), MemoryFileSystem.RestoreMode.OVERWRITE_IN_PLACE);

        assertThat(new MetadataFile(fileSystem).read().condition()).isEqualTo(Condition.COPY);
    }
}
