package io.cinnabar.cli.cluster;

import io.cinnabar.cli.support.Table;
import io.cinnabar.client.admin.MemberStatus;
import io.cinnabar.client.admin.ReaderAdministrator;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.server.config.ClusterFile;
import io.cinnabar.server.config.ReaderDirectories;
import io.cinnabar.server.security.CredentialIssuer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cinnabar member}. */
@Command(
        name = "member",
        description = "Adds, removes and lists the members of a running cluster.",
        subcommands = {MemberCommand.Add.class, MemberCommand.Remove.class, MemberCommand.ListAll.class})
public final class MemberCommand {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    /** A command that changes both the cluster and its directory. */
    abstract static class DirectoryCommand extends AdminCommand {
        @Parameters(
                index = "0",
                paramLabel = "DIRECTORY",
                description = "The cluster's directory, which format created.")
        Path directory;

        @Override
        protected Path getDefaultClientFile() {
            return directory.resolve(CredentialIssuer.CLIENT_PROPERTIES);
        }

        /** Throws unless the client's file is of the cluster of {@link #directory}. */
        void requireSameCluster() throws IOException {
            UUID expectedId = ClusterFile.read(directory).clusterId();
            UUID actualId = loadClientSettings().clusterId();
            if (!expectedId.equals(actualId)) {
                throw new IllegalArgumentException(
                        "directory=%s has clusterId=%s, but the client's file has clusterId=%s"
                                .formatted(directory, expectedId, actualId));
            }
        }
    }

    @Command(name = "add", description = "Creates the directory of a new member, which joins when it starts.")
    static final class Add extends DirectoryCommand {
        private record Addition(String name, String address, String directory) {}

        @Option(names = "--reader", required = true, description = "Add a reader, which answers reads and never votes.")
        boolean isReader;

        @Option(names = "--address", paramLabel = "HOST:PORT", required = true, description = "Its address.")
        String address;

        @Option(names = "--site", paramLabel = "NAME", description = "Its data centre.")
        String siteName = "";

        @Override
        protected int run() throws IOException {
            requireSameCluster();
            ReplicaAddress parsed = ReplicaAddress.parse(address);
            int readerId = ReaderDirectories.addReader(
                    directory, parsed, siteName, getClient().getReaders().join());
            printValue(
                    new Addition(
                            ReaderIds.formatName(readerId),
                            parsed.toString(),
                            ReaderDirectories.resolveDirectory(directory, readerId)
                                    .toString()),
                    (outcome, out) -> out.printf(
                            "Created %s. Copy its directory to %s, and run there:%n  cinnabar start %s%n",
                            outcome.name(), parsed.host(), outcome.directory()));
            return ExitCode.OK;
        }
    }

    @Command(name = "remove", description = "Removes a member for ever. Its process exits.")
    static final class Remove extends DirectoryCommand {
        private record Removal(String name) {}

        @Parameters(index = "1", paramLabel = "MEMBER", description = "A reader's name, reader-N.")
        String name;

        @Override
        protected int run() throws IOException {
            requireSameCluster();
            int readerId = ReaderIds.parseReaderId(name);
            if (ReaderIds.toNumber(readerId)
                    > Math.max(
                            ReaderDirectories.readLastNumber(directory),
                            getClient().getReaders().join().lastNumber())) {
                throw new IllegalArgumentException("%s was never added".formatted(name));
            }
            new ReaderAdministrator(getClient())
                    .removeReader(readerId, createAdministrator(DEFAULT_TIMEOUT).getStatuses());
            ReaderDirectories.forgetReader(directory, readerId);
            printValue(
                    new Removal(name),
                    (outcome, out) -> out.printf(
                            "Removed %s. Delete its directory, which has passengers' details, once it has exited.%n",
                            outcome.name()));
            return ExitCode.OK;
        }
    }

    @Command(name = "list", description = "Lists the voters, and the readers that have started.")
    static final class ListAll extends AdminCommand {
        private record Members(List<MemberView> members) {}

        private record MemberView(
                String name,
                String role,
                String address,
                @Nullable String site,
                String state) {}

        @Override
        protected int run() throws IOException {
            List<MemberView> members = Stream.concat(
                            createAdministrator(DEFAULT_TIMEOUT).getStatuses().stream(),
                            new ReaderAdministrator(getClient()).getStatuses().stream())
                    .map(ListAll::describeMember)
                    .toList();
            printValue(new Members(members), (_, out) -> {
                Table table = new Table("MEMBER", "ROLE", "ADDRESS", "SITE", "STATE");
                members.forEach(member ->
                        table.addRow(member.name(), member.role(), member.address(), member.site(), member.state()));
                table.print(out);
            });
            return ExitCode.OK;
        }

        private static MemberView describeMember(MemberStatus member) {
            ReplicaStatus status = member.status();
            return new MemberView(
                    ReaderIds.formatName(member.replicaId()),
                    ReaderIds.isReader(member.replicaId()) ? "reader" : "voter",
                    member.address(),
                    status == null || status.health().site().isEmpty()
                            ? null
                            : status.health().site(),
                    status == null ? "unreachable" : status.isServing() ? "serving" : "not serving");
        }
    }
}
