package io.cinnabar.client;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Deadlines;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.protocol.wire.ReplicaLoad;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.protocol.wire.ServingState;
import io.cinnabar.protocol.wire.Welcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A router connected to three serving replicas that do only what the test tells them. */
final class RouterFixture implements Network {
    static final long LOG_TIME = 5_000_000;
    static final String RESULT = "result";

    private static final List<String> MEMBERS = List.of("a:1", "b:1", "c:1");

    record SentFrame(Endpoint endpoint, int frameId, byte[] payload) {
        int countRequests() {
            return payload.length / Envelope.getLength(payload, 0);
        }
    }

    private record FixedOperation(boolean isCommand, int bodyBytes, boolean canGrowState) implements Operation<String> {
        FixedOperation(boolean isCommand) {
            this(isCommand, 0, isCommand);
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            int offset = Envelope.begin(writer, 1);
            Envelope.writeKey(writer, 1, Envelope.ALL_PARTS);
            if (isCommand) {
                Envelope.writeCommandFields(writer, offset, requestIdHigh, requestIdLow, deadline);
            }
            Envelope.end(writer.writeBytes(new byte[bodyBytes]), offset);
        }

        @Override
        public String decodeResult(ByteReader reader) {
            return RESULT;
        }
    }

    final Queue<SentFrame> requests = new ArrayDeque<>();
    final List<Endpoint> disconnected = new ArrayList<>();
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final ClientSettings settings;
    private final RequestQueue queue;
    private final Router router;
    private long nowNanos;
    private long dueNanos;

    RouterFixture() {
        this(1);
    }

    RouterFixture(long affinitySeed) {
        this(affinitySeed, null);
    }

    /** Replica N is in {@code site-N}. */
    RouterFixture(long affinitySeed, @Nullable String site) {
        settings = ClientSettings.builder().addresses(MEMBERS).site(site).build();
        queue = new RequestQueue(settings, () -> {});
        router = new Router(settings, this, queue, affinitySeed, new Random(1));
        advance();
        recoverEndpoints();
    }

    @Override
    public void connect(Endpoint endpoint, ClientHello hello) {
        if (!endpoints.contains(endpoint)) {
            endpoints.add(endpoint);
        }
    }

    @Override
    public void send(Endpoint endpoint, FrameType type, int frameId, byte[] payload) {
        if (type != FrameType.PING) {
            requests.add(new SentFrame(endpoint, frameId, payload.clone()));
        }
    }

    @Override
    public void disconnect(Endpoint endpoint, String reason) {
        disconnected.add(endpoint);
    }

    /** Answers every pending handshake and ping. */
    void recoverEndpoints() {
        recoverEndpoints(LOG_TIME);
    }

    void recoverEndpoints(long logTime) {
        ServingState serving = new ServingState(true, logTime);
        for (Endpoint endpoint : endpoints) {
            if (endpoint.state == Endpoint.State.CONNECTING) {
                Welcome welcome = new Welcome(
                        new UUID(1, 1),
                        endpoint.isReader() ? endpoint.replicaId : endpoint.index + 1,
                        Role.ADMIN,
                        serving,
                        MemberList.createInitial(MEMBERS),
                        "site-" + (endpoint.index + 1));
                router.handleFrame(endpoint, FrameType.WELCOME, 0, welcome.encode(), nowNanos);
            } else if (endpoint.state == Endpoint.State.PINGED) {
                router.handleFrame(
                        endpoint,
                        FrameType.PONG,
                        0,
                        serving.encode(new ByteWriter()).finish(),
                        nowNanos);
            }
        }
        advance();
    }

    /** Adds a request that leaves with the next {@link #submit}. */
    CompletableFuture<String> enqueue(boolean isCommand) {
        FutureCallback<String> future = new FutureCallback<>();
        enqueue(isCommand, future);
        return future;
    }

    void enqueue(boolean isCommand, ResultCallback<String> callback) {
        queue.add(
                new FixedOperation(isCommand), null, settings.requestTimeout().toMillis(), Batch.ANY_REPLICA, callback);
    }

    /** Is {@link #enqueue} for a command that cannot add to the state. */
    CompletableFuture<String> enqueueCancellation() {
        FutureCallback<String> future = new FutureCallback<>();
        queue.add(
                new FixedOperation(true, 0, false),
                null,
                settings.requestTimeout().toMillis(),
                Batch.ANY_REPLICA,
                future);
        return future;
    }

    CompletableFuture<String> submit(boolean isCommand) {
        CompletableFuture<String> future = enqueue(isCommand);
        submitQueued();
        return future;
    }

    CompletableFuture<String> submitRepeatableCommand(long extraRetentionMillis) {
        FutureCallback<String> future = new FutureCallback<>();
        long relativeDeadline = Deadlines.pack(settings.requestTimeout().toMillis(), extraRetentionMillis);
        queue.add(new FixedOperation(true), new UUID(1, 2), relativeDeadline, Batch.ANY_REPLICA, future);
        submitQueued();
        return future;
    }

    CompletableFuture<String> submitLargeCommand() {
        FutureCallback<String> future = new FutureCallback<>();
        queue.add(
                new FixedOperation(true, 128 * 1024, true),
                null,
                settings.requestTimeout().toMillis(),
                Batch.ANY_REPLICA,
                future);
        submitQueued();
        return future;
    }

    CompletableFuture<List<String>> submitTogether(int count, boolean isCommand) {
        ListCallback<String> callback = new ListCallback<>(count);
        queue.addIndivisibleReads(Collections.nCopies(count, new FixedOperation(isCommand)), callback);
        submitQueued();
        return callback.future;
    }

    void submitPinnedRead(int replicaId) {
        queue.add(new FixedOperation(false), null, 0, replicaId, new FutureCallback<>());
        submitQueued();
    }

    void receivePartialFrame(Endpoint endpoint) {
        router.handlePartialFrame(endpoint, nowNanos);
        advance();
    }

    SentFrame takeRequest() {
        return requests.remove();
    }

    /** Wakes the router only when it asked for that, so that a timer that it forgets fails the test. */
    void passMillis(long millis) {
        long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(millis);
        while (dueNanos <= endNanos) {
            nowNanos = dueNanos;
            advance();
        }
        nowNanos = endNanos;
    }

    void refuse(SentFrame request, Refusal refusal) {
        respond(request, FrameType.REFUSED, new ByteWriter().writeEnum(refusal));
    }

    void answer(SentFrame request, ResultCode code) {
        answer(request, code, LOG_TIME);
    }

    void answer(SentFrame request, ResultCode code, long logTime) {
        ByteWriter payload = new ByteWriter().writeLong(logTime);
        for (int index = 0; index < request.countRequests(); index++) {
            payload.writeInt(1).writeEnum(code);
        }
        respond(request, FrameType.RESULTS, payload);
    }

    void respond(SentFrame request, FrameType type, ByteWriter payload) {
        router.handleFrame(request.endpoint(), type, request.frameId(), payload.finish(), nowNanos);
        advance();
    }

    /** Tells the router that replica 1 leads, and that each replica has {@code activeClientCount} clients. */
    void announceLoad(int activeClientCount) {
        announceLoad(activeClientCount, false);
    }

    void announceLoad(int activeClientCount, boolean isLogRateHigh) {
        for (Endpoint endpoint : endpoints) {
            boolean isLeader = endpoint.replicaId == 1;
            byte[] payload = new ReplicaLoad(isLeader, activeClientCount, isLeader && isLogRateHigh).encode();
            router.handleFrame(endpoint, FrameType.LOAD, 0, payload, nowNanos);
        }
    }

    /** Announces the readers with these numbers. */
    void announceReaders(int... numbers) {
        List<ReaderList.Reader> readers = Arrays.stream(numbers)
                .mapToObj(number -> new ReaderList.Reader(ReaderIds.toMemberId(number), "reader:" + number, ""))
                .toList();
        router.handleFrame(
                endpoints.get(0),
                FrameType.READERS,
                0,
                new ReaderList(Arrays.stream(numbers).max().orElseThrow(), readers).encode(),
                nowNanos);
        advance();
    }

    List<Endpoint> listDialledReaders() {
        return endpoints.stream().filter(Endpoint::isReader).toList();
    }

    long getLingerMillis(long clockMillis) {
        return TimeUnit.NANOSECONDS.toMillis(router.getLingerNanos(TimeUnit.MILLISECONDS.toNanos(clockMillis)));
    }

    void closeConnection(Endpoint endpoint) {
        router.handleClosed(endpoint, new Endpoint.Failure(CinnabarException.Reason.UNAVAILABLE, "closed"), nowNanos);
        advance();
    }

    void submitQueued() {
        queue.drain(false, false).forEach(batch -> router.submit(batch, nowNanos));
        advance();
    }

    private void advance() {
        dueNanos = router.advance(nowNanos);
    }
}
