package io.cinnabar.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code cinnabar checkpoint}. */
@Command(
        name = "checkpoint",
        description = "Makes every replica store a checkpoint, and waits up to 10 minutes for them.")
public final class CheckpointCommand extends AdminCommand {
    @Override
    protected int run() throws IOException, InterruptedException {
        List<Integer> missingIds = createAdministrator(Duration.ofMinutes(10)).storeCheckpoint();
        printValue(
                Map.of("missing_replica_ids", missingIds),
                (_, out) -> out.println(
                        missingIds.isEmpty()
                                ? "Every replica has stored a checkpoint"
                                : "No new checkpoint on replicas " + missingIds));
        return missingIds.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
