package io.cinnabar.cli.cluster;

import io.cinnabar.cli.support.Table;
import io.cinnabar.client.admin.MemberStatus;
import io.cinnabar.client.admin.ReaderAdministrator;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.protocol.admin.MembershipStatus;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.server.config.ClusterFile;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.config.ReaderDirectories;
import io.cinnabar.server.security.CredentialIssuer;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cinnabar member}. */
@Command(
        name = "member",
        description = "Adds, removes and lists the members of a running cluster.",
        subcommands = {
            MemberCommand.Add.class,
            MemberCommand.Remove.class,
            MemberCommand.Cancel.class,
            MemberCommand.ListAll.class
        })
public final class MemberCommand {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(10);

    private record Voters(List<Integer> voters) {}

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

        void printVoters(ReplicaSet voters) throws IOException {
            printValue(
                    new Voters(voters.toList()),
                    (_, out) -> out.printf(
                            "The voters are %s. Erase the directory of each removed replica, and every copy of it.%n",
                            voters));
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

    @Command(name = "add", description = "Creates the directories of new members, which join when they start.")
    static final class Add extends DirectoryCommand {
        private record Addition(String name, String address, String directory) {}

        private record Additions(List<Addition> members) {}

        @Option(names = "--reader", description = "Add a reader, which answers reads and never votes.")
        boolean isReader;

        @Option(
                names = "--address",
                paramLabel = "HOST:PORT",
                required = true,
                description = "Once for each new member.")
        List<String> addresses = List.of();

        @Option(names = "--site", paramLabel = "NAME", description = "Once for each address: its data centre.")
        List<String> siteNames = List.of();

        @Option(names = "--replaces", paramLabel = "ID", description = "A voter that the same change removes.")
        List<Integer> replacedIds = List.of();

        @Override
        protected int run() throws IOException {
            requireSameCluster();
            return isReader ? addReader() : addVoters();
        }

        private int addVoters() throws IOException {
            List<Addition> additions = new VoterChanges(directory, createAdministrator(DEFAULT_TIMEOUT))
                            .addVoters(
                                    addresses.stream()
                                            .map(ReplicaAddress::parse)
                                            .toList(),
                                    siteNames,
                                    ReplicaSet.copyOf(replacedIds))
                            .stream()
                            .map(voter -> new Addition(
                                    ReaderIds.formatName(voter.replicaId()),
                                    voter.address().toString(),
                                    ClusterFormatter.resolveReplicaDirectory(directory, voter.replicaId())
                                            .toString()))
                            .toList();
            printValue(new Additions(additions), (_, out) -> {
                additions.forEach(addition -> printAddition(addition, out));
                out.println(
                        replacedIds.isEmpty()
                                ? "They vote once all are complete. `cinnabar status --wait` waits for that."
                                : "Then run, to wait for the change and record it:%n  cinnabar member remove %s %s"
                                        .formatted(
                                                directory,
                                                replacedIds.stream()
                                                        .map(String::valueOf)
                                                        .collect(Collectors.joining(" "))));
            });
            return ExitCode.OK;
        }

        private static void printAddition(Addition addition, PrintWriter out) {
            out.printf(
                    "Created %s. Copy its directory to %s, and run there:%n  cinnabar start %s%n",
                    addition.name(), ReplicaAddress.parse(addition.address()).host(), addition.directory());
        }

        private int addReader() throws IOException {
            if (addresses.size() > 1 || siteNames.size() > 1 || !replacedIds.isEmpty()) {
                throw new IllegalArgumentException(
                        "--reader takes one --address, at most one --site, and no --replaces");
            }
            String siteName = siteNames.isEmpty() ? "" : siteNames.getFirst();
            ReplicaAddress parsed = ReplicaAddress.parse(addresses.getFirst());
            int readerId = ReaderDirectories.addReader(
                    directory, parsed, siteName, getClient().getReaders().join());
            printValue(
                    new Addition(
                            ReaderIds.formatName(readerId),
                            parsed.toString(),
                            ReaderDirectories.resolveDirectory(directory, readerId)
                                    .toString()),
                    Add::printAddition);
            return ExitCode.OK;
        }
    }

    @Command(name = "remove", description = "Removes voters, or one reader, for ever. Their processes exit.")
    static final class Remove extends DirectoryCommand {
        private static final Pattern VOTER_NAME = Pattern.compile("(replica-)?\\d{1,9}");

        private record Removal(String name) {}

        @Parameters(index = "1..*", arity = "1..*", paramLabel = "MEMBER", description = "Voters' ids, or reader-N.")
        List<String> names = List.of();

        @Override
        protected int run() throws IOException {
            requireSameCluster();
            if (names.stream().allMatch(VOTER_NAME.asMatchPredicate())) {
                ReplicaSet replicaIds = ReplicaSet.copyOf(names.stream()
                        .map(name -> Integer.valueOf(name.replace("replica-", "")))
                        .toList());
                printVoters(new VoterChanges(directory, createAdministrator(CHANGE_TIMEOUT)).removeVoters(replicaIds));
                return ExitCode.OK;
            }
            if (names.size() > 1) {
                throw new IllegalArgumentException("expected voters' ids or one reader-N, but members=" + names);
            }
            return removeReader(names.getFirst());
        }

        private int removeReader(String name) throws IOException {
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

    @Command(
            name = "cancel",
            description = "Ends a change of the voters whose new replicas do not vote yet, and removes those.")
    static final class Cancel extends DirectoryCommand {
        @Override
        protected int run() throws IOException {
            requireSameCluster();
            printVoters(new VoterChanges(directory, createAdministrator(DEFAULT_TIMEOUT)).cancelChange());
            return ExitCode.OK;
        }
    }

    @Command(name = "list", description = "Lists the voters, and the readers that have started.")
    static final class ListAll extends AdminCommand {
        private record Members(List<MemberView> members) {}

        private record MemberView(
                String name,
                String role,
                @Nullable String address,
                @Nullable String site,
                String state) {}

        @Override
        protected int run() throws IOException {
            List<MemberStatus> statuses = createAdministrator(DEFAULT_TIMEOUT).getStatuses();
            MembershipStatus membership = MembershipStatus.findNewest(
                    statuses.stream()
                            .map(MemberStatus::status)
                            .filter(Objects::nonNull)
                            .toList(),
                    statuses.size());
            List<MemberView> members = new ArrayList<>();
            for (int replicaId : membership.listMemberIds()) {
                String role = describeRole(membership, replicaId);
                members.add(statuses.stream()
                        .filter(member -> member.replicaId() == replicaId)
                        .findAny()
                        .map(member -> describeMember(member, role))
                        .orElse(new MemberView(ReaderIds.formatName(replicaId), role, null, null, "not started")));
            }
            new ReaderAdministrator(getClient())
                    .getStatuses()
                    .forEach(reader -> members.add(describeMember(reader, "reader")));
            printValue(new Members(members), (_, out) -> {
                Table table = new Table("MEMBER", "ROLE", "ADDRESS", "SITE", "STATE");
                members.forEach(member ->
                        table.addRow(member.name(), member.role(), member.address(), member.site(), member.state()));
                table.print(out);
            });
            return ExitCode.OK;
        }

        private static String describeRole(MembershipStatus membership, int replicaId) {
            if (!membership.listTargetIds().contains(replicaId)) {
                return "leaving";
            }
            return membership.isVoter(replicaId) ? "voter" : "learner";
        }

        private static MemberView describeMember(MemberStatus member, String role) {
            ReplicaStatus status = member.status();
            return new MemberView(
                    ReaderIds.formatName(member.replicaId()),
                    role,
                    member.address(),
                    status == null || status.health().site().isEmpty()
                            ? null
                            : status.health().site(),
                    status == null ? "unreachable" : status.isServing() ? "serving" : "not serving");
        }
    }
}
