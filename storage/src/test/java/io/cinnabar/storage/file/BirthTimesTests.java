package io.cinnabar.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BirthTimesTests {
    /** Only the owner may set a directory's times. Equal times are how a file system without birth times looks. */
    @Test
    void identityOfAFileIsReadWithoutChangingItsDirectory(@TempDir Path directory) throws IOException {
        Files.createFile(directory.resolve("metadata"));
        FileTime creationTime =
                Files.readAttributes(directory, BasicFileAttributes.class).creationTime();
        DiskFileSystem fileSystem = new DiskFileSystem(directory);
        FileIdentity expected = fileSystem.getIdentity("metadata");
        Files.setLastModifiedTime(directory, creationTime);

        assertThat(fileSystem.getIdentity("metadata")).isEqualTo(expected);
        assertThat(Files.getLastModifiedTime(directory)).isEqualTo(creationTime);
    }
}
