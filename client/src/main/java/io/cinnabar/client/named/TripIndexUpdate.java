package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.inventory.DefinitionKey;
import io.cinnabar.protocol.inventory.DefinitionList;
import io.cinnabar.protocol.inventory.DefinitionLookup;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.TimetableRevisions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Brings a {@link TripIndex} up to date: it reads all revisions, lists the partitions whose revision differs, and reads the
 * definitions whose hash differs. A change during these steps leaves an older revision, so the next update finds it.
 */
final class TripIndexUpdate {
    /** Which departures an index has, as in {@link DefinitionList}, and the most heap that it may take. */
    record Scope(long startTime, long endTime, long maxBytes) {}

    /** The timetable does not fit in {@link Scope#maxBytes}. */
    static final class TooLargeException extends RejectedExecutionException {
        private static final long serialVersionUID = 1;

        TooLargeException(long maxBytes) {
            super("the index of trips exceeds maxBytes=%d; retire departures, or enlarge the Java heap"
                    .formatted(maxBytes));
        }
    }

    private final OperationSubmitter submitter;
    private final Executor executor;
    private final Scope scope;
    private final TripIndex old;
    private final long[] revisions;
    private final BitSet changedPartitions;
    private final TripRun.Decoder decoder;

    // The steps of an update follow one another, and only they change these.
    private final Map<Long, TripRun> removed = new HashMap<>();
    private final List<TripRun> added = new ArrayList<>();
    private final List<Long> missingKeys = new ArrayList<>();
    private final ReadBatchSize batchSize = new ReadBatchSize();
    private long byteCount;

    private TripIndexUpdate(
            OperationSubmitter submitter,
            Executor executor,
            Scope scope,
            TripIndex old,
            long[] revisions,
            BitSet changedPartitions) {
        this.submitter = submitter;
        this.executor = executor;
        this.scope = scope;
        this.old = old;
        this.revisions = revisions;
        this.changedPartitions = changedPartitions;
        decoder = new TripRun.Decoder(old.getRoutes());
    }

    /** Returns {@code old} itself if it is current. {@code executor} runs the later steps. */
    static CompletableFuture<TripIndex> updateIndex(
            OperationSubmitter submitter, Executor executor, Scope scope, TripIndex old) {
        return readRevisions(submitter).thenCompose(revisions -> {
            BitSet changed = old.findChangedPartitions(revisions);
            return changed.isEmpty()
                    ? completedFuture(old)
                    : completedFuture(changed)
                            .thenComposeAsync(
                                    partitions -> new TripIndexUpdate(
                                                    submitter, executor, scope, old, revisions, partitions)
                                            .run(),
                                    executor);
        });
    }

    /** Returns the revision of each partition. */
    static CompletableFuture<long[]> readRevisions(OperationSubmitter submitter) {
        List<CompletableFuture<long[]>> reads = new ArrayList<>();
        for (int first = 0; first < TimetableRevisions.PARTITION_COUNT; first += Envelope.MAX_KEY_COUNT) {
            reads.add(submitter.submit(new TimetableRevisions(first), null));
        }
        return Futures.collectAll(reads)
                .thenApply(
                        groups -> groups.stream().flatMapToLong(Arrays::stream).toArray());
    }

    private CompletableFuture<TripIndex> run() {
        changedPartitions.stream()
                .forEach(partition -> old.getRuns(partition).forEach(run -> removed.put(run.segmentKey(), run)));
        return listDefinitions(0L).thenCompose(unused -> {
            byteCount = old.getByteCount()
                    - removed.values().stream().mapToLong(TripRun::byteCount).sum();
            CompletableFuture<Void> completion = new CompletableFuture<>();
            readRemainingDefinitions(0, completion);
            return completion.thenApply(last -> old.applyChanges(revisions, removed, added));
        });
    }

    /** Visits the changed partitions from {@code cursor} on. The number of a partition is also its first key. */
    private CompletableFuture<Boolean> listDefinitions(@Nullable Long cursor) {
        int partition = cursor == null ? -1 : changedPartitions.nextSetBit(TimetableRevisions.getPartition(cursor));
        if (cursor == null || partition < 0) {
            return completedFuture(true);
        }
        long firstKey = partition == TimetableRevisions.getPartition(cursor) ? cursor : partition;
        return submitter
                .submit(new DefinitionList(firstKey, scope.startTime, scope.endTime), null)
                .thenComposeAsync(
                        page -> {
                            page.keys().forEach(this::compareDefinition);
                            return listDefinitions(page.nextCursor());
                        },
                        executor);
    }

    private void compareDefinition(DefinitionKey key) {
        TripRun known = removed.get(key.segmentKey());
        if (known != null && known.definitionHash() == key.definitionHash()) {
            removed.remove(key.segmentKey());
        } else if (changedPartitions.get(TimetableRevisions.getPartition(key.segmentKey()))) {
            missingKeys.add(key.segmentKey());
        }
    }

    /** Nested futures would complete recursively, with a depth of the number of batches. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void readRemainingDefinitions(int firstIndex, CompletableFuture<Void> completion) {
        if (firstIndex == missingKeys.size()) {
            completion.complete(null);
            return;
        }
        int endIndex = Math.min(firstIndex + batchSize.getCount(), missingKeys.size());
        long startNanos = System.nanoTime();
        readDefinitions(missingKeys.subList(firstIndex, endIndex))
                .thenRunAsync(
                        () -> {
                            batchSize.recordDuration(System.nanoTime() - startNanos);
                            readRemainingDefinitions(endIndex, completion);
                        },
                        executor)
                .exceptionally(failure -> {
                    completion.completeExceptionally(failure);
                    return null;
                });
    }

    /** It takes any hash, so that a departure that was replaced since the list is not missing from the index. */
    private CompletableFuture<Void> readDefinitions(List<Long> segmentKeys) {
        return Futures.collectAll(segmentKeys.stream()
                        .map(key -> submitter.submit(
                                new DefinitionLookup(new DefinitionKey(key, DepartureDefinition.ANY_HASH)), null))
                        .toList())
                .thenAcceptAsync(
                        definitions -> definitions.forEach(definition -> definition.ifPresent(this::addRun)), executor);
    }

    private void addRun(byte[] definition) {
        TripRun run = decoder.decodeRun(definition);
        added.add(run);
        byteCount += run.byteCount();
        if (byteCount > scope.maxBytes) {
            throw new TooLargeException(scope.maxBytes);
        }
    }
}
