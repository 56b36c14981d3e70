package io.cinnabar.server.named;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.NamedLineRequest;
import io.cinnabar.client.named.NamedRange;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cache of definitions holds as many departures as fit in its bytes. */
class DefinitionCacheTests extends NamedInventoryTestBase {
    private static final int DEPARTURE_COUNT = 100;

    /** Holds about 20 compositions of 256 seats. */
    private final NamedInventory inventory = new NamedInventory(this, 300_000);

    @Test
    void aSharedCompositionCountsOnce() {
        assertThat(countMisses(index -> createCoach("A", "first", 256))).isZero();
    }

    @Test
    void distinctCompositionsAreEvicted() {
        assertThat(countMisses(index -> createCoach("A" + index, "first", 256))).isBetween(80, DEPARTURE_COUNT);
    }

    @Test
    void cacheHitsOfWaitingRequestsCountAsHeldAfterTheirEviction() {
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        NamedInventory stalled = new NamedInventory(
                new OperationSubmitter() {
                    @Override
                    public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
                        CompletableFuture<R> result = DefinitionCacheTests.this.submit(operation, requestId);
                        return operation instanceof Query.GetSeatMap ? resumption.thenCompose(_ -> result) : result;
                    }
                },
                2_000_000);
        List<NamedRange> ranges =
                IntStream.range(0, 50).mapToObj(this::loadLargeDeparture).toList();
        List<CompletableFuture<?>> waitingRequests = new ArrayList<>();

        // Each definition takes half a megabyte. The first request caches it, and the second waits with it.
        assertThatThrownBy(() -> ranges.forEach(range -> {
                    stalled.getAvailability(List.of(range)).join();
                    waitingRequests.add(stalled.getSeatMap(range));
                }))
                .hasCauseInstanceOf(RejectedExecutionException.class);
        assertThat(waitingRequests).hasSizeBetween(30, 40);
        load("small");
        buy(stalled, UUID.randomUUID(), new NamedLineRequest("small", DATE, null, null, null, "first", 1))
                .requireValue();

        resumption.complete(null);
        waitingRequests.forEach(CompletableFuture::join);
        ranges.forEach(range -> stalled.getSeatMap(range).join().requireValue());
    }

    @Test
    void largeDefinitionsDoNotEvictASmallOneAndOnlyMissesAreScheduled() {
        List<Integer> scheduledCounts = new ArrayList<>();
        NamedInventory scheduled = new NamedInventory(this, 2_000_000, (definitionCount, reads) -> {
            scheduledCounts.add(definitionCount);
            return reads.get();
        });
        load("small");
        NamedRange small = new NamedRange("small", DATE, null, null);
        scheduled.getSeatMap(small).join().requireValue();

        for (int index = 0; index < 10; index++) {
            List<NamedRange> ranges = List.of(small, loadLargeDeparture(2 * index), loadLargeDeparture(2 * index + 1));
            scheduled.getAvailability(ranges).join().requireValue();
        }
        scheduled.getSeatMap(small).join().requireValue();

        assertThat(scheduledCounts).containsExactly(1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2);
    }

    @Test
    void aCommandWhoseDefinitionReadIsRefusedIsNotSubmitted() {
        List<Operation<?>> submittedOperations = new ArrayList<>();
        NamedInventory overloaded = new NamedInventory(
                new OperationSubmitter() {
                    @Override
                    public <R> CompletableFuture<R> submit(Operation<R> operation, UUID requestId) {
                        submittedOperations.add(operation);
                        return DefinitionCacheTests.this.submit(operation, requestId);
                    }
                },
                2_000_000,
                (_, _) -> CompletableFuture.failedFuture(new RejectedExecutionException()));
        load("small");

        assertThatThrownBy(() -> buy(
                        overloaded,
                        UUID.randomUUID(),
                        new NamedLineRequest("small", DATE, null, null, null, "first", 1)))
                .hasCauseInstanceOf(RejectedExecutionException.class);
        assertThat(submittedOperations).isEmpty();
    }

    private NamedRange loadLargeDeparture(int index) {
        load(
                "T" + index,
                "Bern",
                IntStream.range(0, 32)
                        .mapToObj(coach -> createCoach(index + "-" + coach, "first", 256 - coach % 2))
                        .toList());
        return new NamedRange("T" + index, DATE, null, null);
    }

    /** Reads each departure twice, and returns how many definitions the second pass had to read. */
    private int countMisses(IntFunction<Coach> coachFactory) {
        for (int index = 0; index < DEPARTURE_COUNT; index++) {
            load("T" + index, "Bern", List.of(coachFactory.apply(index)));
        }
        for (int pass = 0; pass < 2; pass++) {
            definitionReadCount = 0;
            for (int index = 0; index < DEPARTURE_COUNT; index++) {
                NamedRange range = new NamedRange("T" + index, DATE, null, null);
                assertThat(inventory
                                .getSeatMap(range)
                                .join()
                                .requireValue()
                                .coaches()
                                .getFirst()
                                .coach())
                        .isEqualTo(coachFactory.apply(index).label());
            }
        }
        return definitionReadCount;
    }
}
