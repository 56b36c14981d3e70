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
            RequestGroup group = read.group();
            int readCount = read.batch().count();
            engine.dispatchReads(
                    read.batch().envelopes(), 0, readCount, results -> completeReads(group, readCount, results));
        }
    }

    public void setDetailsDamageCheck(BooleanSupplier check) {
        hasDamagedDetails = check;
    }

    /** A sender repeats skipped reads on this replica, but turns to another after a refusal. */
    private void completeReads(RequestGroup group, int readCount, BatchResults results) {
        if (hasDamagedDetails.getAsBoolean()
                && IntStream.range(0, readCount).allMatch(index -> results.getResult(index).length == 0)) {
            group.refuse(Refusal.RECOVERING);
        } else {
            group.complete(results);
        }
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
