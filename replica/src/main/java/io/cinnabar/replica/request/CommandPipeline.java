package io.cinnabar.replica.request;

import io.cinnabar.engine.BatchResults;
import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.PayloadCodec;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.replica.payload.PayloadId;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges this replica's commands into payloads, sends them to the leader until they appear in the committed log, and
 * answers from the local execution. Confined to the core thread.
 */
public final class CommandPipeline {
    private final long origin;
    private final RequestSettings settings;
    private final AdmissionLimit limit;
    private final BatchPacer pacer;
    private final LogThrottle throttle = new LogThrottle();
    private final ProposalRouter router;
    private final LatencyMonitor latencyMonitor;
    private final CommandBatch.Builder builder = new CommandBatch.Builder();
    private final PayloadCodec codec = new PayloadCodec();
    private final ArrayDeque<RequestBatch> unsent = new ArrayDeque<>();
    private final SequencedMap<Long, Payload> uncommittedBySequence = new LinkedHashMap<>();
    private final ArrayDeque<RequestGroup> executing = new ArrayDeque<>();
    private int formatVersion;
    private long lastSequence;
    private long dispatchedIndex;

    private static final class Payload {
        final byte[] bytes;
        final RequestGroup group;
        int sendCount;
        long sendNanos;

        Payload(byte[] bytes, RequestGroup group) {
            this.bytes = bytes;
            this.group = group;
        }
    }

    public CommandPipeline(
            long origin, RequestSettings settings, ProposalRouter router, LatencyMonitor latencyMonitor) {
        this.origin = origin;
        this.settings = settings;
        this.limit = new AdmissionLimit(settings.maxOutstandingBytes());
        this.pacer = new BatchPacer(settings.maxBatchIntervalNanos(), latencyMonitor);
        this.router = router;
        this.latencyMonitor = latencyMonitor;
    }

    AdmissionLimit getLimit() {
        return limit;
    }

    LogThrottle getThrottle() {
        return throttle;
    }

    /** Returns how many batches were refused because too many commands were unanswered. */
    public long getRefusalCount() {
        return limit.getRefusalCount();
    }

    void add(RequestBatch batch) {
        unsent.add(batch);
    }

    public void flush(long nowNanos) {
        if (formatVersion != router.getFormatVersion()) {
            formatVersion = router.getFormatVersion();
            replacePayloads(nowNanos);
        }
        if (unsent.isEmpty()
                || !throttle.tryPass()
                || !pacer.tryStartBatch(!uncommittedBySequence.isEmpty(), nowNanos)) {
            return;
        }
        while (!unsent.isEmpty() && throttle.tryPass()) {
            RequestGroup group = new RequestGroup(takeBatches(), limit, nowNanos);
            Payload payload = new Payload(codec.pack(builder.build(origin, ++lastSequence, formatVersion)), group);
            uncommittedBySequence.put(lastSequence, payload);
            throttle.chargeOwnBytes(payload.bytes.length);
            send(payload, nowNanos);
        }
    }

    /** Sends all uncommitted payloads again, for a new leader or connection. Stored results make that harmless. */
    public void resendAll(long nowNanos) {
        uncommittedBySequence.values().forEach(payload -> send(payload, nowNanos));
    }

    public void tick(long nowNanos) {
        throttle.refill(nowNanos);
        List<Payload> overduePayloads = new ArrayList<>();
        for (Iterator<Payload> iterator = uncommittedBySequence.values().iterator(); iterator.hasNext(); ) {
            Payload payload = iterator.next();
            if (nowNanos - payload.group.getStartNanos() > settings.timeoutNanos()) {
                iterator.remove();
                payload.group.refuse(payload.sendCount == 0 ? Refusal.NO_LEADER : Refusal.OUTCOME_UNKNOWN);
            } else if (nowNanos - payload.sendNanos > settings.resendNanos()) {
                overduePayloads.add(payload);
            }
        }
        if (!overduePayloads.isEmpty()) {
            resendUnlogged(overduePayloads, nowNanos);
        }
        executing.removeIf(RequestGroup::isAnswered);
    }

    /** Returns how long the oldest uncommitted payload has waited, or 0 if there is none. */
    public long getUncommittedNanos(long nowNanos) {
        Map.Entry<Long, Payload> oldest = uncommittedBySequence.firstEntry();
        return oldest == null ? 0 : nowNanos - oldest.getValue().group.getStartNanos();
    }

    /** Returns the receiver of the entry's results if this replica is waiting for them. */
    public @Nullable Consumer<BatchResults> claimEntry(LogEntry entry, LongSupplier nanoClock) {
        dispatchedIndex = entry.index();
        if (entry.type() != EntryType.COMMANDS || CommandBatch.getOrigin(entry.payload()) != origin) {
            throttle.chargePeerBytes(entry.payload().length);
            return null;
        }
        Payload payload = uncommittedBySequence.remove(CommandBatch.getSequence(entry.payload()));
        if (payload == null) {
            return null;
        }
        RequestGroup group = payload.group;
        latencyMonitor.recordLatency(nanoClock.getAsLong() - group.getStartNanos());
        executing.add(group);
        if (payload.sendCount == 1) {
            return group::complete;
        }
        return results -> {
            // A refusal is not stored, so a later copy of this payload could still execute the command.
            if (group.isEveryResultFinal(results)) {
                group.complete(results);
            } else {
                group.refuse(Refusal.OUTCOME_UNKNOWN);
            }
        };
    }

    /** Answers every command: with {@code refusal} if it was never sent, and otherwise as unknown. */
    void refuseAll(Refusal refusal) {
        unsent.forEach(batch -> limit.refuse(batch, refusal));
        unsent.clear();
        for (Payload payload : uncommittedBySequence.values()) {
            payload.group.refuse(payload.sendCount == 0 ? refusal : Refusal.OUTCOME_UNKNOWN);
        }
        uncommittedBySequence.clear();
        executing.forEach(group -> group.refuse(Refusal.OUTCOME_UNKNOWN));
        executing.clear();
    }

    /** Sends the uncommitted commands at the new version. Peers identify a payload's bytes by its sequence, so that changes too. */
    private void replacePayloads(long nowNanos) {
        List<Payload> outdatedPayloads = List.copyOf(uncommittedBySequence.values());
        uncommittedBySequence.clear();
        for (Payload outdated : outdatedPayloads) {
            Payload payload = new Payload(
                    CommandBatch.copyWithVersion(outdated.bytes, ++lastSequence, formatVersion), outdated.group);
            payload.sendCount = outdated.sendCount;
            uncommittedBySequence.put(lastSequence, payload);
            send(payload, nowNanos);
        }
    }

    /** A payload in the log is not lost but waits for a disk, which a second copy would make slower still. */
    private void resendUnlogged(List<Payload> payloads, long nowNanos) {
        Set<PayloadId> loggedIds = router.listLoggedPayloadIds(origin, dispatchedIndex);
        for (Payload payload : payloads) {
            payload.sendNanos = nowNanos;
            if (!loggedIds.contains(new PayloadId(payload.bytes)) && router.proposeDirectly(payload.bytes)) {
                payload.sendCount++;
            }
        }
    }

    private List<RequestBatch> takeBatches() {
        List<RequestBatch> batches = new ArrayList<>();
        for (RequestBatch batch; (batch = unsent.peek()) != null; ) {
            int length = batch.envelopes().length;
            if (!batches.isEmpty()
                    && (builder.getLength() >= settings.fullPayloadBytes() || !builder.canAdd(length, batch.count()))) {
                break;
            }
            builder.add(batch.envelopes(), 0, length, batch.count(), batch.tokenName());
            batches.add(unsent.remove());
        }
        return batches;
    }

    private void send(Payload payload, long nowNanos) {
        payload.sendNanos = nowNanos;
        if (router.propose(EntryType.COMMANDS, payload.bytes)) {
            payload.sendCount++;
        }
    }
}
