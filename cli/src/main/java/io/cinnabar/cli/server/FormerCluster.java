package io.cinnabar.cli.server;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.client.admin.MemberStatus;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.security.CredentialIssuer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** The directory of a cluster whose CA and tokens a restored one keeps, so that HTTP clients accept both. */
record FormerCluster(Path directory) {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    /** Refuses the directory unless it has the CA of {@code clusterId}. */
    void requireCredentials(UUID clusterId) throws IOException {
        CredentialIssuer former = CredentialIssuer.open(directory);
        if (!former.hasAuthority() || !former.getConfiguration().clusterId().equals(clusterId)) {
            throw new IllegalArgumentException(
                    "directory=%s does not have the CA of clusterId=%s".formatted(directory, clusterId));
        }
    }

    /** Refuses a cluster of which a majority answers, or has data in the directory. Other disks are out of reach. */
    void requireErasedDisks() throws IOException {
        ReplicaSet replicaIds =
                CredentialIssuer.open(directory).getConfiguration().getReplicaIds();
        List<Integer> answeringIds = listAnsweringIds();
        ReplicaSet remainingIds = ReplicaSet.EMPTY;
        for (int replicaId : replicaIds.toArray()) {
            if (answeringIds.contains(replicaId) || hasData(replicaId)) {
                remainingIds = remainingIds.union(ReplicaSet.of(replicaId));
            }
        }
        if (replicaIds.hasMajority(remainingIds::contains)) {
            throw new IllegalStateException(
                    "the former replicaIds=%s still answer, or have data in directory=%s, and could sell the same seats: stop them and erase their data"
                            .formatted(remainingIds, directory));
        }
    }

    private boolean hasData(int replicaId) throws IOException {
        Path dataDirectory =
                ClusterFormatter.resolveReplicaDirectory(directory, replicaId).resolve(ClusterFormatter.DATA_DIRECTORY);
        if (!Files.isDirectory(dataDirectory)) {
            return false;
        }
        try (Stream<Path> files = Files.list(dataDirectory)) {
            return files.anyMatch(Files::isRegularFile);
        }
    }

    private List<Integer> listAnsweringIds() throws IOException {
        Path clientFile = directory.resolve(CredentialIssuer.CLIENT_PROPERTIES);
        if (Files.notExists(clientFile)) {
            return List.of();
        }
        try (CinnabarClient client = CinnabarClient.connect(ClientSettings.load(clientFile).toBuilder()
                .requestTimeout(PROBE_TIMEOUT)
                .build())) {
            return new ClusterAdministrator(client, PROBE_TIMEOUT)
                    .getStatuses().stream()
                            .filter(member -> member.status() != null)
                            .map(MemberStatus::replicaId)
                            .toList();
        } catch (CompletionException _) {
            return List.of(); // No replica of that cluster id answers.
        }
    }
}
