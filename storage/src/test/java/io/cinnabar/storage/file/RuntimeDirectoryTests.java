package io.cinnabar.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

@EnabledOnOs(OS.LINUX)
public class RuntimeDirectoryTests {
    public static final class TmpfsFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context) throws IOException {
            return Files.createTempDirectory(RuntimeDirectory.DEFAULT.path(), "junit");
        }
    }

    @TempDir(factory = TmpfsFactory.class)
    Path tmpfs;

    @TempDir
    Path dataDirectory;

    @Test
    void memoryOutlastsItsMappingAndBelongsToOneDataDirectory(@TempDir Path otherDataDirectory) {
        assertThat(incrementCounter(tmpfs, dataDirectory)).isEqualTo(1);
        assertThat(incrementCounter(tmpfs, dataDirectory)).isEqualTo(2);
        assertThat(incrementCounter(tmpfs, otherDataDirectory)).isEqualTo(1);
    }

    @Test
    void absentDirectoryGivesPrivateMemory() {
        incrementCounter(tmpfs.resolve("absent"), dataDirectory);

        assertThat(incrementCounter(tmpfs.resolve("absent"), dataDirectory)).isEqualTo(1);
    }

    @Test
    void symbolicLinkIsNotFollowed() throws IOException {
        incrementCounter(tmpfs, dataDirectory);
        try (Stream<Path> files = Files.list(tmpfs)) {
            Path file = files.findFirst().orElseThrow();
            Files.createSymbolicLink(file, Files.move(file, tmpfs.resolve("target")));
        }

        assertThat(incrementCounter(tmpfs, dataDirectory)).isEqualTo(1);
    }

    private static long incrementCounter(Path runtimePath, Path dataPath) {
        var memory = new RuntimeDirectory(runtimePath).mapFile(dataPath.toString(), "counter", 1);
        memory.setWord(0, memory.getWord(0) + 1);
        return memory.getWord(0);
    }
}
