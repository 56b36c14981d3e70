package io.cinnabar.cli.cluster;

import io.cinnabar.protocol.admin.ReplicaStatus;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** {@code cinnabar transfer-leader}. */
@Command(name = "transfer-leader", description = "Moves leadership to another replica, and waits until it has moved.")
public final class TransferLeaderCommand extends AdminCommand {
    @Parameters(arity = "0..1", paramLabel = "REPLICA", description = "The new leader's id; 0 lets the leader choose.")
    int targetId;

    private record Leader(int leaderId, long term) {}

    @Override
    protected int run() throws IOException, InterruptedException {
        ReplicaStatus status = createAdministrator(Duration.ofSeconds(10)).transferLeadership(targetId);
        printValue(
                new Leader(status.replicaId(), status.term()),
                (leader, out) -> out.printf("Replica %d is the leader in term %d%n", leader.leaderId(), leader.term()));
        return ExitCode.OK;
    }
}
