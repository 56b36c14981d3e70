package io.cinnabar.verification.faults.workload;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.history.Promise;
import java.time.Duration;
import java.time.LocalDate;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One client, whose completions run on the thread that owns the session. */
final class Session implements AutoCloseable {
    /** Shorter than most faults, so that calls do fail. */
    static final Duration REQUEST_TIMEOUT = Duration.ofMillis(1500);

    private static final Set<CinnabarException.Reason> REASONS_OF_FAULTS = EnumSet.of(
            CinnabarException.Reason.TIMEOUT,
            CinnabarException.Reason.UNAVAILABLE,
            CinnabarException.Reason.DEADLINE_EXCEEDED);

    final CinnabarClient client;
    final Findings findings;
    final SplittableRandom random;
    final Supplier<List<Integer>> replicaIds;

    /** The member ids of the readers at the start of the session. */
    final List<Integer> readerIds;

    private final String trainPrefix = UUID.randomUUID().toString().substring(0, 13);
    /** Bounded by the callers' limits on requests in flight. */
    private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();

    private final AtomicLong acknowledgedInvocationNanos = new AtomicLong(System.nanoTime());
    private volatile boolean isClosed;
    private int inFlightCount;
    private int departureCount;

    Session(ClientSettings settings, Supplier<List<Integer>> replicaIds, SplittableRandom random, Findings findings) {
        this.client = CinnabarClient.connect(
                settings.toBuilder().requestTimeout(REQUEST_TIMEOUT).build());
        this.replicaIds = replicaIds;
        this.readerIds = Polling.waitForResult("a replica lists the readers", client::getReaders).readers().stream()
                .map(ReaderList.Reader::id)
                .toList();
        this.random = random;
        this.findings = findings;
    }

    /** Returns an id that no other session or run uses. */
    DepartureId createDepartureId() {
        return new DepartureId("verify-" + trainPrefix + "-" + departureCount++, LocalDate.of(2100, 1, 1));
    }

    /** Returns a voter's or a reader's id. */
    int drawMemberId(SplittableRandom source) {
        List<Integer> voterIds = replicaIds.get();
        int index = source.nextInt(voterIds.size() + readerIds.size());
        return index < voterIds.size() ? voterIds.get(index) : readerIds.get(index - voterIds.size());
    }

    /** Loads a new departure. Coach {@code i} has class {@code i}. */
    DepartureId loadDeparture(int legCount, int coachCount, int seatCount) {
        DepartureId id = createDepartureId();
        Command.LoadDeparture load = new Command.LoadDeparture(new DepartureDefinition(
                id,
                IntStream.rangeClosed(0, legCount)
                        .mapToObj(index -> new Stop("S" + index, ""))
                        .toList(),
                IntStream.range(0, coachCount)
                        .mapToObj(index -> Coach.createNumbered("C" + index, "class" + index, seatCount))
                        .toList()));
        Polling.waitForResult("departure " + id + " is loaded", () -> client.submit(load))
                .getValue();
        return id;
    }

    <R> void handleOutcome(CompletableFuture<R> future, Consumer<R> onResult, Consumer<CinnabarException> onFailure) {
        inFlightCount++;
        future.whenComplete((result, failure) -> completions.add(() -> {
            inFlightCount--;
            if (isClosed) {
                return;
            }
            if (failure instanceof CinnabarException exception) {
                if (!REASONS_OF_FAULTS.contains(exception.getReason())) {
                    findings.reportViolation(Promise.VALID_REQUEST_IS_ACCEPTED, exception.toString());
                }
                onFailure.accept(exception);
            } else {
                onResult.accept(result);
            }
        }));
    }

    /** Runs the completions that have arrived, after waiting up to a millisecond for the first. */
    void runCompletions() throws InterruptedException {
        Runnable completion = completions.poll(1, TimeUnit.MILLISECONDS);
        for (int remainingCount = completions.size(); completion != null; remainingCount--) {
            completion.run();
            completion = remainingCount > 0 ? completions.poll() : null;
        }
    }

    /** Thread-safe. */
    boolean isClosed() {
        return isClosed;
    }

    boolean isIdle() {
        return inFlightCount == 0;
    }

    void recordAcknowledgement(long invocationNanos) {
        acknowledgedInvocationNanos.accumulateAndGet(invocationNanos, (left, right) -> left - right > 0 ? left : right);
    }

    /** Returns whether a command that was first sent after {@code startNanos} has a result. Thread-safe. */
    boolean hasAcknowledgementSince(long startNanos) {
        return acknowledgedInvocationNanos.get() - startNanos > 0;
    }

    byte[] createDetails(int maxLength) {
        byte[] details = new byte[random.nextInt(Long.BYTES, maxLength)];
        random.nextBytes(details);
        return details;
    }

    /** Chooses the first elements far more often than the last. */
    <T> T chooseSkewed(List<T> candidates) {
        return candidates.get((int) (Math.pow(random.nextDouble(), 3) * candidates.size()));
    }

    @Override
    public void close() {
        isClosed = true;
        client.close();
    }
}
