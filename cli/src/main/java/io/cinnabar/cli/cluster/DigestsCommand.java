package io.cinnabar.cli.cluster;

import io.cinnabar.cli.support.Json;
import io.cinnabar.cli.support.Table;
import io.cinnabar.client.admin.ClusterAdministrator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code cinnabar verify digests}. */
@Command(
        name = "digests",
        description =
                "Compares the state of all replicas at one log position. Exits with 1 unless all answer and agree.")
public final class DigestsCommand extends AdminCommand {
    @Override
    protected int run() throws IOException, InterruptedException {
        ClusterAdministrator.DigestComparison comparison =
                createAdministrator(Duration.ofMinutes(1)).compareDigests();
        boolean isVerified = comparison.isVerified();
        if (isJson) {
            getOut().println(Json.formatMerged(Map.of("verified", isVerified), comparison));
        } else {
            Table table = new Table("REPLICA", "DIGEST");
            comparison.digests().forEach(table::addRow);
            comparison.missingReplicaIds().forEach(replicaId -> table.addRow(replicaId, "no answer"));
            table.print(getOut());
            getOut().printf(
                            "%d digests %s at position %d%s%s%n",
                            comparison.digests().size(),
                            comparison.hasMismatch() ? "DIFFER" : "are equal",
                            comparison.position(),
                            formatReplicas(comparison.missingReplicaIds(), "are not verified"),
                            formatReplicas(
                                    comparison.repairedReplicaIds(),
                                    "found a wrong digest or DAMAGE, and began a repair"));
        }
        return isVerified ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static String formatReplicas(List<Integer> replicaIds, String finding) {
        return replicaIds.isEmpty() ? "" : "; replicas %s %s".formatted(replicaIds, finding);
    }
}
