package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.cli.server.StartCommand;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.server.AbstractServer;
import io.cinnabar.server.ReaderServer;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Extends {@link StoredFormatTests} to what one replica does not store. A fixture has a cluster in which replica 4 has
 * replaced replica 1, a reader, the feed, and the answers that the recording release gave. None depends on the date.
 */
class StoredClusterTests {
    private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures/clusters");
    private static final String MANIFEST_FILE = "fixture.json";
    private static final List<String> FINAL_MEMBERS = List.of("replica-2", "replica-3", "replica-4", "reader-1");
    private static final JsonMapper MAPPER = new JsonMapper();

    @TempDir
    Path root;

    /** Those of replicas 1 to 4, then that of the reader. */
    private List<ReplicaAddress> addresses = EmbeddedCluster.findFreeAddresses(5);

    private final Map<String, AbstractServer> serversByName = new LinkedHashMap<>();
    private Path directory;

    static List<Path> listFixtures() throws IOException {
        return FixtureArchives.listArchives(FIXTURE_DIRECTORY);
    }

    @AfterEach
    void stopServers() {
        serversByName.values().forEach(AbstractServer::close);
        serversByName.clear();
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void releasedClusterOpens(Path fixture) throws IOException {
        assertOpens(fixture);
    }

    @Test
    void currentClusterOpens() throws IOException {
        Path fixture = FixtureArchives.resolveCurrentArchive(FIXTURE_DIRECTORY, root);
        writeFixture(fixture);
        addresses = EmbeddedCluster.findFreeAddresses(addresses.size());
        assertOpens(fixture);
    }

    private void assertOpens(Path fixture) throws IOException {
        directory = FixtureArchives.unpackArchive(fixture, root.resolve("unpacked"));
        JsonNode manifest = MAPPER.readTree(directory.resolve(MANIFEST_FILE));
        replaceAddresses(
                manifest.get("addresses").valueStream().map(JsonNode::asString).toList());
        assertThatThrownBy(() -> startMember("replica-1")).hasMessageContaining("replicaId=1 was removed");
        for (String name : FINAL_MEMBERS) {
            startMember(name);
        }
        runOnCluster("status --wait");

        assertThat(manifest.get("answers").properties())
                .isNotEmpty()
                .allSatisfy(answer -> assertHasFields(readAnswer(answer.getKey()), answer.getValue(), answer.getKey()));
        try (CinnabarClient client = connectClient()) {
            assertThat(client.getMembersById().join()).containsOnlyKeys(2, 3, 4);
            SoldSeats.sell(client, 0, 4);
            SoldSeats.assertSoldExactly(client, 4);
        }
        runOnCluster("verify digests");
        // It is asked directly, since the voters keep its recorded address if the clock is behind that of the
        // recording.
        ReaderServer reader = (ReaderServer) serversByName.get("reader-1");
        long position = runOnCluster("status --wait --json")
                .getNode("/replicas/0/position")
                .asLong();
        Polling.waitUntil("the reader serves at position=" + position, () -> {
            CompletableFuture<ReplicaStatus> status = new CompletableFuture<>();
            reader.getReplica().readDiagnostics(diagnostics -> status.complete(diagnostics.status()));
            return status.join().isServing() && status.join().position() >= position;
        });
    }

    /** A later release may add fields. */
    private static void assertHasFields(JsonNode actual, JsonNode expected, String path) {
        if (expected.isObject()) {
            markPartialReference(expected);
            expected.forEachEntry((name, value) -> assertHasFields(actual.path(name), value, path + "/" + name));
        } else if (expected.isArray()) {
            assertThat(actual.size()).as(path).isEqualTo(expected.size());
            for (int index = 0; index < expected.size(); index++) {
                assertHasFields(actual.path(index), expected.get(index), path + "/" + index);
            }
        } else {
            assertThat((Object) actual).as(path).isEqualTo(expected);
        }
    }

    /** Release 0.3.0 gave the reference in an event of one departure its exact coaches, so it passed for a complete one. */
    private static void markPartialReference(JsonNode event) {
        if (event.path("booking") instanceof ObjectNode booking
                && event.has("cursor")
                && EventType.valueOf(event.get("type").asString()).isPerDeparture()) {
            BookingReference recorded =
                    BookingReference.parse(booking.get("reference").asString());
            BookingReference.Key key =
                    new BookingReference.Key(recorded.keys().getFirst().segmentKey(), Parts.ALL_COACHES);
            booking.put("reference", new BookingReference(recorded.id(), List.of(key)).toString());
        }
    }

    /** The recorded ports may be in use. */
    private void replaceAddresses(List<String> recordedAddresses) throws IOException {
        Pattern pattern =
                Pattern.compile(recordedAddresses.stream().map(Pattern::quote).collect(Collectors.joining("|")));
        try (Stream<Path> files =
                Files.find(directory, 2, (path, _) -> path.toString().endsWith(".properties"))) {
            for (Path file : files.toList()) {
                Files.writeString(
                        file,
                        pattern.matcher(Files.readString(file))
                                .replaceAll(match -> addresses
                                        .get(recordedAddresses.indexOf(match.group()))
                                        .toString()));
            }
        }
    }

    private void writeFixture(Path fixture) throws IOException {
        directory = root.resolve("source");
        ClusterFormatter.format(directory, addresses.subList(0, 3), false);
        for (String name : List.of("replica-1", "replica-2", "replica-3")) {
            startMember(name);
        }
        runOnCluster("status --wait");
        runMember("add", "--reader", "--address=" + addresses.get(4));
        startMember("reader-1");
        List<String> reads = new ArrayList<>(operateTrains("2096-02-01"));
        runOnCluster("checkpoint");
        runMember("add", "--address=" + addresses.get(3), "--replaces=1");
        startMember("replica-4");
        runMember("remove", "1");
        assertThat(serversByName.get("replica-1").getFailure()).succeedsWithin(Duration.ofMinutes(1));
        reads.addAll(operateTrains("2096-02-02"));
        reads.addAll(List.of("stations", "events"));
        runOnCluster("status --wait --readers 1");

        Map<String, JsonNode> answers = new LinkedHashMap<>();
        reads.forEach(read -> answers.put(read, readAnswer(read)));
        stopServers();
        MAPPER.writeValue(
                directory.resolve(MANIFEST_FILE),
                Map.of(
                        "addresses",
                        addresses.stream().map(ReplicaAddress::toString).toList(),
                        "answers",
                        answers));
        FixtureArchives.packDirectory(directory, fixture);
    }

    /** Runs the operations of format version 7 on three new departures, and returns the commands that read the results. */
    private List<String> operateTrains(String date) throws IOException {
        String first = "10@" + date;
        String second = "20@" + date;
        String night = "30@" + date;
        List<Stop> stops = List.of(new Stop("A", "Alder"), new Stop("B", "Birch"), new Stop("C", "Cedar"));
        try (CinnabarClient client = connectClient()) {
            for (String train : List.of("10", "20", "30")) {
                DepartureId id = new DepartureId(train, LocalDate.parse(date));
                client.submit(new Command.LoadDeparture(
                                new DepartureDefinition(id, stops, List.of(Coach.createNumbered("1", "second", 12)))))
                        .join();
            }
        }
        Path layouts = Files.writeString(
                root.resolve("layouts.csv"),
                "layout,class,seat_labels,compartment_size,properties\nnight,second,11..12 21..22 31..32,2,UPPER_BED=12 22\n");

        runOnCluster("set-time-zones B=Europe/Athens");
        runOnCluster("set-quota %s saver 2".formatted(second));
        runOnCluster("set-quota %s bicycle 4 --without-seat".formatted(second));
        String underQuota = getReference(
                "buy %1$s --quota saver --to B %1$s --quota bicycle --without-seat --count 3".formatted(second));
        runOnCluster("cancel %s --seats 1:-".formatted(underQuota));
        String amended = getReference("buy %s --count 2 --details Ada".formatted(second));
        runOnCluster("amend %s %s --from B".formatted(amended, second));
        runOnCluster("exchange-for-hold %s %s --keep-lines".formatted(amended, getReference("hold " + second)));
        String moved = getReference("buy %s --count 2 --details Grace".formatted(first));
        runOnCluster("cancel-departure " + first);
        runOnCluster("move-passengers %s %s".formatted(first, second));
        String reseated = getReference("buy " + night);
        runOnCluster("swap-coaches %s N=night --layouts %s".formatted(night, layouts));
        String sleeper =
                getReference("buy %1$s --gender ladies --prefer upper_bed %1$s --whole-compartment".formatted(night));

        List<String> reads = new ArrayList<>(List.of("quotas " + second));
        // A former reference leads to its booking for only five years.
        Stream.of(underQuota, amended, moved, reseated, sleeper)
                .map(reference -> getReference("booking " + reference))
                .forEach(reference -> reads.add("booking " + reference));
        for (String departure : List.of(first, second, night)) {
            reads.addAll(List.of("departure " + departure, "seats " + departure, "manifest --details " + departure));
        }
        return reads;
    }

    /** Dials by {@code --peer-proxy}, since a replica stores its peers' addresses, and keeps the events at any date. */
    private void startMember(String name) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                directory.resolve(name).toString(),
                "--workers=1",
                "--event-retention-hours=1000000",
                "--runtime-directory=" + Files.createTempDirectory(root, "runtime")));
        boolean isReader = name.startsWith("reader");
        for (int replicaId = 1; replicaId <= 4 && !isReader; replicaId++) {
            int peerPort = addresses.get(replicaId - 1).resolvePeerAddress().getPort();
            arguments.add("--peer-proxy=%d=127.0.0.1:%d".formatted(replicaId, peerPort));
        }
        StartCommand command = CommandLine.populateCommand(new StartCommand(), arguments.toArray(String[]::new));
        serversByName.put(name, isReader ? command.startReader() : command.startServer());
    }

    private CinnabarClient connectClient() throws IOException {
        return CinnabarClient.connect(ClientSettings.load(directory.resolve("client.properties")).toBuilder()
                .requestTimeout(Duration.ofMinutes(1))
                .build());
    }

    private String getReference(String commandLine) {
        return runOnCluster(commandLine + " --json").getText("/reference");
    }

    /** Returns an array with an element for each line of the output. */
    private JsonNode readAnswer(String commandLine) {
        String output = runOnCluster(commandLine + (commandLine.equals("events") ? "" : " --json"))
                .out();
        return MAPPER.createArrayNode()
                .addAll(output.lines().map(MAPPER::readTree).toList());
    }

    private void runMember(String action, String... options) {
        Invocation.run(Stream.concat(Stream.of("member", action, directory.toString()), Stream.of(options))
                        .toArray(String[]::new))
                .assertExitCode(0);
    }

    private Invocation runOnCluster(String commandLine) {
        return Invocation.run(Stream.concat(
                                Stream.of(commandLine.split(" ")),
                                Stream.of("--timeout=60s", "--client=" + directory.resolve("client.properties")))
                        .toArray(String[]::new))
                .assertExitCode(0);
    }
}
