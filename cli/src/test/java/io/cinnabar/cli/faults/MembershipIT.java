package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cli.Invocation;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.localcluster.LocalClusterOptions;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three voters become five, seven and five, and one moves, while clients that know only the first three sell. */
class MembershipIT extends ClusterUnderLoad {
    @Test
    void changesFailNoRequestAndOutliveEveryFormattedReplica() throws IOException {
        startCluster(LocalClusterOptions.ofReplicaCount(3).withSpareCount(5));
        BookingReference reference = purchaseSeat(100);

        try (CinnabarClient defaultClient = CinnabarClient.connect(cluster.getClientSettings())) {
            sellWithoutFailureDuring(defaultClient, () -> {
                addVoters(List.of(4, 5));
                runOnCluster("status", "--wait");
                addVoters(List.of(6, 7));
                runOnCluster("status", "--wait");
                removeVoters(List.of(1, 2));
                runOnCluster("transfer-leader", "3");
                addVoters(List.of(8), "--replaces=3");
                removeVoters(List.of(3));
            });
        }
        assertThat(monitor.listReplicaIds()).containsExactly(4, 5, 6, 7, 8);

        cluster.eraseData(4);
        cluster.killReplicas(monitor.listReplicaIds());
        cluster.startReplicas(List.of(4, 6, 7, 8));
        load.waitForAcknowledgement();
        cluster.recoverAll();
        assertEveryReplicaHas(reference);
        try (CinnabarClient newClient = CinnabarClient.connect(cluster.getClientSettings())) {
            assertThat(Polling.waitForResult("a new client finds the voters", newClient::getMembersById))
                    .containsOnlyKeys(4, 5, 6, 7, 8);
        }
        load.stopAndAudit();
    }

    private void addVoters(List<Integer> replicaIds, String... options) {
        List<String> arguments = new ArrayList<>(List.of(options));
        replicaIds.forEach(
                replicaId -> arguments.add("--address=" + cluster.getProcesses().getAddress(replicaId)));
        runMemberCommand("add", arguments);
        cluster.startReplicas(replicaIds);
        List<Integer> memberIds = new ArrayList<>(monitor.listReplicaIds());
        memberIds.addAll(replicaIds);
        monitor.setReplicaIds(memberIds);
    }

    private void removeVoters(List<Integer> replicaIds) {
        runMemberCommand("remove", replicaIds.stream().map(String::valueOf).toList());
        monitor.setReplicaIds(cluster.listOtherReplicas(replicaIds));
        for (int replicaId : replicaIds) {
            Polling.waitUntil(
                    "replica " + replicaId + " exits",
                    () -> !cluster.getProcesses().getReplica(replicaId).isRunning());
            assertThat(cluster.getProcesses().getReplica(replicaId).getUnexpectedExitStatus())
                    .hasValue(0);
        }
    }

    private void runOnCluster(String command, String argument) {
        Invocation.run(
                        command,
                        argument,
                        "--client",
                        cluster.getProcesses().getClientPropertiesFile().toString())
                .assertExitCode(0);
    }

    private void runMemberCommand(String name, List<String> options) {
        List<String> arguments = new ArrayList<>(
                List.of("member", name, cluster.getProcesses().getDirectory().toString()));
        arguments.addAll(options);
        Invocation.run(arguments.toArray(String[]::new)).assertExitCode(0);
    }
}
