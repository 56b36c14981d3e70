package io.cinnabar.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.api.http.FreePorts;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.server.config.ServerConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reader without voters, whose directory is guarded like a voter's. */
final class ReaderStorageTests {
    @TempDir
    Path directory;

    @Test
    void startDeletesAFileWhoseDeletionWasInterrupted() throws IOException {
        Path leftover = Files.writeString(directory.resolve("unused.tmp"), "erased details");

        startReader().close();

        assertThat(leftover).doesNotExist();
    }

    private ReaderServer startReader() throws IOException {
        ServerConfiguration configuration = new ServerConfiguration(
                new ClusterConfiguration(UUID.randomUUID(), List.of(FreePorts.findAddress())),
                ReaderIds.toMemberId(1),
                directory,
                directory.resolve("security"),
                Map.of(),
                ReplicaSettings.create(EngineSettings.DEFAULT.scheduler(), 1, RouteChoice.AUTO, 1 << 20, 1 << 30),
                ServerConfiguration.DERIVED_FROM_MACHINE);
        return new ReaderServer(configuration, FreePorts.findAddress(), InventoryStateMachine::create);
    }
}
