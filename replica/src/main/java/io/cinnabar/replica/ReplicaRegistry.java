package io.cinnabar.replica;

import io.cinnabar.cluster.Topology;
import io.cinnabar.engine.event.EventStore;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.replica.state.StateHolder;
import io.cinnabar.replica.status.ReplicaCondition;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a component subscribes to a replica's events, so that {@link Replica} need not know it. Registration ends
 * when the replica starts. Listeners run on the core thread, in the order of their registration.
 */
public final class ReplicaRegistry {
    private final Executor core;
    private final StateHolder state;
    private final Topology topology;
    private final Supplier<ReplicaCondition> conditions;
    private final BooleanSupplier lowSpaceCheck;
    private final PeerMessageRouter peerRouter;
    private final Map<Long, Consumer<RequestBatch>> readHandlersByKey = new HashMap<>();
    private final List<LongConsumer> tickListeners = new ArrayList<>();
    private final List<LongConsumer> flushListeners = new ArrayList<>();
    private final List<BooleanSupplier> completenessChecks = new ArrayList<>();
    private final List<Consumer<LogEntry>> entryListeners = new ArrayList<>();
    private final Map<AdminRequest.Action, ObjIntConsumer<Runnable>> handlersByAction =
            new EnumMap<>(AdminRequest.Action.class);
    private final List<WarningSource> warningSources = new ArrayList<>();
    private @Nullable ReaderHost readerHost;

    private BooleanSupplier staleCheck = () -> false;

    public interface WarningSource {
        /** Returns a sentence on what needs an operator now, or null. */
        @Nullable
        String findWarning();
    }

    ReplicaRegistry(
            Executor core,
            StateHolder state,
            Topology topology,
            Supplier<ReplicaCondition> conditions,
            BooleanSupplier lowSpaceCheck) {
        this.core = core;
        this.state = state;
        this.topology = topology;
        this.conditions = conditions;
        this.lowSpaceCheck = lowSpaceCheck;
        peerRouter = new PeerMessageRouter(core);
    }

    /** Returns the executor after whose tasks the replica dispatches entries and sends messages. */
    public Executor getCoreExecutor() {
        return core;
    }

    /** Returns {@link ReplicaCondition#isComplete}, which ignores the components. */
    public boolean isStateComplete() {
        return conditions.get().isComplete();
    }

    /** Returns {@link ReplicaCondition#hasVotingRight}. */
    public boolean hasVotingRight() {
        return conditions.get().hasVotingRight();
    }

    /** Returns whether the restart rules have found that the disk has lost data, and it has not caught up since. */
    public boolean isStale() {
        return staleCheck.getAsBoolean();
    }

    public long getCheckpointIndex() {
        return state.getCheckpointIndex();
    }

    public int getCheckpointFormatVersion() {
        return state.getCheckpointFormatVersion();
    }

    /** Returns whether what can be fetched again, or has expired early, must give up its space. */
    public boolean isDiskSpaceLow() {
        return lowSpaceCheck.getAsBoolean();
    }

    /** Passes the events of every engine to {@code store}. */
    public void setEventStore(EventStore store) {
        state.setEventStore(store);
    }

    /** Passes each batch of reads that starts with {@code segmentKey} to {@code handler}, on the submitting thread. */
    public void registerReadHandler(long segmentKey, Consumer<RequestBatch> handler) {
        readHandlersByKey.put(segmentKey, handler);
    }

    /** Passes the monotonic time to {@code listener} every few milliseconds. */
    public void addTickListener(LongConsumer listener) {
        tickListeners.add(listener);
    }

    /** Makes the status report a complete copy only while {@code check} holds. */
    public void addCompletenessCheck(BooleanSupplier check) {
        completenessChecks.add(check);
    }

    /** Passes the monotonic time to {@code listener} after each batch of inputs, before Raft sends its messages. */
    public void addFlushListener(LongConsumer listener) {
        flushListeners.add(listener);
    }

    public ReaderHost getReaderHost() {
        return Objects.requireNonNull(readerHost);
    }

    void setReaderHost(ReaderHost host) {
        readerHost = host;
    }

    public Topology getTopology() {
        return topology;
    }

    public PeerMessageRouter getPeerRouter() {
        return peerRouter;
    }

    /** Passes each committed entry to {@code listener} after the engine has received it. A transfer skips entries. */
    public void addEntryListener(Consumer<LogEntry> listener) {
        entryListeners.add(listener);
    }

    /** Passes the argument of each request for {@code action} to {@code handler}. */
    public void registerAdminAction(AdminRequest.Action action, IntConsumer handler) {
        registerDeferredAdminAction(action, (responder, argument) -> {
            handler.accept(argument);
            responder.run();
        });
    }

    /** Is {@link #registerAdminAction} for a handler that runs its first parameter, on core, when the caller may have its answer. */
    public void registerDeferredAdminAction(AdminRequest.Action action, ObjIntConsumer<Runnable> handler) {
        if (handlersByAction.putIfAbsent(action, handler) != null) {
            throw new IllegalStateException("action=%s already has a handler".formatted(action));
        }
    }

    /** Adds a section to the status, which the command line, the HTTP API and the dashboard show after "Replica N: ". */
    public void addStatusWarning(WarningSource source) {
        warningSources.add(source);
    }

    void setStaleCheck(BooleanSupplier check) {
        staleCheck = check;
    }

    /** Returns whether a handler has taken {@code batch}. Thread-safe. */
    boolean tryHandleReads(RequestBatch batch) {
        Consumer<RequestBatch> handler = batch.isCommand() || batch.count() == 0
                ? null
                : readHandlersByKey.get(Envelope.getSegmentKey(batch.envelopes(), 0, 0));
        if (handler != null) {
            handler.accept(batch);
        }
        return handler != null;
    }

    boolean areComponentsComplete() {
        return completenessChecks.stream().allMatch(BooleanSupplier::getAsBoolean);
    }

    void publishFlush(long nowNanos) {
        for (LongConsumer listener : flushListeners) {
            listener.accept(nowNanos);
        }
    }

    void publishTick(long nowNanos) {
        tickListeners.forEach(listener -> listener.accept(nowNanos));
    }

    List<String> listStatusWarnings() {
        return warningSources.stream()
                .map(WarningSource::findWarning)
                .filter(Objects::nonNull)
                .toList();
    }

    void publishEntry(LogEntry entry) {
        for (Consumer<LogEntry> listener : entryListeners) {
            listener.accept(entry);
        }
    }

    /** An action without a handler, such as {@code GET_STATUS}, starts nothing. */
    void startAdminAction(AdminRequest request, Runnable responder) {
        handlersByAction.getOrDefault(request.action(), (task, _) -> task.run()).accept(responder, request.argument());
    }
}
