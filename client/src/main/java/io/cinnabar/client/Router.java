package io.cinnabar.client;

import io.cinnabar.client.CinnabarException.Reason;
import io.cinnabar.client.Endpoint.Attempt;
import io.cinnabar.client.Endpoint.Failure;
import io.cinnabar.client.Endpoint.State;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.InvalidRequest;
import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.protocol.wire.ReplicaLoad;
import io.cinnabar.protocol.wire.ServingState;
import io.cinnabar.protocol.wire.Welcome;
import java.util.BitSet;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides where each batch goes, and when it is retried or fails. It has no I/O, thread or clock of its own: events
 * arrive with the time, and {@link #advance} follows each. Confined to the client's I/O thread.
 *
 * <p>Backoff belongs to endpoints, not to batches: a replica that refuses or stays silent is suspended and its batch
 * moves on at once. A batch waits only while no replica is available.
 */
final class Router {
    private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int LARGE_BATCH_BYTES = 16 * 1024;
    private static final int PING_TIMEOUT_AGE_FACTOR = 4;
    private static final byte[] NO_PAYLOAD = {};

    private final ClientSettings settings;
    private final Network network;
    private final RequestQueue queue;
    private final Membership membership;
    private final ReplicaSelector selector;
    private final AttemptTimeout attemptTimeout;
    private final BacklogLimit backlogLimit;
    private final CongestionWindow congestionWindow;
    private final FramePacer pacer = new FramePacer();
    private final LogClock logClock = new LogClock();
    private final TreeSet<Batch> unfinished = new TreeSet<>();

    /** Unfinished batches without an attempt in flight, which any replica may serve. */
    private final TreeSet<Batch> awaitingReplica = new TreeSet<>();

    /** Pinned batches and requests for the members, which wait for a connection attempt to end. */
    private final TreeSet<Batch> awaitingHandshake = new TreeSet<>();

    private long nextSequence;
    private long lastPartNumber;
    private int answeringReplicaId;

    Router(ClientSettings settings, Network network, RequestQueue queue, long affinitySeed, RandomGenerator random) {
        this.settings = settings;
        this.network = network;
        this.queue = queue;
        this.membership = new Membership(settings, random);
        this.selector = new ReplicaSelector(membership.getEndpoints(), affinitySeed, random);
        this.backlogLimit = new BacklogLimit(
                settings.maxInFlightRequests(), settings.requestTimeout().toNanos());
        this.congestionWindow = new CongestionWindow(random);
        this.attemptTimeout = new AttemptTimeout(settings);
    }

    void submit(Batch batch, long nowNanos) {
        if (batch.canUseReader()) {
            membership.requireReaders();
        }
        if (batch.needsDeadlines() && !batch.isPinned() && !logClock.isRecent(nowNanos)) {
            // The batch waits for the first pong, which has the log time.
            membership.getEndpoints().stream()
                    .filter(endpoint -> endpoint.state == State.SERVING)
                    .forEach(endpoint -> ping(endpoint, nowNanos));
        }
        int probeCount = batch.isPinned() || batch.isIndivisible || !awaitingReplica.isEmpty()
                ? 0
                : Math.min(batch.getCount() - 1, selector.countDueProbes(batch, nowNanos));
        for (int index = 0; index < probeCount; index++) {
            submitWhole(batch.selectRange(index, index + 1), nowNanos);
        }
        submitWhole(probeCount == 0 ? batch : batch.selectRange(probeCount, batch.getCount()), nowNanos);
    }

    /** Returns how long later requests should accumulate. {@code clockNanos} is common to the machine's clients. */
    long getLingerNanos(long clockNanos) {
        return pacer.getDelayNanos(!unfinished.isEmpty(), attemptTimeout.getMeanNanos(), clockNanos);
    }

    int getAnsweringReplicaId() {
        return answeringReplicaId;
    }

    boolean isPacingShared() {
        return pacer.isShared();
    }

    /** Handles a frame from a replica. An exception means that the caller must close the connection. */
    void handleFrame(Endpoint endpoint, FrameType type, int frameId, byte[] payload, long nowNanos) {
        if (endpoint.state == State.CLOSING) {
            return;
        } else if ((type == FrameType.WELCOME) != (endpoint.state == State.CONNECTING)) {
            throw new MalformedMessageException("unexpected frame type=%s in state=%s".formatted(type, endpoint.state));
        }
        switch (type) {
            case WELCOME -> handleWelcome(endpoint, Welcome.decode(payload), nowNanos);
            case PONG -> handleServingState(endpoint, ServingState.decode(new ByteReader(payload)), nowNanos);
            case READERS -> {
                membership.recordReaders(ReaderList.decode(payload));
                resumeAwaitingHandshake(nowNanos);
            }
            case LOAD -> endpoint.load = ReplicaLoad.decode(payload);
            case MEMBERS -> membership.recordMembers(MemberList.decode(payload));
            default -> {
                Attempt attempt = endpoint.findAttempt(frameId);
                if (attempt != null && attempt.batch().isFinished) {
                    endpoint.removeAttempt(attempt);
                } else if (attempt != null) {
                    handleResponse(endpoint, attempt, type, new ByteReader(payload), nowNanos);
                }
            }
        }
    }

    /** Follows a read that completed no frame. A large response takes long on a slow link, and delays the others. */
    void handlePartialFrame(Endpoint endpoint, long nowNanos) {
        endpoint.partialFrameNanos = nowNanos;
        if (endpoint.state == State.PINGED) {
            endpoint.enterState(State.PINGED, Math.max(endpoint.stateEndNanos, nowNanos + PING_TIMEOUT_NANOS));
        }
    }

    /** See {@link Membership#assignAddress}. */
    int assignAddress(Endpoint endpoint, int addressCount) {
        return membership.assignAddress(endpoint, addressCount);
    }

    void handleClosed(Endpoint endpoint, Failure failure, long nowNanos) {
        endpoint.failure = failure;
        endpoint.backOff(State.DISCONNECTED, nowNanos);
        for (Attempt attempt : endpoint.removeAllAttempts()) {
            retry(attempt.batch(), failure, nowNanos);
        }
        resumeAwaitingHandshake(nowNanos);
    }

    /** Runs the timers that are due, sends what can be sent, and returns when the next timer is due. */
    long advance(long nowNanos) {
        while (!unfinished.isEmpty() && unfinished.first().expiryNanos <= nowNanos) {
            String detail = "no result within requestTimeoutMillis=%d; replicas=%s"
                    .formatted(settings.requestTimeout().toMillis(), membership.describeEndpoints());
            fail(unfinished.first(), new Failure(Reason.TIMEOUT, detail));
        }
        for (Endpoint endpoint : membership.getEndpoints()) {
            checkAttemptTimeouts(endpoint, nowNanos);
            if (endpoint.stateEndNanos <= nowNanos) {
                handleStateEnd(endpoint, nowNanos);
            }
            if (endpoint.commandPauseEndNanos <= nowNanos) {
                endpoint.commandPauseEndNanos = Endpoint.NEVER;
            }
        }
        withholdLateBatches(nowNanos);
        while (!awaitingReplica.isEmpty()
                && congestionWindow.isOpen(sumInFlightBytes(), nowNanos)
                && trySend(awaitingReplica.first(), nowNanos)) {
            awaitingReplica.pollFirst();
        }
        if (!awaitingReplica.isEmpty() && membership.getEndpoints().stream().anyMatch(Endpoint::isPausingCommands)) {
            sendPastPausedCommands(nowNanos);
        }
        Failure permanentFailure = membership.findPermanentFailure();
        while (permanentFailure != null && !(awaitingReplica.isEmpty() && awaitingHandshake.isEmpty())) {
            fail((awaitingReplica.isEmpty() ? awaitingHandshake : awaitingReplica).first(), permanentFailure);
        }
        if (unfinished.isEmpty() && backlogLimit.isReduced()) {
            backlogLimit.reset();
            queue.setMaxInFlightCount(backlogLimit.getCount());
        }
        return computeNextDueNanos(nowNanos);
    }

    /** Fails every unfinished batch. No other call may follow. */
    void close() {
        while (!unfinished.isEmpty()) {
            fail(unfinished.first(), new Failure(Reason.CLOSED, "the client is closed"));
        }
    }

    /** A replica with a full disk still reads and cancels, which must not wait behind the commands that it refuses. */
    private void sendPastPausedCommands(long nowNanos) {
        for (Batch batch = awaitingReplica.first(); batch != null; batch = awaitingReplica.higher(batch)) {
            List<Batch> parts = batch.splitByGrowth();
            if (!parts.isEmpty()) {
                replaceByParts(batch, parts, nowNanos);
            } else if (!batch.needsDiskSpace()) {
                if (!congestionWindow.isOpen(sumInFlightBytes(), nowNanos) || !trySend(batch, nowNanos)) {
                    return;
                }
                awaitingReplica.remove(batch);
            }
        }
    }

    private void replaceByParts(Batch batch, List<Batch> parts, long nowNanos) {
        forget(batch);
        for (Batch part : parts) {
            part.partNumber = ++lastPartNumber;
            start(part, nowNanos);
        }
    }

    /** An overloaded cluster should not spend its time on results that would come too late. These batches time out. */
    private void withholdLateBatches(long nowNanos) {
        while (backlogLimit.isReduced()
                && !awaitingReplica.isEmpty()
                && awaitingReplica.first().expiryNanos - nowNanos < attemptTimeout.getNanos()) {
            awaitingReplica.pollFirst();
        }
    }

    private void submitWhole(Batch batch, long nowNanos) {
        batch.sequence = nextSequence++;
        batch.expiryNanos = nowNanos + settings.requestTimeout().toNanos();
        if (batch.isPinned() && membership.findConnected(batch.pinnedReplicaId) == null) {
            for (Endpoint candidate : membership.listCandidates(batch.pinnedReplicaId)) {
                if (candidate.state == State.DISCONNECTED) {
                    connect(candidate, nowNanos);
                }
            }
        }
        start(batch, nowNanos);
    }

    private void start(Batch batch, long nowNanos) {
        unfinished.add(batch);
        if (!batch.isPinned() && batch.type != FrameType.HELLO && batch.type != FrameType.READERS) {
            awaitingReplica.add(batch);
        } else {
            awaitingHandshake.add(batch);
            resumeAfterHandshake(batch, nowNanos);
        }
    }

    private void handleWelcome(Endpoint endpoint, Welcome welcome, long nowNanos) {
        membership.recordWelcome(endpoint, welcome);
        endpoint.failure = null;
        endpoint.load = ReplicaLoad.IDLE_FOLLOWER;
        if (membership.findConnected(welcome.replicaId()) != null) {
            disconnect(endpoint, "the replica is already connected at another address");
        } else {
            handleServingState(endpoint, welcome.state(), nowNanos);
        }
        resumeAwaitingHandshake(nowNanos);
    }

    private void handleServingState(Endpoint endpoint, ServingState state, long nowNanos) {
        if (state.isServing()) {
            logClock.observeLowerBound(state.logTime(), nowNanos);
            endpoint.enterState(State.SERVING, Endpoint.NEVER);
        } else {
            ping(endpoint, nowNanos);
        }
    }

    /** Decodes before it changes anything, so that after a malformed frame the attempt is retried. */
    private void handleResponse(Endpoint endpoint, Attempt attempt, FrameType type, ByteReader reader, long nowNanos) {
        Batch batch = attempt.batch();
        if (type == FrameType.REFUSED) {
            Refusal refusal = reader.readEnum(Refusal.values());
            endpoint.removeAttempt(attempt);
            batch.recordRefusal(refusal);
            endpoint.isOverloaded = refusal == Refusal.OVERLOADED;
            if (endpoint.isOverloaded || refusal == Refusal.DISK_FULL) {
                endpoint.shrinkWindow();
            }
            // Pinned batches keep arriving at a replica that lags, so their refusals say nothing about the others.
            // Neither do those of a reader.
            if (endpoint.isOverloaded && !batch.isPinned() && !endpoint.isReader()) {
                congestionWindow.recordOverload(sumInFlightBytes(), nowNanos);
            }
            if (refusal == Refusal.DISK_FULL) {
                endpoint.pauseCommands(nowNanos);
            } else {
                suspend(endpoint, nowNanos);
            }
            retry(batch, new Failure(Reason.UNAVAILABLE, endpoint.address + " refused the request"), nowNanos);
        } else if (type == FrameType.INVALID) {
            List<InvalidRequest> invalidRequests = decodeInvalidRequests(reader, batch.getCount());
            endpoint.removeAttempt(attempt);
            InvalidRequest first = invalidRequests.get(0);
            if (first.refusal() == Refusal.OVERLOADED) {
                // The frame exceeds a retailer's burst. Half of that passes before the replica's limiter is full again.
                batch.recordRefusal(first.refusal());
                replaceByParts(batch, batch.splitByCount(Math.max(1, first.index() / 2)), nowNanos);
            } else {
                excludeRequests(batch, invalidRequests, nowNanos);
            }
        } else if (type == FrameType.STATUS && batch.type == FrameType.ADMIN) {
            ReplicaStatus status = ReplicaStatus.decode(reader);
            endpoint.removeAttempt(attempt);
            finish(batch);
            batch.completeWithValue(status);
        } else if (type == FrameType.RESULTS && batch.type != FrameType.ADMIN) {
            logClock.observeResult(reader.readLong(), attempt.sendNanos(), nowNanos);
            BitSet resent = batch.findResentRequests(reader, estimateStartLogTime(batch));
            endpoint.removeAttempt(attempt);
            recordResults(endpoint, attempt, nowNanos);
            finishExcept(batch, resent.isEmpty() ? null : batch.selectResentRequests(resent), nowNanos);
            answeringReplicaId = endpoint.replicaId;
            batch.completeWithResults(reader, resent);
        } else {
            throw new MalformedMessageException("frame type=%s does not answer type=%s".formatted(type, batch.type));
        }
    }

    private void recordResults(Endpoint endpoint, Attempt attempt, long nowNanos) {
        long latencyNanos = nowNanos - attempt.sendNanos();
        boolean hasBacklog = isWaitingForCapacity();
        endpoint.recordResults(attempt, nowNanos);
        congestionWindow.recordResults(attempt.batch().payload.length);
        attemptTimeout.recordLatency(latencyNanos);
        pacer.recordResults(latencyNanos, endpoint.load.activeClientCount());
        if (!endpoint.isReader()) {
            selector.recordLoad(endpoint.load, membership.getMembers().size(), nowNanos);
        }
        if (showsBacklogProgress(attempt.batch())) {
            backlogLimit.recordResults(attempt.batch().getCount(), hasBacklog, nowNanos);
            queue.setMaxInFlightCount(backlogLimit.getCount());
        }
    }

    /** While every replica is silent or not serving, batches wait for an outage to end, even if late results arrive. */
    private boolean isWaitingForCapacity() {
        return !awaitingReplica.isEmpty()
                && membership.getEndpoints().stream()
                        .anyMatch(endpoint -> endpoint.isResponsive() && !endpoint.isReader());
    }

    /** Pinned batches bypass the backlog, and reads can succeed during an outage in which no command commits. */
    private boolean showsBacklogProgress(Batch answered) {
        return !answered.isPinned()
                && (answered.type == FrameType.COMMANDS
                        || awaitingReplica.isEmpty()
                        || awaitingReplica.first().type == answered.type);
    }

    private static List<InvalidRequest> decodeInvalidRequests(ByteReader reader, int requestCount) {
        List<InvalidRequest> requests = reader.readList(InvalidRequest::decode);
        int minIndex = 0;
        for (InvalidRequest request : requests) {
            if (request.index() < minIndex || request.index() >= requestCount) {
                throw new MalformedMessageException(
                        "index=%d is outside %d..%d".formatted(request.index(), minIndex, requestCount - 1));
            }
            minIndex = request.index() + 1;
        }
        if (requests.isEmpty()) {
            throw new MalformedMessageException("frame type=INVALID names no request");
        }
        return requests;
    }

    private void excludeRequests(Batch batch, List<InvalidRequest> invalidRequests, long nowNanos) {
        BitSet valid = new BitSet();
        valid.set(0, batch.getCount());
        invalidRequests.forEach(request -> valid.clear(request.index()));
        batch.recordRefusal(invalidRequests.get(0).refusal());
        finishExcept(batch, valid.isEmpty() ? null : batch.selectRequests(valid), nowNanos);
        invalidRequests.forEach(batch::failRequest);
    }

    /** Finishes {@code batch}, and sends its requests in {@code remainder} again. */
    private void finishExcept(Batch batch, @Nullable Batch remainder, long nowNanos) {
        if (remainder == null) {
            finish(batch);
            return;
        }
        forget(batch);
        queue.release(batch.getCount() - remainder.getCount(), batch.payload.length - remainder.payload.length);
        start(remainder, nowNanos);
    }

    /** Follows an attempt that ended without results. */
    private void retry(Batch batch, Failure failure, long nowNanos) {
        if (batch.isFinished) {
            return;
        }
        if (batch.isPinned()) {
            fail(batch, failure);
        } else if (batch.attemptMask == 0) {
            awaitingReplica.add(batch);
        } else {
            // If no replica is available, the timer of the attempt that is still in flight tries again.
            trySend(batch, nowNanos);
        }
    }

    /** An overdue attempt stays in flight beside its retry, because its answer may still be the first. */
    private void checkAttemptTimeouts(Endpoint endpoint, long nowNanos) {
        long overdueNanos = nowNanos - attemptTimeout.getNanos();
        Attempt attempt = endpoint.findOldestAttempt();
        for (;
                attempt != null && endpoint.getTimerStartNanos(attempt) <= overdueNanos;
                attempt = endpoint.findOldestAttempt()) {
            endpoint.isOverloaded = false;
            if (selector.isSpreading(nowNanos)) {
                endpoint.halveWindow();
            }
            suspend(endpoint, nowNanos);
            Batch batch = attempt.batch();
            if (batch.isFinished) {
                endpoint.removeAttempt(attempt);
                continue;
            }
            endpoint.restartTimer(attempt, nowNanos);
            // Each unanswered attempt doubles the wait, so a congested cluster gets few copies.
            long waitNanos = attemptTimeout.getNanos() << (Long.bitCount(batch.attemptMask) - 1);
            if (!batch.isPinned() && nowNanos - batch.lastSendNanos >= waitNanos) {
                trySend(batch, nowNanos);
            }
        }
    }

    private void handleStateEnd(Endpoint endpoint, long nowNanos) {
        switch (endpoint.state) {
            case DISCONNECTED -> {
                if (endpoint.isRetired) {
                    endpoint.enterState(State.DISCONNECTED, Endpoint.NEVER);
                } else if (membership.findConnected(endpoint.replicaId) == null) {
                    connect(endpoint, nowNanos);
                } else {
                    endpoint.backOff(State.DISCONNECTED, nowNanos);
                }
            }
            case SUSPENDED -> ping(endpoint, nowNanos);
            case CONNECTING -> disconnect(endpoint, "the handshake timed out");
            case PINGED -> disconnect(endpoint, "the replica did not answer a ping");
            case SERVING, CLOSING -> throw new IllegalStateException("state=%s has no timer".formatted(endpoint.state));
        }
    }

    /** Leaves out readers and silent replicas, whose attempts must not hold back those to the others. */
    private long sumInFlightBytes() {
        long byteCount = 0;
        for (Endpoint endpoint : membership.getEndpoints()) {
            byteCount += endpoint.isResponsive() && !endpoint.isReader() ? endpoint.getInFlightBytes() : 0;
        }
        return byteCount;
    }

    private long computeNextDueNanos(long nowNanos) {
        long dueNanos = unfinished.isEmpty() ? Endpoint.NEVER : unfinished.first().expiryNanos;
        if (congestionWindow.getPauseEndNanos() > nowNanos) {
            dueNanos = Math.min(dueNanos, congestionWindow.getPauseEndNanos());
        }
        for (Endpoint endpoint : membership.getEndpoints()) {
            dueNanos = Math.min(dueNanos, Math.min(endpoint.stateEndNanos, endpoint.commandPauseEndNanos));
            Attempt oldest = endpoint.findOldestAttempt();
            if (oldest != null) {
                dueNanos = Math.min(dueNanos, endpoint.getTimerStartNanos(oldest) + attemptTimeout.getNanos());
            }
        }
        return dueNanos;
    }

    private void resumeAwaitingHandshake(long nowNanos) {
        for (Batch batch : List.copyOf(awaitingHandshake)) {
            resumeAfterHandshake(batch, nowNanos);
        }
    }

    private void resumeAfterHandshake(Batch batch, long nowNanos) {
        if (batch.isPinned()) {
            sendPinned(batch, nowNanos);
        } else if (!membership.getMembers().isEmpty()) {
            Object value = batch.type == FrameType.READERS ? membership.findReaders() : membership.getMembers();
            if (value != null) {
                finish(batch);
                batch.completeWithValue(value);
            }
        }
    }

    /** Sends or fails {@code batch}, unless a connection attempt that may reach its replica is under way. */
    private void sendPinned(Batch batch, long nowNanos) {
        if (ReaderIds.isReader(batch.pinnedReplicaId)) {
            membership.listCandidates(batch.pinnedReplicaId).stream()
                    .filter(candidate -> candidate.isDormant() && candidate.failure == null)
                    .forEach(candidate -> connect(candidate, nowNanos));
            if (!membership.getMembers().isEmpty() && membership.findReaders() == null) {
                return;
            }
        }
        Endpoint connected = membership.findConnected(batch.pinnedReplicaId);
        if (connected != null && batch.needsDeadlines() && !logClock.isKnown()) {
            fail(batch, new Failure(Reason.UNAVAILABLE, connected.address + " is not serving"));
        } else if (connected != null) {
            awaitingHandshake.remove(batch);
            send(connected, batch, nowNanos);
        } else {
            Failure failure = new Failure(Reason.UNAVAILABLE, "no address for replicaId=" + batch.pinnedReplicaId);
            for (Endpoint candidate : membership.listCandidates(batch.pinnedReplicaId)) {
                if (candidate.state == State.CONNECTING || candidate.failure == null) {
                    return;
                }
                failure = candidate.failure;
            }
            fail(batch, failure);
        }
    }

    private boolean trySend(Batch batch, long nowNanos) {
        Endpoint endpoint = selector.chooseEndpoint(batch, nowNanos);
        if (endpoint != null) {
            send(endpoint, batch, nowNanos);
        }
        return endpoint != null;
    }

    private void send(Endpoint endpoint, Batch batch, long nowNanos) {
        if (batch.needsDeadlines()) {
            batch.setDeadlines(estimateStartLogTime(batch));
        }
        batch.recordAttempt(nowNanos);
        network.send(endpoint, batch.type, endpoint.addAttempt(batch, nowNanos), batch.payload);
    }

    /** Deadlines count from the submission, so that the caller knows when a command can no longer take effect. */
    private long estimateStartLogTime(Batch batch) {
        return Math.max(
                0,
                logClock.estimateLogTime(
                        batch.expiryNanos - settings.requestTimeout().toNanos()));
    }

    private void connect(Endpoint endpoint, long nowNanos) {
        endpoint.enterState(State.CONNECTING, nowNanos + HANDSHAKE_TIMEOUT_NANOS);
        network.connect(endpoint, membership.createHello());
    }

    private void disconnect(Endpoint endpoint, String reason) {
        endpoint.enterState(State.CLOSING, Endpoint.NEVER);
        network.disconnect(endpoint, reason);
    }

    private void ping(Endpoint endpoint, long nowNanos) {
        endpoint.enterState(State.PINGED, nowNanos + computePingTimeoutNanos(endpoint, nowNanos));
        network.send(endpoint, FrameType.PING, 0, NO_PAYLOAD);
    }

    /** On a slow uplink a ping waits behind a large batch, so each further connection gets longer to deliver that. */
    private long computePingTimeoutNanos(Endpoint endpoint, long nowNanos) {
        long expiryNanos = endpoint.findEarliestExpiryNanos(LARGE_BATCH_BYTES);
        if (expiryNanos == Endpoint.NEVER) {
            return PING_TIMEOUT_NANOS;
        }
        long remainingNanos = expiryNanos - nowNanos;
        long ageNanos = settings.requestTimeout().toNanos() - remainingNanos;
        return Math.max(PING_TIMEOUT_NANOS, Math.min(remainingNanos, PING_TIMEOUT_AGE_FACTOR * ageNanos));
    }

    private static void suspend(Endpoint endpoint, long nowNanos) {
        if (endpoint.state == State.SERVING) {
            endpoint.backOff(State.SUSPENDED, nowNanos);
        }
    }

    private void fail(Batch batch, Failure failure) {
        finish(batch);
        batch.fail(failure.reason(), failure.detail());
    }

    /** Precedes the callbacks, so that a request that they submit finds room. */
    private void finish(Batch batch) {
        forget(batch);
        queue.release(batch.getCount(), batch.payload.length);
    }

    private void forget(Batch batch) {
        batch.isFinished = true;
        unfinished.remove(batch);
        awaitingReplica.remove(batch);
        awaitingHandshake.remove(batch);
    }
}
