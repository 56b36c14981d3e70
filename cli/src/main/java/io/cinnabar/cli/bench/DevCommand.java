package io.cinnabar.cli.bench;

import io.cinnabar.benchmark.demo.Demo;
import io.cinnabar.benchmark.demo.DemoSize;
import io.cinnabar.benchmark.demo.DevelopmentCluster;
import io.cinnabar.cli.support.DevelopmentClusterLink;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.localcluster.LocalClusterOptions;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.load.TimeZoneLoader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code cinnabar dev}. */
@Command(name = "dev", description = "Runs a local cluster with a timetable, for your own requests, until Ctrl-C.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class DevCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--replicas", description = "Replica processes: 1, 3, 5 or 7.")
    int replicaCount = 5;

    @Option(names = "--port", description = "The first of three ports for each replica; 0 chooses free ones.")
    int basePort = 7100;

    @Option(
            names = "--directory",
            description = "A new directory for the replicas, kept afterwards. Default: temporary.")
    @Nullable
    Path directory;

    @Option(names = "--tls", description = "Use TLS and tokens.")
    boolean isTlsEnabled;

    @Option(names = "--empty", description = "Load no timetable.")
    boolean isEmpty;

    @Mixin
    TimetableOptions timetableOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        DemoSize size = DemoSize.chooseForThisMachine();
        Optional<Timetable> feed =
                timetableOptions.readTimetable(spec.commandLine().getErr());
        List<DepartureDefinition> timetable =
                feed.map(Timetable::listDepartures).orElseGet(() -> isEmpty ? List.of() : Demo.generateTimetable(size));
        LocalClusterOptions options = LocalClusterOptions.ofReplicaCount(replicaCount)
                .withBasePort(basePort)
                .withDirectory(directory)
                .withTls(isTlsEnabled);
        out.printf("Starting %d replica processes%n", replicaCount);
        try (DevelopmentCluster cluster = DevelopmentCluster.start(options, size.workerCount(), timetable)) {
            if (feed.isPresent()) {
                try (CinnabarClient client =
                        CinnabarClient.connect(ClientSettings.load(cluster.getClientPropertiesFile()))) {
                    TimeZoneLoader.storeTimeZones(OperationSubmitter.forClient(client, Duration.ZERO), feed.get());
                }
            }
            DevelopmentClusterLink.create(cluster.getClientPropertiesFile());
            printCluster(out, cluster, timetable);
            cluster.superviseReplicas(out::println);
        }
        return ExitCode.OK;
    }

    private static void printCluster(PrintWriter out, DevelopmentCluster cluster, List<DepartureDefinition> timetable) {
        for (int index = 0; index < cluster.getReplicas().size(); index++) {
            ReplicaProcess replica = cluster.getReplicas().get(index);
            out.printf("Replica %d: pid %d, log %s%n", index + 1, replica.getPid(), replica.getLogFile());
        }
        if (!timetable.isEmpty()) {
            Optional<DepartureDefinition> future = FutureDepartures.findFirst(timetable, LocalDate.now(ZoneOffset.UTC));
            DepartureDefinition example = future.orElseGet(timetable::getLast);
            out.printf(
                    "Loaded %d departures, such as %s from %s to %s%n",
                    timetable.size(),
                    example.id(),
                    example.stops().getFirst().code(),
                    example.stops().getLast().code());
            if (future.isPresent()) {
                out.printf("Try, in another terminal: cinnabar buy %s --details 'Ada Lovelace'%n", example.id());
            } else {
                out.println(
                        "A train that has left is not on sale; `cinnabar departures` shows which are. --from selects later dates.");
            }
        }
        out.printf("Client settings: %s%n", cluster.getClientPropertiesFile());
        out.println("Ready. A replica that you kill restarts within 10 s. Ctrl-C stops the cluster.");
    }
}
