package io.cinnabar.cli.security;

import io.cinnabar.cli.support.Table;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.server.security.CredentialIssuer;
import java.io.IOException;
import java.io.PrintWriter;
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

    @Command(name = "revoke", description = "Removes a token. Replicas close the connections that use it.")
    static final class Revoke extends CredentialCommand {
        @Parameters(index = "1", paramLabel = "NAME", description = "The token's name.")
        String name;

        @Override
        void run(CredentialIssuer issuer, PrintWriter out) throws IOException {
            issuer.revokeToken(name);
            out.printf("Revoked token %s. %s%n", name, COPY_REMINDER);
        }
    }

    @Command(name = "list", description = "Lists the tokens' names and roles.")
    static final class ListAll extends CredentialCommand {
        @Override
        void run(CredentialIssuer issuer, PrintWriter out) throws IOException {
            Table table = new Table("NAME", "ROLE");
            issuer.listTokens().forEach(token -> table.addRow(token.name(), Table.formatConstant(token.role())));
            table.print(out);
        }
    }
}
