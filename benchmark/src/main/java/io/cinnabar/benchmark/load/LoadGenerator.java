package io.cinnabar.benchmark.load;

import io.cinnabar.benchmark.http.HttpSession;
import io.cinnabar.benchmark.load.LoadThread.Schedule;
import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.workload.Seller;
import io.cinnabar.benchmark.workload.TripSearches;
import io.cinnabar.benchmark.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One thread for each of a workload's sellers and, once reads are enabled, as many for those. Not thread-safe. */
public final class LoadGenerator implements AutoCloseable {
    /** What the Java client accepts by default. */
    private static final int CLIENT_IN_FLIGHT_COUNT = 1 << 17;

    /** What the Java client accepts even from an overloaded cluster. A refused purchase would make the state smaller. */
    private static final int MAX_PRELOAD_IN_FLIGHT_COUNT = 2048;

    private static final int MAX_PRELOAD_IN_FLIGHT_BYTES = 4 << 20;
    private static final int MAX_IN_FLIGHT_DETAILS_BYTES = 128 << 20;

    private final Workload workload;
    private final Timeline timeline;
    private final IntFunction<Session> sessionFactory;
    private final List<CommandSource> commandSources = new ArrayList<>();
    private final List<LoadThread> commandThreads = new CopyOnWriteArrayList<>();
    private final List<LoadThread> readThreads = new CopyOnWriteArrayList<>();

    /** Starts idle threads. {@code sessionFactory} opens the session of the thread with the given index. */
    public LoadGenerator(Workload workload, Timeline timeline, IntFunction<Session> sessionFactory) {
        this.workload = workload;
        this.timeline = timeline;
        this.sessionFactory = sessionFactory;
        AtomicLong latestChangeNanos = new AtomicLong(EpochClock.getNanos());
        for (Seller seller : workload.getSellers()) {
            int index = commandSources.size();
            commandSources.add(new CommandSource(sessionFactory.apply(index), timeline, seller, latestChangeNanos));
            commandThreads.add(new LoadThread("commands-" + index, commandSources.getLast()));
        }
    }

    /** Buys about {@code bookingCount} bookings as fast as the system answers, and returns when it has. */
    public void preload(long bookingCount) {
        int maxInFlightCount = limitInFlightCount(MAX_PRELOAD_IN_FLIGHT_COUNT, MAX_PRELOAD_IN_FLIGHT_BYTES);
        long countPerThread = Math.ceilDiv(bookingCount, commandThreads.size());
        List<CompletableFuture<?>> completions = new ArrayList<>();
        for (int index = 0; index < commandThreads.size(); index++) {
            Schedule burst = Schedule.createBurst(
                    commandSources.get(index)::sendPreloadCommand, countPerThread, maxInFlightCount);
            completions.add(commandThreads.get(index).setSchedule(burst));
        }
        completions.forEach(CompletableFuture::join);
    }

    /** Offers this shard's share of {@code clusterRate} commands a second from now on. */
    public void setCommandRate(double clusterRate) {
        setRate(commandThreads, clusterRate, limitInFlightCount(CLIENT_IN_FLIGHT_COUNT, MAX_IN_FLIGHT_DETAILS_BYTES));
    }

    /** Is {@link #setCommandRate}, but does not fall behind at the client's limit, so the client refuses the excess. */
    public void setOverloadRate(double clusterRate) {
        setRate(
                commandThreads,
                clusterRate,
                limitInFlightCount(RequestSource.MAX_IN_FLIGHT_COUNT, MAX_IN_FLIGHT_DETAILS_BYTES));
    }

    /** Offers this shard's share of {@code clusterRate} reads a second from now on. */
    public void setReadRate(double clusterRate) {
        if (clusterRate > 0) {
            startReadThreads(index ->
                    new AvailabilitySource(sessionFactory.apply(index), timeline, workload, createRandom(index)));
        }
        setRate(readThreads, clusterRate, CLIENT_IN_FLIGHT_COUNT);
    }

    /** Makes the reads searches instead of availability reads. It must precede the first positive read rate. */
    public void useSearchesAsReads(TripSearches searches, Supplier<HttpSession> httpSessionFactory) {
        startReadThreads(index -> new TripSource(httpSessionFactory.get(), timeline, searches, createRandom(index)));
    }

    /** Stops sending, and waits until every request has a result or has failed. */
    public void drain() {
        streamThreads()
                .map(thread -> thread.setSchedule(Schedule.createIdle()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** Throws the exception that ended a load thread, if any. Thread-safe. */
    public void requireNoFailure() {
        streamThreads().forEach(LoadThread::requireNoFailure);
    }

    @Override
    public void close() {
        streamThreads().forEach(LoadThread::close);
        commandThreads.clear();
        readThreads.clear();
    }

    private void startReadThreads(IntFunction<ReadSource<?, ?>> sourceFactory) {
        for (int index = readThreads.size(); index < commandThreads.size(); index++) {
            readThreads.add(new LoadThread("reads-" + index, sourceFactory.apply(index)));
        }
    }

    private SplittableRandom createRandom(int threadIndex) {
        return new SplittableRandom(workload.getSettings().seed() + threadIndex);
    }

    private void setRate(List<LoadThread> threads, double clusterRate, int maxInFlightCount) {
        long nowNanos = EpochClock.getNanos();
        double spacingNanos = EpochClock.NANOS_PER_SECOND / (clusterRate * workload.getLoadShare());
        for (int index = 0; index < threads.size(); index++) {
            LoadThread thread = threads.get(index);
            thread.setSchedule(
                    clusterRate == 0
                            ? Schedule.createIdle()
                            : Schedule.createPaced(
                                    thread.getSource()::sendRequest,
                                    nowNanos + (long) (index * spacingNanos),
                                    threads.size() * spacingNanos,
                                    maxInFlightCount));
        }
    }

    private int limitInFlightCount(int maxCount, int maxDetailsBytes) {
        return Math.min(
                maxCount, maxDetailsBytes / Math.max(1, workload.getSettings().getMeanDetailsLength()));
    }

    private Stream<LoadThread> streamThreads() {
        return Stream.concat(commandThreads.stream(), readThreads.stream());
    }
}
