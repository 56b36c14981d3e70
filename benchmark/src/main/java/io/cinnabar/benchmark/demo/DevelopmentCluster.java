package io.cinnabar.benchmark.demo;

import io.cinnabar.benchmark.system.BulkRequests;
import io.cinnabar.benchmark.system.CinnabarProvider;
import io.cinnabar.benchmark.system.CinnabarSystem;
import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.system.SystemSettings;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.localcluster.LocalClusterOptions;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** A local cluster with a timetable and no bookings, for a user's own requests. */
public final class DevelopmentCluster implements AutoCloseable {
    private static final Duration RESTART_DELAY = Duration.ofSeconds(5);
    private static final Duration MIN_SUSPENSION = Duration.ofMinutes(10);

    private final CinnabarSystem system;

    private DevelopmentCluster(CinnabarSystem system) {
        this.system = system;
    }

    /** Returns once every replica serves and the timetable is loaded. */
    public static DevelopmentCluster start(
            LocalClusterOptions options, int workerCount, List<DepartureDefinition> timetable) {
        CinnabarSystem system = new CinnabarProvider()
                .open(new SystemSettings(CinnabarProvider.NAME, options, workerCount, null, true));
        try (Session session = system.openSession(0)) {
            new ClusterObserver(system).waitUntilAllServe();
            BulkRequests.submitAll(session, timetable.stream().map(Command.LoadDeparture::new), Result::getValue);
        } catch (RuntimeException e) {
            system.close();
            throw e;
        }
        return new DevelopmentCluster(system);
    }

    public Path getClientPropertiesFile() {
        return system.getClientPropertiesFile();
    }

    public List<ReplicaProcess> getReplicas() {
        return system.getProcesses();
    }

    /** Restarts each replica that ends, so that a user can kill one and watch it rejoin. Runs until interrupted. */
    public void superviseReplicas(Consumer<String> output) throws InterruptedException {
        Instant previousTime = Instant.now();
        while (true) {
            List<ReplicaProcess> ended = getReplicas().stream()
                    .filter(replica -> replica.getUnexpectedExitStatus().isPresent())
                    .toList();
            Thread.sleep(RESTART_DELAY);
            if (Duration.between(previousTime, Instant.now()).compareTo(MIN_SUSPENSION) > 0) {
                confirmTime(output);
            }
            previousTime = Instant.now();
            for (ReplicaProcess replica : ended) {
                replica.start();
                output.accept("Restarted replica %d as pid %d"
                        .formatted(getReplicas().indexOf(replica) + 1, replica.getPid()));
            }
        }
    }

    /** The replicas would otherwise refuse requests after a long suspension of this machine. */
    private void confirmTime(Consumer<String> output) throws InterruptedException {
        try (CinnabarClient client = CinnabarClient.connect(ClientSettings.load(getClientPropertiesFile()))) {
            new ClusterAdministrator(client, RESTART_DELAY).confirmTime(Instant.now());
        } catch (IOException | CompletionException | IllegalStateException e) {
            output.accept("Log time has not followed the clock: " + e.getMessage());
        }
    }

    @Override
    public void close() {
        system.close();
    }
}
