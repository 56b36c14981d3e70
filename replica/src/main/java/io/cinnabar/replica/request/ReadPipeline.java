package io.cinnabar.replica.request;

import io.cinnabar.consensus.ReadIndexSource;
import io.cinnabar.engine.BatchResults;
import io.cinnabar.engine.Engine;
import io.cinnabar.protocol.Refusal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Makes reads linearizable: asks Raft for a read index after they arrive, and dispatches them behind that entry.
 * Confined to the core thread.
 */
public final class ReadPipeline {
    private record Read(RequestBatch batch, RequestGroup group) {}

    private record ConfirmedRead(long readIndex, RequestBatch batch, RequestGroup group) {}

    private final RequestSettings settings;
    private final AdmissionLimit limit;
    private final BatchPacer pacer;
    private final Map<Long, List<Read>> unconfirmedByRoundId = new TreeMap<>();
    private final ArrayDeque<ConfirmedRead> confirmed = new ArrayDeque<>();
    private final ArrayDeque<RequestGroup> unanswered = new ArrayDeque<>();
    private List<Read> unrequested = new ArrayList<>();
    private long lastRoundId;
    private BooleanSupplier hasDamagedDetails = () -> false;
    private LongSupplier retryIndex = () -> 0;

    public ReadPipeline(RequestSettings settings, LatencyMonitor latencyMonitor) {
        this.settings = settings;
        this.limit = new AdmissionLimit(settings.maxOutstandingBytes());
        this.pacer = new BatchPacer(settings.maxBatchIntervalNanos(), latencyMonitor);
    }

    AdmissionLimit getLimit() {
        return limit;
    }

    void add(RequestBatch batch, long nowNanos) {
        RequestGroup group = new RequestGroup(List.of(batch), limit, nowNanos);
        unrequested.add(new Read(batch, group));
        unanswered.add(group);
    }

    public void requestReadIndex(ReadIndexSource source, long nowNanos) {
        if (!unrequested.isEmpty() && pacer.tryStartBatch(!unconfirmedByRoundId.isEmpty(), nowNanos)) {
            unconfirmedByRoundId.put(++lastRoundId, unrequested);
            unrequested = new ArrayList<>();
            source.requestReadIndex(lastRoundId);
        }
    }

    public void onReadIndex(long roundId, long readIndex) {
        List<Read> reads = unconfirmedByRoundId.remove(roundId);
        if (reads != null) {
            reads.forEach(read -> confirmed.add(new ConfirmedRead(readIndex, read.batch(), read.group())));
        }
    }

    public void onReadIndexFailed(long roundId) {
        List<Read> reads = unconfirmedByRoundId.remove(roundId);
        if (reads != null) {
            reads.forEach(read -> read.group().refuse(Refusal.NO_LEADER));
        }
    }

    public void dispatchConfirmed(Engine engine, long dispatchedIndex) {
        for (ConfirmedRead read; (read = confirmed.peek()) != null; confirmed.remove()) {
            if (read.readIndex() > dispatchedIndex || !engine.hasReadCapacity()) {
                return;
            }
            ConfirmedRead dispatched = read;
            engine.dispatchReads(
                    read.batch().envelopes(),
                    0,
                    read.batch().count(),
                    results -> completeReads(dispatched, dispatchedIndex, results));
        }
    }

    public void setDetailsDamageCheck(BooleanSupplier check) {
        hasDamagedDetails = check;
    }

    /** Sets the source of the index before which a read may have needed details that a transfer has omitted */
    public void setRetryIndex(LongSupplier supplier) {
        retryIndex = supplier;
    }

    /** A sender repeats skipped reads on this replica, but turns to another after a refusal. */
    private void completeReads(ConfirmedRead read, long dispatchedIndex, BatchResults results) {
        long minIndex = retryIndex.getAsLong();
        if (minIndex > dispatchedIndex && countSkippedReads(results) > 0) {
            confirmed.add(new ConfirmedRead(minIndex, read.batch(), read.group()));
        } else if (hasDamagedDetails.getAsBoolean() && countSkippedReads(results) == results.getCount()) {
            read.group().refuse(Refusal.RECOVERING);
        } else {
            read.group().complete(results);
        }
    }

    private static long countSkippedReads(BatchResults results) {
        return IntStream.range(0, results.getCount())
                .filter(index -> results.getResult(index).length == 0)
                .count();
    }

    public void tick(long nowNanos) {
        for (RequestGroup oldest; (oldest = unanswered.peek()) != null; unanswered.remove()) {
            if (!oldest.isAnswered() && nowNanos - oldest.getStartNanos() <= settings.timeoutNanos()) {
                break;
            }
            oldest.refuse(Refusal.OVERLOADED);
        }
        while (!confirmed.isEmpty() && confirmed.getFirst().group().isAnswered()) {
            confirmed.remove();
        }
    }

    void refuseAll(Refusal refusal) {
        unanswered.forEach(group -> group.refuse(refusal));
        unanswered.clear();
        unrequested.clear();
        unconfirmedByRoundId.clear();
        confirmed.clear();
    }
}
