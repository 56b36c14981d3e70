package io.cinnabar.cli.server;

import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code cinnabar force-vote}. */
@Command(
        name = "force-vote",
        description = "The last resort after a majority of the disks is lost: lets a stopped replica vote although its"
                + " disk is empty or old. A damaged log needs `salvage` instead. Read docs/operations.md first.",
        defaultValueProvider = ConfigurationDefaults.class)
public final class ForceVoteCommand implements Callable<Integer> {
    private static final String CONSEQUENCE = "acknowledged commands that only the lost disks held are lost";

    @Spec
    CommandSpec spec;

    @Mixin
    ReplicaOptions replica;

    @Option(names = "--accept-data-loss", description = "Confirms that " + CONSEQUENCE + ".")
    boolean acceptsDataLoss;

    @Option(
            names = "--voters",
            paramLabel = "ID",
            split = ",",
            description = "The cluster's voters. Required once they have changed.")
    List<Integer> voterIds = List.of();

    @Override
    public Integer call() throws IOException {
        if (!acceptsDataLoss) {
            throw new ParameterException(spec.commandLine(), CONSEQUENCE + "; confirm with --accept-data-loss");
        }
        Path dataDirectory = replica.resolveDataDirectory();
        DataDirectories.requireOwner(Files.exists(dataDirectory) ? dataDirectory : replica.directory);
        DiskFileSystem fileSystem = new DiskFileSystem(dataDirectory);
        DirectoryIdentity identity = DirectoryIdentity.of(replica.getCluster(), replica.replicaId);
        requireCurrentMembership(ReplicaStorage.readMembership(fileSystem, identity));
        ReplicaStorage.forceVoting(fileSystem, identity, System.currentTimeMillis());
        spec.commandLine()
                .getOut()
                .printf(
                        "Replica %d will vote when it starts, unless its directory is copied first.%n",
                        replica.replicaId);
        return ExitCode.OK;
    }

    /** Disks from before a change would form a quorum of the former voters. */
    private void requireCurrentMembership(Membership stored) {
        if (voterIds.isEmpty()
                && stored.isInitial()
                && stored.getVoters().equals(replica.getCluster().getReplicaIds())) {
            return;
        }
        if (!stored.getVoters().equals(ReplicaSet.copyOf(voterIds))) {
            throw new IllegalArgumentException(
                    ("the membership has changed, and this disk has voters=%s. If those are the last voters, confirm them with --voters."
                                    + " Otherwise start it beside a replica that knows the last ones, stop it, and repeat the command")
                            .formatted(stored.getVoters()));
        }
    }
}
