package io.cinnabar.cli.security;

import io.cinnabar.cli.support.DurationConverter;
import io.cinnabar.cli.support.Table;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.server.config.ClusterFile;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.server.security.RevocationChecker;
import io.cinnabar.transport.security.TokenEntry;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cinnabar token}. */
@Command(
        name = "token",
        description = "Issues, rotates, revokes and lists clients' tokens.",
        subcommands = {
            TokenCommand.Issue.class,
            TokenCommand.Rotate.class,
            TokenCommand.Revoke.class,
            TokenCommand.ListAll.class
        })
public final class TokenCommand {
    @Command(name = "issue", description = "Adds a token, and writes it to a client properties file.")
    static final class Issue extends CredentialCommand {
        @Parameters(index = "1", paramLabel = "NAME", description = "The token's name.")
        String name;

        @Option(names = "--role", required = true, description = "One of ${COMPLETION-CANDIDATES}.")
        Role role;

        @Override
        void run(CredentialIssuer issuer, PrintWriter out) throws IOException {
            out.printf("Wrote %s, the only copy of the token. %s%n", issuer.issueToken(name, role), COPY_REMINDER);
        }
    }

    @Command(
            name = "rotate",
            description = "Replaces a token. The old one stays valid as NAME.previous until it is revoked.")
    static final class Rotate extends CredentialCommand {
        @Parameters(index = "1", paramLabel = "NAME", description = "The token's name.")
        String name;

        @Override
        void run(CredentialIssuer issuer, PrintWriter out) throws IOException {
            out.printf(
                    "Wrote %s, the only copy of the new token. %s When every client uses it, revoke token %s.%n",
                    issuer.rotateToken(name), COPY_REMINDER, CredentialIssuer.getPreviousName(name));
        }
    }

    @Command(
            name = "revoke",
            description = "Removes a token, and succeeds once every replica confirms that it refuses it.")
    static final class Revoke extends CredentialCommand {
        @Parameters(index = "1", paramLabel = "NAME", description = "The token's name.")
        String name;

        @Option(
                names = "--timeout",
                paramLabel = "DURATION",
                defaultValue = "10s",
                converter = DurationConverter.class,
                description = "How long to wait for the replicas.")
        Duration timeout;

        private List<TokenEntry> revoked = List.of();

        @Override
        void run(CredentialIssuer issuer, PrintWriter out) throws IOException {
            revoked = issuer.revokeToken(name);
        }

        @Override
        void waitForReplicas(PrintWriter out) throws IOException, InterruptedException {
            ClusterConfiguration cluster = ClusterFile.read(directory);
            RevocationChecker checker = new RevocationChecker(directory, cluster);
            Map<Integer, String> problems = checker.waitUntilRefused(revoked, timeout);
            if (!problems.isEmpty()) {
                StringBuilder message = new StringBuilder("token %s may still be valid:%n".formatted(name));
                problems.forEach((replicaId, problem) -> message.append("  %s at %s %s%n"
                        .formatted(
                                ReaderIds.isReader(replicaId)
                                        ? ReaderIds.formatName(replicaId)
                                        : "replica " + replicaId,
                                checker.getAddress(replicaId),
                                problem)));
                throw new IOException(message
                        + "Copy %s to each of these, start it if it is down, and repeat this command."
                                .formatted(directory.resolve("replica-N/security/tokens")));
            }
            out.printf("Revoked token %s: every replica refuses it.%n", name);
        }
    }

    @Command(name = "list", description = "Lists the tokens' names and roles.")
    static final class ListAll extends CredentialCommand {
        @Override
        boolean changesDirectory() {
            return false;
        }

        @Override
        void run(CredentialIssuer issuer, PrintWriter out) throws IOException {
            Table table = new Table("NAME", "ROLE");
            issuer.listTokens().forEach(token -> table.addRow(token.name(), Table.formatConstant(token.role())));
            table.print(out);
        }
    }
}
