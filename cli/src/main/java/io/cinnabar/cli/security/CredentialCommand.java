package io.cinnabar.cli.security;

import io.cinnabar.server.config.ClusterLock;
import io.cinnabar.server.security.CredentialIssuer;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** A command that works on the directory that {@code cinnabar format} created. */
abstract class CredentialCommand implements Callable<Integer> {
    static final String COPY_REMINDER =
            "Copy replica-N/security/ or reader-N/security/ to each replica or reader that runs from another directory.";

    @Spec
    CommandSpec spec;

    @Parameters(index = "0", paramLabel = "DIRECTORY", description = "The cluster's directory, which has authority/.")
    Path directory;

    abstract void run(CredentialIssuer issuer, PrintWriter out) throws IOException;

    /** Follows {@link #run}, when other commands may change the directory again. */
    void waitForReplicas(PrintWriter out) throws IOException, InterruptedException {}

    boolean changesDirectory() {
        return true;
    }

    boolean requiresAuthority() {
        return true;
    }

    @Override
    public final Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        if (changesDirectory()) {
            ClusterLock.runLocked(directory, () -> run(openIssuer(), out));
        } else {
            run(openIssuer(), out);
        }
        waitForReplicas(out);
        out.flush();
        return ExitCode.OK;
    }

    private CredentialIssuer openIssuer() throws IOException {
        CredentialIssuer issuer = CredentialIssuer.open(directory);
        if (requiresAuthority() && !issuer.hasAuthority()) {
            throw new IllegalArgumentException(
                    "directory=%s has no authority/; `cinnabar certificate enable-tls` creates one for a cluster without TLS"
                            .formatted(directory));
        }
        return issuer;
    }
}
