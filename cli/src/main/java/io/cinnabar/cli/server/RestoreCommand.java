package io.cinnabar.cli.server;

import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.migration.ConvertingBackupReader;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.transport.security.ServerSecurity;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** {@code cinnabar restore}. */
@Command(name = "restore", description = "Creates a new cluster, with a new id, that starts from a backup.")
public final class RestoreCommand extends FormatCommand {
    @Option(names = "--from", paramLabel = "FILE", required = true, description = "The backup.")
    Path file;

    @Option(
            names = "--no-tls",
            description = "On loopback, use neither TLS nor tokens, even if the backup's cluster may have used them.")
    boolean allowsUnauthenticated;

    @Mixin
    RetriesOption retries;

    private boolean dropsTokens;

    @Override
    public Integer call() throws IOException {
        if (allowsUnauthenticated
                && (isTlsForced
                        || !addresses.stream()
                                .map(address -> ReplicaAddress.parse(address).host())
                                .allMatch(ServerSecurity::isLoopback))) {
            throw new ParameterException(spec.commandLine(), "--no-tls needs loopback addresses, and excludes --tls");
        }
        BackupSummary backup = BackupSummary.verifyFile(file);
        ConvertingBackupReader.requireEndedRetries(file, retries.getNowMillis());
        backup.print(spec.commandLine().getOut());
        if (!backup.unauthenticated() && !allowsUnauthenticated) {
            isTlsForced = true;
            spec.commandLine().getOut().println("The new cluster uses TLS and new tokens.");
        }
        dropsTokens = !backup.unauthenticated() && allowsUnauthenticated;
        if (dropsTokens) {
            spec.commandLine()
                    .getOut()
                    .println("Over HTTP, a key that is not a random UUID still needs its application's former token.");
        }
        return super.call();
    }

    @Override
    ClusterFormatter.InitialState getInitialState() {
        return this::writeInitialState;
    }

    private void writeInitialState(int replicaId, FileSystem dataDirectory) throws IOException {
        if (dropsTokens) {
            CredentialIssuer.markRestoredReplica(directory, replicaId);
        }
        try (ByteProgressBar progress = new ByteProgressBar("Replica " + replicaId)) {
            ConvertingBackupReader.restore(file, dataDirectory, progress);
        }
    }
}
