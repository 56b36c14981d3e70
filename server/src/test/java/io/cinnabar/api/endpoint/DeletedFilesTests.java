package io.cinnabar.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.server.Server;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A single replica, which has no peer to repair it, while another program changes its directory. */
final class DeletedFilesTests {
    @TempDir
    Path directory;

    @Test
    void replicaRestartsAfterItsLogAndCheckpointWereDeletedWhileItRan() throws Exception {
        try (ApiCluster cluster = new ApiCluster(directory, 1, false)) {
            Path data = directory.resolve("replica-1/data");
            Server server = cluster.getServer(1);
            server.getReplica().administer(new AdminRequest(AdminRequest.Action.CHECKPOINT, 0), _ -> {});
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> Files.exists(data.resolve(CheckpointStore.MANIFEST_NAME)));
            List<Path> paths;
            try (Stream<Path> listing = Files.list(data)) {
                paths = listing.filter(
                                path -> path.getFileName().toString().matches("log-.*|checkpoint.index|identity"))
                        .toList();
            }

            for (Path path : paths) {
                Files.delete(path);
            }

            await().atMost(Duration.ofMinutes(1)).until(() -> paths.stream().allMatch(Files::exists));
            cluster.restart(1);
            assertThat(cluster.getServer(1).getReplica().isServing()).isTrue();
        }
    }

    @Test
    void replicaStopsWhenItsDirectoryIsReplaced() throws Exception {
        try (ApiCluster cluster = new ApiCluster(directory, 1, false)) {
            Path data = directory.resolve("replica-1/data");
            Files.move(data, data.resolveSibling("moved"));
            Files.createDirectory(data);

            assertThat(cluster.getServer(1).getFailure()).succeedsWithin(1, TimeUnit.MINUTES);
            assertThat(data).isDirectoryNotContaining("glob:**/metadata*");
        }
    }
}
