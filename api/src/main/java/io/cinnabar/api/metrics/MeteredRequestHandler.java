package io.cinnabar.api.metrics;

import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.replica.maintenance.MemoryPressure;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.replica.request.RequestHandler;
import io.cinnabar.replica.status.LatencyHistogram;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Counts and times the requests of both front ends. The cost is per batch, not per request. */
public final class MeteredRequestHandler implements RequestHandler {
    /** The measurements of commands, or of reads. */
    record Meters(LatencyHistogram durations, LongAdder pendingCount, AtomicLongArray countsByRefusal) {
        Meters() {
            this(new LatencyHistogram(), new LongAdder(), new AtomicLongArray(Refusal.values().length));
        }
    }

    private record MeteredCallback(Meters meters, RequestBatch.Callback delegate, int count, long startNanos)
            implements RequestBatch.Callback {
        @Override
        public void onResults(RequestBatch.Results results) {
            meters.pendingCount().add(-count);
            meters.durations().recordDuration(System.nanoTime() - startNanos, count);
            delegate.onResults(results);
        }

        @Override
        public void onRefused(Refusal refusal) {
            meters.pendingCount().add(-count);
            meters.countsByRefusal().addAndGet(refusal.ordinal(), count);
            delegate.onRefused(refusal);
        }

        @Override
        public long getClientOutstandingBytes() {
            return delegate.getClientOutstandingBytes();
        }

        @Override
        public long getClientWaitMillis() {
            return delegate.getClientWaitMillis();
        }
    }

    private final RequestHandler delegate;
    private final Meters commands = new Meters();
    private final Meters reads = new Meters();
    private final Executor reportExecutor;

    /** Bounded, because the front ends check a request's argument against the replica count. */
    private final Map<AdminRequest, SharedCall<ReplicaStatus>> adminCalls = new ConcurrentHashMap<>();

    MeteredRequestHandler(RequestHandler delegate, Executor reportExecutor) {
        this.delegate = delegate;
        this.reportExecutor = reportExecutor;
    }

    @Override
    public void submit(RequestBatch batch) {
        Meters meters = batch.isCommand() ? commands : reads;
        meters.pendingCount().add(batch.count());
        delegate.submit(new RequestBatch(
                batch.isCommand(),
                batch.envelopes(),
                batch.count(),
                batch.tokenName(),
                new MeteredCallback(meters, batch.callback(), batch.count(), System.nanoTime())));
    }

    /** Equal concurrent requests share one task of the core thread, and {@code callback} does not run on that thread. */
    @Override
    public void administer(AdminRequest request, Consumer<ReplicaStatus> callback) {
        adminCalls
                .computeIfAbsent(request, key -> new SharedCall<>(() -> submitAdminRequest(key), reportExecutor))
                .requestResult()
                .thenAccept(callback);
    }

    private CompletableFuture<ReplicaStatus> submitAdminRequest(AdminRequest request) {
        CompletableFuture<ReplicaStatus> status = new CompletableFuture<>();
        delegate.administer(request, status::complete);
        return status;
    }

    @Override
    public boolean isServing() {
        return delegate.isServing();
    }

    @Override
    public boolean canAnnounceLogTime() {
        return delegate.canAnnounceLogTime();
    }

    @Override
    public MemoryPressure getMemoryPressure(byte[] array, int offset) {
        return delegate.getMemoryPressure(array, offset);
    }

    @Override
    public MemoryPressure getRetailerPressure(String callerName) {
        return delegate.getRetailerPressure(callerName);
    }

    @Override
    public int getClusterVersion() {
        return delegate.getClusterVersion();
    }

    @Override
    public boolean isLogRateHigh() {
        return delegate.isLogRateHigh();
    }

    @Override
    public boolean isDiskFull() {
        return delegate.isDiskFull();
    }

    @Override
    public String getSiteName() {
        return delegate.getSiteName();
    }

    @Override
    public ReaderList getReaders() {
        return delegate.getReaders();
    }

    @Override
    public boolean isLeader() {
        return delegate.isLeader();
    }

    @Override
    public long getLogTime() {
        return delegate.getLogTime();
    }

    Meters getCommandMeters() {
        return commands;
    }

    Meters getReadMeters() {
        return reads;
    }
}
