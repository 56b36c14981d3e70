package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.cli.Invocation;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three replicas go to the {@link NextRelease}, back, and forward for good, while clients sell. Each step has a crash. */
class RollingUpgradeIT extends ClusterUnderLoad {
    private Path oldLauncher;
    private Path nextLauncher;
    private int delayMinutes;

    @Test
    void upgradeGoesBackUntilItIsFinalizedAndFailsNoRequest() throws IOException {
        oldLauncher = Installation.installLauncher();
        nextLauncher = NextRelease.installLauncher(directory.resolve("next"));
        startCluster(3);

        try (CinnabarClient defaultClient = CinnabarClient.connect(cluster.getClientSettings())) {
            sellWithoutFailureDuring(defaultClient, () -> {
                List<Integer> majority = listReplicasFromLeader().subList(0, 2);
                replaceRelease(majority, nextLauncher, NextRelease.NAME);
                assertThat(runCommand("upgrade", "finalize").assertExitCode(1).err())
                        .contains("Nothing was changed");
                runCommand("checkpoint").assertExitCode(0);
                replaceRelease(majority, oldLauncher, SoftwareVersion.CURRENT);
                replaceRelease(listReplicasFromLeader(), nextLauncher, NextRelease.NAME);
                assertThat(runCommand("status").assertExitCode(0).out()).contains("cinnabar upgrade finalize");
                assertThatThrownBy(client.submit(new Query.GetImportFence())::join)
                        .hasMessageContaining("upgrade finalize");
                finalizeWithCrash();
                assertThat(client.submit(new Query.GetImportFence()).join().isAccepted())
                        .isTrue();
                checkOldReleaseIsRefused();
            });
        }
        load.stopAndAudit();
    }

    /** The first replica is killed, and is the leader in the end. The others are stopped. */
    private void replaceRelease(List<Integer> replicaIds, Path launcher, String releaseName) {
        for (int replicaId : replicaIds) {
            ReplicaProcess process = cluster.getProcesses().getReplica(replicaId);
            if (replicaId == replicaIds.getFirst()) {
                process.kill();
            } else {
                process.stop();
            }
            process.setLauncher(launcher);
            cluster.recoverAll();
            assertThat(runCommand("status", "--wait", "--json")
                            .getText("/replicas/%d/version".formatted(replicaId - 1)))
                    .isEqualTo(releaseName);
        }
        runCommand("transfer-leader", replicaIds.getFirst().toString()).assertExitCode(0);
        checkVersion(FormatVersion.CURRENT);
    }

    /** Only the leader gets the request, and it crashes as soon as it has stored the version. */
    private void finalizeWithCrash() {
        int leaderId = monitor.waitForLeader().replicaId();
        Polling.waitUntil(
                "the leader has stored the version",
                () -> monitor.sendRequest(
                                leaderId,
                                new AdminRequest(AdminRequest.Action.FINALIZE_UPGRADE, NextRelease.FORMAT_VERSION))
                        .join()
                        .filter(status -> status.health().formatVersions().min() == NextRelease.FORMAT_VERSION)
                        .isPresent());
        cluster.killReplicas(List.of(leaderId));
        cluster.recoverAll();

        runCommand("upgrade", "finalize").assertExitCode(0);

        checkVersion(NextRelease.FORMAT_VERSION);
    }

    /** On its own directory it does not start. On an empty one it runs, but no peer accepts it. */
    private void checkOldReleaseIsRefused() {
        ReplicaProcess process = cluster.getProcesses().getReplica(1);
        process.kill();
        process.setLauncher(oldLauncher);
        process.start();
        Polling.waitUntil("the old release exits", () -> !process.isRunning());
        assertThat(process.readLogTail()).contains("needs a later release");

        process.eraseData();
        process.start();
        Polling.waitUntil("the peers refuse it", () -> process.readLogTail().contains("install the later release"));
        assertThat(runCommand("status").assertExitCode(0).out()).contains("upgrade them");

        process.kill();
        process.setLauncher(nextLauncher);
        cluster.recoverAll();
        checkVersion(NextRelease.FORMAT_VERSION);
    }

    /** Checks which rules a command follows on each replica, and that no state has diverged. */
    private void checkVersion(int expectedVersion) {
        assertThat(runCommand("status", "--json").getNode("/cluster_version").asInt())
                .isEqualTo(expectedVersion);
        int extraMinutes = expectedVersion == NextRelease.FORMAT_VERSION ? 1 : 0;
        for (int replicaId : monitor.listReplicaIds()) {
            client.submitTo(replicaId, new Command.SetDelay(DEPARTURE, ++delayMinutes))
                    .join()
                    .getValue();
            assertThat(client.submitTo(replicaId, new Query.GetSummaries(List.of(DEPARTURE)))
                            .join()
                            .getValue()
                            .getFirst()
                            .state()
                            .delayMinutes())
                    .isEqualTo(delayMinutes + extraMinutes);
        }
        runCommand("verify", "digests").assertExitCode(0);
        assertThat(monitor.listReplicaIds().stream().flatMap(replicaId -> monitor.fetchStatus(replicaId).stream()))
                .extracting(ReplicaStatus::repairCount)
                .containsOnly(0);
    }

    private Invocation runCommand(String... words) {
        return Invocation.run(Stream.concat(
                        Stream.of(words),
                        Stream.of(
                                "--client",
                                cluster.getProcesses().getClientPropertiesFile().toString()))
                .toArray(String[]::new));
    }
}
