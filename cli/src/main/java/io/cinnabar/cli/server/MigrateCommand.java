package io.cinnabar.cli.server;

import io.cinnabar.migration.ClusterMigration;
import io.cinnabar.replica.TimeConfirmation;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cinnabar migrate}. */
@Command(
        name = "migrate",
        description =
                "Converts the data of release 0.1 in place, for all stopped replicas or at least a majority. If it"
                        + " is interrupted, repeat it.")
public final class MigrateCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "DIRECTORY", description = DataDirectories.DESCRIPTION)
    List<Path> paths;

    @Mixin
    RetriesOption retries;

    @Option(
            names = "--accept-data-loss",
            description = "Convert although only a minority is intact, or entries are damaged in every directory.")
    boolean acceptsDataLoss;

    @Override
    public Integer call() throws IOException {
        SequencedMap<FileSystem, DirectoryIdentity> identities = new LinkedHashMap<>();
        try (DataDirectories directories = new DataDirectories(paths)) {
            for (Path path : directories.getPaths()) {
                DataDirectories.requireOwner(path);
                identities.put(new DiskFileSystem(path), directories.getIdentity(path));
            }
        }
        int convertedCount =
                new ClusterMigration(acceptsDataLoss, retries.getNowMillis()).convertDirectories(identities);
        identities.keySet().forEach(files -> TimeConfirmation.writeFile(files, System.currentTimeMillis()));
        PrintWriter out = spec.commandLine().getOut();
        out.printf("Directories converted: %d; already current: %d.%n", convertedCount, paths.size() - convertedCount);
        List<Integer> otherIds = IntStream.rangeClosed(
                        1, identities.firstEntry().getValue().replicaCount())
                .filter(id -> identities.values().stream().noneMatch(identity -> identity.replicaId() == id))
                .boxed()
                .toList();
        if (convertedCount > 0 && !otherIds.isEmpty()) {
            out.printf("Unless they are converted too, erase the data directories of replicas %s.%n", otherIds);
        }
        return ExitCode.OK;
    }
}
