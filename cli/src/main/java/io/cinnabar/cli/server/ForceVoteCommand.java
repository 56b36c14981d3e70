package io.cinnabar.cli.server;

import com.sun.security.auth.module.UnixSystem;
import io.cinnabar.migration.InventoryMigration;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
                + " disk is empty or old. Read docs/operations.md first.",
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
            names = "--discard-gap",
            description = "Instead of forcing a vote, returns a replica with a gap to its checkpoint, which loses every"
                    + " later command on it, or ends a forced replica's damaged log before the damage. Needed when no"
                    + " remaining disk has the missing entries. Without --accept-data-loss, it only reports the"
                    + " indexes that the replica would keep and lose.")
    boolean discardsGap;

    @Override
    public Integer call() throws IOException {
        if (!acceptsDataLoss && !discardsGap) {
            throw new ParameterException(spec.commandLine(), CONSEQUENCE + "; confirm with --accept-data-loss");
        }
        requireReplicaUser();
        DiskFileSystem fileSystem = new DiskFileSystem(replica.resolveDataDirectory());
        DirectoryIdentity identity = DirectoryIdentity.of(replica.getCluster(), replica.replicaId);
        if (!acceptsDataLoss) {
            throw new ParameterException(spec.commandLine(), describeDiscard(fileSystem, identity));
        }
        String outcome = "will vote when it starts, unless its directory is copied first";
        if (!discardsGap) {
            ReplicaStorage.forceVoting(fileSystem, identity, System.currentTimeMillis());
        } else if (ReplicaStorage.discardGap(fileSystem, identity, InventoryMigration::new)) {
            outcome = "is back at its checkpoint, or at the last entry before the damage in its log";
        } else {
            outcome = "has no gap, and is unchanged";
        }
        spec.commandLine().getOut().printf("Replica %d %s.%n", replica.replicaId, outcome);
        return ExitCode.OK;
    }

    /** One replica's remaining state may cover the gaps of others, so the choice needs these indexes of all. */
    private String describeDiscard(DiskFileSystem fileSystem, DirectoryIdentity identity) {
        return ReplicaStorage.findGap(fileSystem, identity, InventoryMigration::new)
                .map(gap ->
                        ("replica=%d would return to index=%d; without the discard, a peer's state at minStateIndex=%d or later"
                                        + " takes it to lastIndex=%d. Choose one replica as \"After losing a majority of the disks\" in"
                                        + " docs/operations.md says, and confirm with --accept-data-loss")
                                .formatted(replica.replicaId, gap.keptIndex(), gap.minStateIndex(), gap.lastIndex()))
                .orElse("replica=%d has no gap to discard".formatted(replica.replicaId));
    }

    /** The replica could not open the private files that another user, such as root, would write. */
    private void requireReplicaUser() throws IOException {
        Path dataDirectory = replica.resolveDataDirectory();
        Path directory = Files.exists(dataDirectory) ? dataDirectory : replica.directory;
        long userId = new UnixSystem().getUid();
        int ownerId = (Integer) Files.getAttribute(directory, "unix:uid");
        if (userId == 0 && ownerId != 0) {
            throw new IOException("run this command as user=%s, who owns directory=%s"
                    .formatted(Files.getOwner(directory).getName(), directory));
        }
    }
}
