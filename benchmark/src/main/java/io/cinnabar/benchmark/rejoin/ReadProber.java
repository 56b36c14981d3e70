package io.cinnabar.benchmark.rejoin;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.workload.BookingSample;
import io.cinnabar.benchmark.workload.Workload;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.Query;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Sends one replica three linearizable reads in each period, on its own thread: of a uniformly random departure, of a
 * uniformly random booking, and of a booking that was acknowledged 100 ms ago. A wrong answer is a violation.
 */
final class ReadProber implements AutoCloseable {
    private static final int BOOKING_READS_PER_PERIOD = 2;
    private static final int MAX_DETAILS_BYTES_PER_MILLI = 32 * 1024;

    private final Workload workload;
    private final Session session;
    private final SplittableRandom random;
    private final long periodNanos;
    private final ArrayDeque<Optional<BookingSample>> recentBookings = new ArrayDeque<>();
    private final List<CompletableFuture<Probe>> probes = new ArrayList<>(); // Guarded by this.
    private final CompletableFuture<Void> termination;
    private volatile boolean isClosed;

    /** Starts probing, and takes ownership of {@code session}. */
    ReadProber(Workload workload, Session session) {
        this.workload = workload;
        this.session = session;
        this.random = new SplittableRandom(workload.getSettings().seed());
        this.periodNanos = computePeriodNanos(workload.getSettings().getMeanDetailsLength());
        termination = CompletableFuture.runAsync(
                this::run, task -> Thread.ofPlatform().name("prober").daemon().start(task));
    }

    /** Returns 1 ms, or more if the details that the probes read would otherwise saturate the connection. */
    static long computePeriodNanos(int meanDetailsLength) {
        int millis = Math.ceilDiv(BOOKING_READS_PER_PERIOD * meanDetailsLength, MAX_DETAILS_BYTES_PER_MILLI);
        return Math.max(1, millis) * EpochClock.NANOS_PER_MILLI;
    }

    /** Returns the probes in the order of sending, up to the first one that is still in flight. */
    List<Probe> getCompletedProbes() {
        List<CompletableFuture<Probe>> copy;
        synchronized (this) {
            copy = List.copyOf(probes);
        }
        return copy.stream()
                .takeWhile(CompletableFuture::isDone)
                .map(CompletableFuture::join)
                .toList();
    }

    @Override
    public void close() {
        isClosed = true;
        termination.join();
        session.close();
    }

    private void run() {
        for (long intendedNanos = EpochClock.getNanos(); !isClosed; intendedNanos += periodNanos) {
            EpochClock.sleepUntil(intendedNanos);
            sendProbes(intendedNanos);
        }
    }

    private void sendProbes(long intendedNanos) {
        Query.GetAvailability query = workload.drawUniformAvailabilityQuery(random);
        send(query, intendedNanos, false, result -> workload.checkAvailability(query, result));
        BookingSample.drawRandom(workload, random).ifPresent(sample -> readBooking(sample, intendedNanos, false));
        recentBookings.add(BookingSample.drawLatest(workload, random));
        if (recentBookings.size() > RejoinCriteria.MAX_LAG_NANOS / periodNanos) {
            recentBookings.remove().ifPresent(sample -> readBooking(sample, intendedNanos, true));
        }
    }

    private void readBooking(BookingSample sample, long intendedNanos, boolean isRecent) {
        boolean wasCancelled = sample.isCancelled();
        send(sample.createQuery(), intendedNanos, isRecent, result -> sample.checkResult(result, wasCancelled));
    }

    private <R> void send(Operation<R> query, long intendedNanos, boolean isRecent, Consumer<R> check) {
        CompletableFuture<Probe> probe = session.submit(query).handle((result, failure) -> {
            long latencyNanos = EpochClock.getNanos() - intendedNanos;
            if (failure == null) {
                check.accept(result);
            }
            return new Probe(intendedNanos, latencyNanos, isRecent, failure == null);
        });
        synchronized (this) {
            probes.add(probe);
        }
    }
}
