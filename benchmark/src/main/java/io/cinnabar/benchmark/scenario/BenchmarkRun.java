package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.load.LoadGenerator;
import io.cinnabar.benchmark.load.PreloadEstimator;
import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Series;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.system.BulkRequests;
import io.cinnabar.benchmark.system.ClusterObserver;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.system.SystemUnderTests;
import io.cinnabar.benchmark.workload.LedgerSnapshot;
import io.cinnabar.benchmark.workload.Workload;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Result;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** A cluster with a load generator: what a {@link Scenario} acts on. Confined to the scenario's thread. */
public final class BenchmarkRun implements AutoCloseable {
    /** How long after the end of an interval every load thread has published it. */
    private static final Duration PUBLICATION_DELAY = Duration.ofMillis(150);

    private static final int RAMP_STEP_COUNT = 15;

    private final BenchmarkSettings settings;
    private final SystemUnderTests system;
    private final Consumer<String> progress;
    private final ClusterObserver observer;
    private final Workload workload;
    private final Timeline timeline = new Timeline();
    private final Series series = new Series(timeline);
    private final List<RedirectableSession> sessions = new ArrayList<>();
    private final LoadSessionFactory sessionFactory;
    private final LoadGenerator generator;
    private double commandRate;
    private long loadStartNanos;
    private long preloadedBookingCount;

    /** Starts an idle generator. {@code progress} receives a line about each step. */
    public BenchmarkRun(
            BenchmarkSettings settings,
            SystemUnderTests system,
            boolean hasSessionPerReplica,
            Consumer<String> progress) {
        this.settings = settings;
        this.system = system;
        this.progress = progress;
        boolean isPinned = hasSessionPerReplica && system.canFollowersAnswer();
        int threadCount = isPinned ? system.getReplicaCount() : settings.threadCount();
        workload = new Workload(settings.timetable(), settings.workload(), threadCount);
        new ClusterObserver(system).waitUntilAllServe();
        sessionFactory = new LoadSessionFactory(settings, system, threadCount);
        generator = new LoadGenerator(workload, timeline, index -> {
            sessions.add(new RedirectableSession(
                    isPinned ? sessionFactory.openReplicaSession(index + 1) : sessionFactory.openSession()));
            return sessions.getLast();
        });
        observer = new ClusterObserver(system, generator::requireNoFailure);
    }

    /** Loads the departures, and buys bookings until the state has the requested size. */
    public void preload() {
        long startNanos = EpochClock.getNanos();
        loadDepartures(workload);
        long bookingCount = PreloadEstimator.estimateBookingCount(workload, settings.stateBytes());
        log(
                "Loaded %,d departures; preloading %,d bookings",
                workload.getDepartures().size(), bookingCount);
        generator.preload(bookingCount);
        preloadedBookingCount = new LedgerSnapshot(workload).countBookings();
        observer.requireNoCrash();
        log("Preloaded in %.1f s", EpochClock.toSeconds(EpochClock.getNanos() - startNanos));
    }

    /** Starts the standard load, at the common start time if there is one, and returns after the warm-up. */
    public void startLoad() {
        Instant startTime = settings.startTime();
        loadStartNanos = EpochClock.getNanos();
        if (startTime != null) {
            long requestedNanos = Duration.between(Instant.EPOCH, startTime).toNanos();
            if (requestedNanos < loadStartNanos) {
                throw new IllegalStateException("the preload ended after startTime=" + startTime);
            }
            loadStartNanos = requestedNanos;
            EpochClock.sleepUntil(loadStartNanos);
        }
        log("Offering %,.0f commands/s", settings.commandRate());
        if (settings.clientInterface() == ClientInterface.HTTP) {
            rampUpRate();
        }
        setRate(settings.commandRate());
        EpochClock.sleepUntil(getWarmUpEndNanos());
    }

    /** The preload does not use HTTP, so that path starts uncompiled, without connections and without cached definitions. */
    private void rampUpRate() {
        long stepNanos = settings.warmUp().toNanos() * 3 / 4 / RAMP_STEP_COUNT;
        for (int step = 1; step <= RAMP_STEP_COUNT; step++) {
            setRate(settings.commandRate() * Math.pow((double) step / RAMP_STEP_COUNT, 2));
            EpochClock.sleepUntil(loadStartNanos + step * stepNanos);
        }
    }

    public BenchmarkSettings getSettings() {
        return settings;
    }

    public SystemUnderTests getSystem() {
        return system;
    }

    public ClusterObserver getObserver() {
        return observer;
    }

    public Timeline getTimeline() {
        return timeline;
    }

    Workload getWorkload() {
        return workload;
    }

    Series getSeries() {
        return series;
    }

    LoadSessionFactory getSessionFactory() {
        return sessionFactory;
    }

    LoadGenerator getGenerator() {
        return generator;
    }

    long getPreloadedBookingCount() {
        return preloadedBookingCount;
    }

    long getLoadStartNanos() {
        return loadStartNanos;
    }

    /** Returns a time that is the same for all shards. */
    long getWarmUpEndNanos() {
        return loadStartNanos + settings.warmUp().toNanos();
    }

    ReplicaProcess getProcess(int replicaId) {
        if (system.getProcesses().isEmpty()) {
            throw new IllegalArgumentException("this scenario stops replicas, so it needs a cluster of its own");
        }
        return system.getProcesses().get(replicaId - 1);
    }

    /** Returns the largest resident set among the replicas, or 0 if it is unknown. */
    long getResidentBytes() {
        LongStream byteCounts = system.getProcesses().isEmpty()
                ? observer.fetchStatuses().stream()
                        .mapToLong(status -> status.health().residentBytes())
                : system.getProcesses().stream().mapToLong(ReplicaProcess::getResidentBytes);
        return byteCounts.max().orElse(0);
    }

    /** Offers {@code commandsPerSecond}, and the reads that go with them. */
    void setRate(double commandsPerSecond) {
        setRates(commandsPerSecond, settings.getReadRate(commandsPerSecond));
    }

    void setRates(double commandsPerSecond, double readsPerSecond) {
        commandRate = commandsPerSecond;
        generator.setCommandRate(commandsPerSecond);
        generator.setReadRate(readsPerSecond);
    }

    /** From now on each generator thread sends to only one of {@code replicaIds}, which they take in turn. */
    void redirectLoad(List<Integer> replicaIds) {
        for (int index = 0; index < sessions.size(); index++) {
            sessions.get(index)
                    .redirect(sessionFactory.openRestrictedSession(replicaIds.get(index % replicaIds.size())));
        }
    }

    /** Waits until the period is over and in the timeline, and returns it with this shard's current rate. */
    Window waitForWindow(long startNanos, long endNanos) {
        Window window = new Window(startNanos, endNanos, commandRate * workload.getLoadShare());
        long publishedNanos = window.endNanos() + PUBLICATION_DELAY.toNanos();
        observer.waitUntil(
                "the measured period ends",
                Duration.ofNanos(window.endNanos() - window.startNanos()).plusMinutes(1),
                () -> EpochClock.getNanos() >= publishedNanos);
        return window;
    }

    /** Returns the end of a new second with sales. A gap is recorded when it ends, so every earlier one is by then. */
    long waitForSales() {
        return observer.waitForValue("commands succeed again", ClusterObserver.RECOVERY_TIMEOUT, () -> {
            long nowNanos = EpochClock.getNanos();
            Window window = waitForWindow(nowNanos, nowNanos + EpochClock.NANOS_PER_SECOND);
            return Optional.of(window.endNanos()).filter(this::hasSalesBefore);
        });
    }

    /** Returns whether a command changed state in the second before {@code endNanos}. */
    boolean hasSalesBefore(long endNanos) {
        return timeline.getThroughput(new Window(endNanos - EpochClock.NANOS_PER_SECOND, endNanos, 0)) > 0;
    }

    /** Retires closed departures, and confirms the deletion of the bookings that an earlier run left on them. */
    private static void retireDepartures(Session session, List<DepartureId> departures) {
        List<Command.RetireDeparture> confirmations = new ArrayList<>();
        Iterator<DepartureId> answeredDepartures = departures.iterator();
        BulkRequests.submitAll(session, departures.stream().map(Command.RetireDeparture::new), result -> {
            DepartureId departure = answeredDepartures.next();
            if (!result.isAccepted() && result.getRejection().bookingCount() > 0) {
                confirmations.add(new Command.RetireDeparture(
                        departure, result.getRejection().bookingCount()));
            }
        });
        BulkRequests.submitAll(session, confirmations.stream(), Result::getValue);
    }

    /** Loads the workload's departures. On a cluster that was already running, retires those of an earlier run. */
    void loadDepartures(Workload target) {
        try (Session session = system.openSession(0)) {
            if (system.getProcesses().isEmpty()) {
                BulkRequests.submitAll(
                        session,
                        target.getDepartures().stream()
                                .map(definition -> new Command.SetSalesOpen(definition.id(), false)),
                        _ -> {});
                retireDepartures(
                        session,
                        target.getDepartures().stream()
                                .map(DepartureDefinition::id)
                                .toList());
            }
            BulkRequests.submitAll(
                    session, target.getDepartures().stream().map(Command.LoadDeparture::new), Result::getValue);
        }
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
    void log(String format, Object... arguments) {
        progress.accept(String.format(Locale.ROOT, format, arguments));
    }

    @Override
    public void close() {
        generator.close();
    }
}
