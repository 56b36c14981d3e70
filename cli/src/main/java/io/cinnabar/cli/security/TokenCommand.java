package io.cinnabar.cli.security;

import static java.util.Objects.requireNonNullElse;

import io.cinnabar.cli.support.DurationConverter;
import io.cinnabar.cli.support.Table;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.server.config.ClusterFile;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.server.security.RevocationChecker;
import io.cinnabar.transport.security.RetailLimits;
import io.cinnabar.transport.security.TokenEntry;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cinnabar token}. */
@Command(
        name = "token",
        description = "Issues, rotates, revokes and lists clients' tokens.",
        subcommands = {
            TokenCommand.Issue.class,
            TokenCommand.Limit.class,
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

        @Mixin
        LimitOptions limitOptions;

        @Override
        void run(CredentialIssuer issuer, PrintWriter out) throws IOException {
            RetailLimits limits =
                    role == Role.RETAIL || limitOptions.isPresent() ? limitOptions.applyTo(RetailLimits.DEFAULT) : null;
            out.printf(
                    "Wrote %s, the only copy of the token. %s%n", issuer.issueToken(name, role, limits), COPY_REMINDER);
        }
    }

    @Command(name = "limit", description = "Changes the limits of a retailer's token.")
    static final class Limit extends CredentialCommand {
        @Parameters(index = "1", paramLabel = "NAME", description = "The token's name.")
        String name;

        @Mixin
        LimitOptions limitOptions;

        @Override
        void run(CredentialIssuer issuer, PrintWriter out) throws IOException {
            if (!limitOptions.isPresent()) {
                throw new IllegalArgumentException("give --rate or --held-seats");
            }
            issuer.updateLimits(name, limitOptions::applyTo);
            out.printf("Changed the limits of %s. %s%n", name, COPY_REMINDER);
        }
    }

    static final class LimitOptions {
        @Option(
                names = "--rate",
                paramLabel = "N",
                description = "A retailer's requests a second, on each replica. Initially 100.")
        @Nullable
        Integer requestsPerSecond;

        @Option(
                names = "--held-seats",
                paramLabel = "N",
                description = "The most seats that a retailer holds on each departure. Initially 32.")
        @Nullable
        Integer heldSeats;

        boolean isPresent() {
            return requestsPerSecond != null || heldSeats != null;
        }

        RetailLimits applyTo(RetailLimits limits) {
            return new RetailLimits(
                    requireNonNullElse(requestsPerSecond, limits.requestsPerSecond()),
                    requireNonNullElse(heldSeats, limits.heldSeats()));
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
            description = "Removes a token, and succeeds once every replica and reader confirms that it refuses it.")
    static final class Revoke extends CredentialCommand {
        @Parameters(index = "1", paramLabel = "NAME", description = "The token's name.")
        String name;

        @Option(
                names = "--timeout",
                paramLabel = "DURATION",
                defaultValue = "10s",
                converter = DurationConverter.class,
                description = "How long to wait for the replicas and readers.")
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
                        + "Copy %s to security/ of each of these replicas or readers, start it if it is down, and repeat this command."
                                .formatted(directory.resolve("replica-N/security/tokens")));
            }
            out.printf("Revoked token %s: every replica and reader refuses it.%n", name);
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
            for (TokenEntry token : issuer.listTokens()) {
                RetailLimits limits = token.limits();
                table.addRow(
                        token.name(),
                        Table.formatConstant(token.role())
                                + (limits == null
                                        ? ""
                                        : " (%d requests/s, %d held seats)"
                                                .formatted(limits.requestsPerSecond(), limits.heldSeats())));
            }
            table.print(out);
        }
    }
}
