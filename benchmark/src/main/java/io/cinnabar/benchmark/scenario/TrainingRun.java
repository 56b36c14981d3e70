package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.rejoin.RejoinMeter;
import io.cinnabar.benchmark.system.CinnabarProvider;
import io.cinnabar.benchmark.system.SystemSettings;
import io.cinnabar.benchmark.system.SystemUnderTests;
import io.cinnabar.benchmark.workload.GeneratedTimetable;
import io.cinnabar.benchmark.workload.WorkloadSettings;
import io.cinnabar.localcluster.LocalCluster;
import io.cinnabar.localcluster.LocalClusterOptions;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.server.Server;
import io.cinnabar.server.config.ClusterFormatter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a small cluster inside this JVM through every kind of rejoin, so that the JVM can record an AOT cache of the
 * classes and method profiles that a restarted replica needs, or compile that code for a standby. See journal/rejoin-startup.md.
 */
public final class TrainingRun implements AutoCloseable {
    private static final int REPLICA_COUNT = 3;
    private static final long STATE_BYTES = 60_000_000;
    private static final int TRAIN_COUNT = 2000;

    /** The run with TLS only has to add the classes of the handshake and of encryption. */
    private static final int TLS_SIZE_DIVISOR = 10;

    private static final double COMMANDS_PER_SECOND_PER_CORE = 2500;
    private static final double MIN_COMMANDS_PER_SECOND = 100;
    private static final Duration BACKOFF_INTERVAL = Duration.ofSeconds(3);
    private static final double READ_SHARE = 0.1;
    private static final Duration OUTAGE = Duration.ofMillis(200);

    private final ReplicaStarter starter;
    private final LocalCluster cluster;
    private final Map<Integer, Server> serversById = new HashMap<>();

    /** Starts a replica in this JVM by the code that its own process would run. */
    @FunctionalInterface
    public interface ReplicaStarter {
        Server startReplica(Path replicaDirectory, RouteChoice route) throws IOException;
    }

    private TrainingRun(ReplicaStarter starter, @Nullable Path directory, boolean isTlsEnabled) {
        this.starter = starter;
        cluster = LocalCluster.format(LocalClusterOptions.ofReplicaCount(REPLICA_COUNT)
                .withDirectory(directory)
                .withTls(isTlsEnabled));
    }

    public static void run(ReplicaStarter starter) throws IOException {
        try (TrainingRun training = new TrainingRun(starter, null, true)) {
            training.runRejoins(TLS_SIZE_DIVISOR);
        }
        try (TrainingRun training = new TrainingRun(starter, null, false)) {
            training.runRejoins(1);
        }
    }

    /** Trains for one kind of connection, in the empty {@code directory}, which the caller deletes. */
    public static void runInDirectory(Path directory, boolean isTlsEnabled, ReplicaStarter starter) throws IOException {
        try (TrainingRun training = new TrainingRun(starter, directory, isTlsEnabled)) {
            training.runRejoins(1);
        }
    }

    @Override
    public void close() {
        serversById.values().forEach(Server::close);
        cluster.close();
    }

    private void runRejoins(int sizeDivisor) throws IOException {
        for (int replicaId = 1; replicaId <= REPLICA_COUNT; replicaId++) {
            startReplica(replicaId, RouteChoice.AUTO);
        }
        BenchmarkSettings settings = createSettings(sizeDivisor);
        try (SystemUnderTests system = new CinnabarProvider().open(settings.system());
                BenchmarkRun run = new BenchmarkRun(settings, system, false, _ -> {})) {
            run.preload();
            run.getObserver().sendToLeader(AdminRequest.CHECKPOINT);
            run.startLoad();
            int followerId = run.getObserver().fetchLeaderStatus().replicaId() % REPLICA_COUNT + 1;
            try (RejoinMeter meter =
                    new RejoinMeter(system, run.getWorkload(), run.getSeries(), followerId, Duration.ZERO)) {
                meter.startProbing();
                restartReplica(run, followerId, RouteChoice.AUTO, true);
                if (sizeDivisor == 1) {
                    restartReplica(run, followerId, RouteChoice.TRANSFER, false);

                    restartReplica(run, followerId, RouteChoice.REPLAY, false);
                }
            }
        }
    }

    private void restartReplica(BenchmarkRun run, int replicaId, RouteChoice route, boolean isDiskErased)
            throws IOException {
        Objects.requireNonNull(serversById.remove(replicaId)).close();
        if (isDiskErased) {
            cluster.getReplica(replicaId).eraseData();
        }
        EpochClock.sleep(OUTAGE);
        startReplica(replicaId, route);
        run.getObserver()
                .waitUntilAllServe(
                        createLoadBackoff(run.getSettings().commandRate(), EpochClock::getNanos, run::setRate));
        EpochClock.sleep(OUTAGE);
    }

    /** On a busy machine the load can exceed what a replica executes, and the rejoin would not end. */
    static Runnable createLoadBackoff(double initialRate, LongSupplier nanoClock, DoubleConsumer rateListener) {
        long startNanos = nanoClock.getAsLong();
        return () -> {
            long halvingCount = (nanoClock.getAsLong() - startNanos) / BACKOFF_INTERVAL.toNanos();
            if (halvingCount > 0) {
                rateListener.accept(
                        Math.max(MIN_COMMANDS_PER_SECOND, initialRate / Math.pow(2, (double) halvingCount)));
            }
        };
    }

    private void startReplica(int replicaId, RouteChoice route) throws IOException {
        Path directory = ClusterFormatter.resolveReplicaDirectory(cluster.getDirectory(), replicaId);
        serversById.put(replicaId, starter.startReplica(directory, route));
    }

    private BenchmarkSettings createSettings(int sizeDivisor) {
        WorkloadSettings workload = WorkloadSettings.createStandard(1);
        return new BenchmarkSettings(
                new SystemSettings(
                        CinnabarProvider.NAME,
                        LocalClusterOptions.ofReplicaCount(REPLICA_COUNT),
                        1,
                        cluster.getClientPropertiesFile(),
                        true),
                ClientInterface.JAVA,
                workload,
                GeneratedTimetable.generate("TRAINING", TRAIN_COUNT / sizeDivisor, workload),
                STATE_BYTES / sizeDivisor,
                COMMANDS_PER_SECOND_PER_CORE * Runtime.getRuntime().availableProcessors() / sizeDivisor,
                READ_SHARE,
                Math.min(2, BenchmarkSettings.chooseThreadCount(false, 0)),
                0,
                OUTAGE,
                null,
                null,
                null);
    }
}
