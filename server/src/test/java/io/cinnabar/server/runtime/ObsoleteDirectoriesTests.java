package io.cinnabar.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.EngineSettings;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.ReplicaRegistry.WarningSource;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.storage.AbandonedData;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.GuardedFileSystem;
import io.cinnabar.storage.file.RuntimeDirectory;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObsoleteDirectoriesTests {
    @TempDir
    Path runtimeDirectory;

    @Test
    void removesTheLinksOfAnEarlierRelease(@TempDir Path directory) throws IOException {
        Path links = Files.createDirectory(directory.resolve("backup-links"));
        Files.createFile(links.resolve("checkpoint-1.data"));

        new ObsoleteDirectories(directory, Runnable::run).onFilesPurged();

        assertThat(links).doesNotExist();
    }

    @Test
    void markedDataStaysInASubdirectoryUntilTheNextPurge(@TempDir Path directory) throws IOException {
        FileSystem files = new GuardedFileSystem(
                new DiskFileSystem(directory), new RuntimeDirectory(runtimeDirectory), _ -> false);
        DirectoryIdentity identity = new DirectoryIdentity(UUID.randomUUID(), 1, 3);
        ReplicaStorage.format(new DiskFileSystem(directory), identity);
        List<String> keptNames = List.of("tls-required", "cinnabar.properties");
        keptNames.forEach(name -> files.create(name).close());
        AbandonedData.createMarker(files);
        ReplicaSettings settings =
                ReplicaSettings.create(EngineSettings.DEFAULT.scheduler(), 1, RouteChoice.AUTO, 1 << 20, 32 << 20);

        try (ReplicaStorage storage =
                ReplicaStorage.open(files, identity, settings, InventoryStateMachine::create, Runnable::run)) {
            assertThat(storage.restartState().metadata()).isEmpty();
        }

        assertThat(files.listFiles()).containsAll(keptNames).doesNotContain(AbandonedData.MARKER_NAME, "identity");
        File subdirectory = directory.toFile().listFiles(File::isDirectory)[0];
        assertThat(subdirectory.list()).contains("identity", "members");
        ObsoleteDirectories obsolete = new ObsoleteDirectories(directory, Runnable::run);
        WarningSource warnings = obsolete.createWarningSource();
        assertThat(warnings.findWarning()).contains(subdirectory.getName());
        obsolete.onFilesPurged();
        assertThat(subdirectory).doesNotExist();
        assertThat(warnings.findWarning()).isNull();
    }
}
