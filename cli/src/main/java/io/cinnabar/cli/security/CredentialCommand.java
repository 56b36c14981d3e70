package io.cinnabar.cli.security;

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
    static final String COPY_REMINDER = "Copy replica-N/security/ to each replica that runs from another directory.";

    @Spec
    CommandSpec spec;

    @Parameters(index = "0", paramLabel = "DIRECTORY", description = "The cluster's directory, which has authority/.")
    Path directory;

    abstract void run(CredentialIssuer issuer, PrintWriter out) throws IOException, InterruptedException;

    boolean requiresAuthority() {
        return true;
    }

    @Override
    public final Integer call() throws IOException, InterruptedException {
        CredentialIssuer issuer = CredentialIssuer.open(directory);
        if (requiresAuthority() && !issuer.hasAuthority()) {
            throw new IllegalArgumentException(
                    "directory=%s has no authority/; `cinnabar certificate enable-tls` creates one for a cluster without TLS"
                            .formatted(directory));
        }
        run(issuer, spec.commandLine().getOut());
        spec.commandLine().getOut().flush();
        return ExitCode.OK;
    }
}
