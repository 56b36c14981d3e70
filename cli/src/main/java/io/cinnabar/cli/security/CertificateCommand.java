package io.cinnabar.cli.security;

import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.server.security.CredentialIssuer;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code cinnabar certificate}. */
@Command(
        name = "certificate",
        description = "Reissues the certificates of replicas and readers, or turns TLS on.",
        subcommands = {CertificateCommand.Reissue.class, CertificateCommand.EnableTls.class})
public final class CertificateCommand {
    @Command(
            name = "reissue",
            description = "Gives replicas or readers new keys and certificates, which they load without a restart.")
    static final class Reissue extends CredentialCommand {
        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "REPLICA",
                description = "The replicas' ids, or reader-N.")
        List<String> names;

        @Override
        void run(CredentialIssuer issuer, PrintWriter out) throws IOException {
            for (int replicaId : names.stream().map(ReaderIds::parseMemberId).toList()) {
                out.println("Wrote " + issuer.issueCertificate(replicaId));
            }
            out.println(COPY_REMINDER);
        }
    }

    @Command(
            name = "enable-tls",
            description = "Creates a CA, certificates and tokens for a cluster that has no authority/.")
    static final class EnableTls extends CredentialCommand {
        @Override
        boolean requiresAuthority() {
            return false;
        }

        @Override
        void run(CredentialIssuer issuer, PrintWriter out) throws IOException {
            issuer.enableTls();
            out.println("Created a CA, certificates and tokens. " + COPY_REMINDER
                    + " Then restart all replicas and readers.");
        }
    }
}
