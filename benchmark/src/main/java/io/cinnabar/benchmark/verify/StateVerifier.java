package io.cinnabar.benchmark.verify;

import io.cinnabar.benchmark.system.BulkRequests;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.benchmark.workload.BookingSample;
import io.cinnabar.benchmark.workload.ManifestAudit;
import io.cinnabar.benchmark.workload.Workload;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.ManifestPage;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Result;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads every manifest and a sample of details, and adds what contradicts the acknowledged commands to the workload's
 * violations. The sellers must have stopped, and their holds must have expired.
 */
public final class StateVerifier {
    private static final int MAX_SAMPLE_COUNT = 20_000;
    private static final int MAX_SAMPLE_BYTES = 64 << 20;

    /** The number of manifests that one thread has in flight. */
    private static final int WINDOW = 32;

    private final Workload workload;
    private final Supplier<Session> sessionFactory;

    public StateVerifier(Workload workload, Supplier<Session> sessionFactory) {
        this.workload = workload;
        this.sessionFactory = sessionFactory;
    }

    /** Returns the number of acknowledged bookings that it looked for. */
    public long verifyState() {
        ManifestAudit audit = new ManifestAudit(workload);
        int threadCount = workload.getSellers().size();
        IntStream.range(0, threadCount)
                .mapToObj(threadIndex -> CompletableFuture.runAsync(
                        () -> auditManifests(audit, threadIndex, threadCount),
                        task -> Thread.ofPlatform().name("verifier").daemon().start(task)))
                .toList()
                .forEach(CompletableFuture::join);
        readBackDetails();
        return audit.checkCompleteness();
    }

    private void auditManifests(ManifestAudit audit, int threadIndex, int threadCount) {
        int departureCount = workload.getDepartures().size();
        try (Session session = sessionFactory.get()) {
            for (int first = threadIndex * WINDOW; first < departureCount; first += threadCount * WINDOW) {
                List<CompletableFuture<Result<ManifestPage>>> firstPages = IntStream.range(
                                first, Math.min(first + WINDOW, departureCount))
                        .mapToObj(departure -> requestPage(session, departure, null))
                        .toList();
                for (int index = 0; index < firstPages.size(); index++) {
                    int departure = first + index;
                    audit.checkManifest(
                            departure,
                            readManifest(
                                    session, departure, firstPages.get(index).join()));
                }
            }
        }
    }

    private List<Booking> readManifest(Session session, int departure, Result<ManifestPage> firstPage) {
        List<Booking> bookings = new ArrayList<>();
        Result<ManifestPage> page = firstPage;
        while (page.isAccepted()) {
            bookings.addAll(page.getValue().bookings());
            BookingId cursor = page.getValue().nextCursor();
            if (cursor == null) {
                return bookings;
            }
            page = requestPage(session, departure, cursor).join();
        }
        workload.getViolations()
                .add("the manifest of departure=%s was rejected with cause=%s"
                        .formatted(getId(departure), page.getRejection().cause()));
        return bookings;
    }

    private CompletableFuture<Result<ManifestPage>> requestPage(
            Session session, int departure, @Nullable BookingId cursor) {
        return session.submit(
                new Query.GetManifest(getId(departure), cursor, Limits.MAX_MANIFEST_PAGE_BOOKINGS, false));
    }

    private DepartureId getId(int departure) {
        return workload.getDepartures().get(departure).id();
    }

    private void readBackDetails() {
        SplittableRandom random = new SplittableRandom(workload.getSettings().seed());
        int detailsLength = Math.max(1, workload.getSettings().getMeanDetailsLength());
        List<BookingSample> samples = Stream.generate(() -> BookingSample.drawRandom(workload, random))
                .limit(Math.min(MAX_SAMPLE_COUNT, MAX_SAMPLE_BYTES / detailsLength))
                .flatMap(Optional::stream)
                .toList();
        Iterator<BookingSample> expected = samples.iterator();
        try (Session session = sessionFactory.get()) {
            BulkRequests.submitAll(
                    session,
                    samples.stream().map(BookingSample::createQuery),
                    result -> expected.next().checkResult(result, false));
        }
    }
}
