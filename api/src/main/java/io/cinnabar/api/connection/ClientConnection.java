package io.cinnabar.api.connection;

import io.cinnabar.client.transport.FramedConnection;
import io.cinnabar.client.transport.Transport;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.ConnectionError.Code;
import io.cinnabar.protocol.wire.ConnectionException;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.InvalidRequest;
import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.protocol.wire.ReplicaLoad;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.protocol.wire.ServingState;
import io.cinnabar.protocol.wire.Welcome;
import io.cinnabar.replica.request.RefusalTimer;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.transport.security.Authenticator;
import io.cinnabar.transport.security.TokenIdentity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The replica's side of one client connection. It stops reading while too much is unanswered or unsent, so TCP slows
 * down a greedy or slow client and no other. Confined to the channel's event loop, except for {@link Response}.
 */
final class ClientConnection extends FramedConnection {
    private static final int MAX_EAGER_BYTES = 64 * 1024;
    private static final int PAUSE_UNSENT_BYTES = 4 * 1024 * 1024;

    /** Pausing does not bound the results of reads already in flight, which can be large; above this they are refused. */
    private static final int REFUSE_READS_UNSENT_BYTES = 32 * 1024 * 1024;

    private static final int TYPICAL_RESULT_BYTES = 40;

    /** A smaller change in the number of active clients is not announced. */
    private static final int MIN_LOAD_CHANGE = 4;

    /** The outcome of the handshake, and the authenticator that gave it. */
    private record Session(TokenIdentity token, String tokenName, Role role, Authenticator authenticator) {}

    private final ClientListener.Context context;
    private final ConnectionSupervisor supervisor;
    private final RequestValidator validator;
    private final boolean exceedsConnectionLimit;
    private final long acceptNanos = System.nanoTime();
    private final RefusalTimer refusals = new RefusalTimer(System::nanoTime);
    private final StartedScans scans = new StartedScans();
    private @Nullable Session session;
    private MemberList announcedMembers = MemberList.EMPTY;
    private boolean acceptsLoad;
    private boolean acceptsReaders;
    private boolean acceptsSplits;
    private boolean isOutdated;

    /** Of the last frame whose reads were partly skipped. */
    private int skippedFrameHash;

    private ReaderList announcedReaders = ReaderList.EMPTY;
    private ReplicaLoad announcedLoad = ReplicaLoad.IDLE_FOLLOWER;
    private long lastRequestNanos = acceptNanos;
    private int inFlightCount;
    private int inFlightBytes;
    private int adminRequestCount;
    private long commandCost;
    private long readCost;
    private long lastProgressNanos = acceptNanos;
    private boolean hasSentSinceCheck;
    private boolean isReading = true;

    ClientConnection(
            Channel channel,
            ClientListener.Context context,
            ConnectionSupervisor supervisor,
            RequestValidator validator,
            boolean exceedsConnectionLimit) {
        super(channel);
        this.context = context;
        this.supervisor = supervisor;
        this.validator = validator;
        this.exceedsConnectionLimit = exceedsConnectionLimit;
        whenClosed(() -> scans.endScans(context.handler()));
    }

    @Override
    public void channelRead(ChannelHandlerContext handlerContext, Object message) {
        int byteCount = ((ByteBuf) message).readableBytes();
        long earlierBytes = getBufferedBytes();
        super.channelRead(handlerContext, message);
        // One byte can allocate the buffer of a whole frame.
        supervisor.recordBufferedBytes(Math.max(byteCount, getBufferedBytes() - earlierBytes));
    }

    @Override
    protected void handleFrame(FrameType type, int frameId, byte[] payload) {
        Session current = session;
        if (current == null && type == FrameType.TOKEN_CHECK) {
            writeFrame(type, frameId, createTokenCheckResponse(new ByteReader(payload)));
            updateReading();
            return;
        } else if ((current == null) != (type == FrameType.HELLO)) {
            throw createUnexpectedFrameError(type);
        } else if (current == null) {
            handleHello(ClientHello.decode(payload));
            acceptsLoad = (frameId & ClientHello.ACCEPTS_LOAD) != 0;
            acceptsReaders = (frameId & ClientHello.ACCEPTS_READERS) != 0;
            acceptsSplits = (frameId & ClientHello.ACCEPTS_SPLITS) != 0;
            isOutdated = OutdatedClients.isOutdated(frameId);
            announceReaders(context.handler().getReaders());
            return;
        }
        Session refreshed = refreshSession(current);
        switch (type) {
            case COMMANDS, READS -> handleRequests(frameId, type == FrameType.COMMANDS, payload, refreshed);
            case ADMIN -> handleAdminRequest(frameId, payload, refreshed.role());
            case PING -> supervisor.answerPing(this);
            default -> throw createUnexpectedFrameError(type);
        }
        updateReading();
    }

    private byte[] createTokenCheckResponse(ByteReader request) {
        ByteWriter response = new ByteWriter()
                .writeByte(ReaderIds.toShortId(context.replicaId()))
                .writeBoolean(context.security().getAuthenticator().acceptsHash(request.readString()));
        if (request.getRemaining() > 0 && request.readBoolean()) {
            response.writeByte(context.listMembers().addressesById().size())
                    .writeLong(context.security().getGeneration());
        }
        if (request.getRemaining() > 0 && request.readBoolean()) {
            response.writeInt(context.replicaId())
                    .writeSizedBytes(context.handler().getReaders().encode())
                    .writeSizedBytes(context.listMembers().encode());
        } else if (!context.handler().getReaders().readers().isEmpty()) {
            // The sender would take the voters' answers for those of all replicas.
            throw new ConnectionException(
                    Code.UNSUPPORTED_VERSION, "this command line cannot ask the cluster's readers; upgrade it");
        }
        return response.finish();
    }

    @Override
    protected void handleBytesSent() {
        hasSentSinceCheck = true;
        updateReading();
    }

    void sendPong() {
        writeFrame(FrameType.PONG, 0, getServingState().encode(new ByteWriter()).finish());
    }

    /** Sends {@code members} if they differ from the last ones sent, so that the client finds a replaced replica. */
    void announceMembers(MemberList members) {
        if (session != null && !members.equals(announcedMembers)) {
            announcedMembers = members;
            writeFrame(FrameType.MEMBERS, 0, members.encode());
        }
    }

    @SuppressWarnings("ReferenceEquality") // A replica keeps one object until its readers change.
    void announceReaders(ReaderList readers) {
        if (acceptsReaders && readers != announcedReaders && readers.lastNumber() > 0) {
            announcedReaders = readers;
            writeFrame(FrameType.READERS, 0, readers.encode());
        }
    }

    /** Tells even an idle client of a change, because one that avoids the leader would not hear from it otherwise. */
    void announceLeadership() {
        if (supervisor.getLoad().isLeader() != announcedLoad.isLeader()) {
            announceLoad();
        }
    }

    /** Closes the connection if it has timed out or its token is no longer accepted. */
    void checkHealth(long nowNanos) {
        if (hasSentSinceCheck || getUnsentBytes() == 0) {
            hasSentSinceCheck = false;
            lastProgressNanos = nowNanos;
        }
        Session current = session;
        if (nowNanos - lastProgressNanos > context.settings().stallTimeout().toNanos()) {
            abort(new IOException("the client stopped reading"));
        } else if (current == null
                && nowNanos - acceptNanos
                        > context.settings().handshakeTimeout().toNanos()) {
            abort(new IOException("the handshake timed out"));
        } else if (current != null) {
            try {
                refreshSession(current);
            } catch (ConnectionException revoked) {
                refuse(revoked);
            }
        }
    }

    private void handleHello(ClientHello hello) {
        if (exceedsConnectionLimit) {
            throw new ConnectionException(
                    Code.TOO_MANY_CONNECTIONS,
                    "reached maxConnectionCount=" + context.settings().maxConnectionCount());
        }
        if (!hello.clusterId().equals(ClientHello.ANY_CLUSTER)
                && !hello.clusterId().equals(context.clusterId())) {
            throw new ConnectionException(
                    Code.WRONG_CLUSTER,
                    "expected clusterId=%s, but clusterId=%s".formatted(hello.clusterId(), context.clusterId()));
        }
        Session established = authenticate(TokenIdentity.fromHello(hello.token(), channel));
        session = established;
        setFrameLimits(Frame.MAX_REQUEST_BYTES, MAX_EAGER_BYTES);
        announcedMembers = context.listMembers();
        Welcome welcome = new Welcome(
                context.clusterId(),
                context.replicaId(),
                established.role(),
                getServingState(),
                announcedMembers,
                context.handler().getSiteName(),
                context.handler().getReaders().lastNumber());
        writeFrame(FrameType.WELCOME, 0, welcome.encode());
    }

    /** Authenticates again if the tokens have changed. */
    private Session refreshSession(Session current) {
        if (current.authenticator() == context.security().getAuthenticator()) {
            return current;
        }
        Session refreshed = authenticate(current.token());
        session = refreshed;
        return refreshed;
    }

    private Session authenticate(TokenIdentity token) {
        Authenticator authenticator = context.security().getAuthenticator();
        Role role = authenticator.findRole(token);
        if (role == null) {
            throw new ConnectionException(
                    Code.UNAUTHENTICATED,
                    token.owner().isEmpty() ? "a token is required" : "the token is unknown or revoked");
        }
        return new Session(token, authenticator.getTokenName(token), role, authenticator);
    }

    private void handleRequests(int frameId, boolean isCommand, byte[] envelopes, Session sender) {
        long nowNanos = System.nanoTime();
        supervisor.getActiveClientMeter().recordRequest(lastRequestNanos, nowNanos);
        lastRequestNanos = nowNanos;
        int count = RequestValidator.countEnvelopes(envelopes, isCommand);
        int burstCount = sender.authenticator().getBurstCount(sender.tokenName());
        // A client repeats a whole frame of reads if they must execute at one log position.
        boolean isSplit =
                count > burstCount && (isCommand ? acceptsSplits : Arrays.hashCode(envelopes) != skippedFrameHash);
        if (isSplit && isCommand) {
            refuseExcessCommands(frameId, burstCount, count);
        } else if (!sender.authenticator().tryAdmitRequests(sender.tokenName(), isSplit ? burstCount : count)) {
            sendOverloaded(frameId);
        } else if (isSplit) {
            skippedFrameHash = Arrays.hashCode(envelopes);
            submitRequests(frameId, false, selectFirst(envelopes, burstCount), burstCount, count - burstCount, sender);
        } else {
            submitRequests(frameId, isCommand, envelopes, count, 0, sender);
        }
    }

    /** The index of the first refused command tells the client how many a frame may have. */
    private void refuseExcessCommands(int frameId, int burstCount, int count) {
        String message = "the frame exceeds the token's rate=%d; lower maxBatchCount".formatted(burstCount);
        sendInvalid(
                frameId,
                IntStream.range(burstCount, count)
                        .mapToObj(index -> new InvalidRequest(index, Refusal.OVERLOADED, message))
                        .toList());
    }

    private static byte[] selectFirst(byte[] envelopes, int count) {
        int length = 0;
        for (int index = 0; index < count; index++) {
            length += Envelope.getLength(envelopes, length);
        }
        return Arrays.copyOf(envelopes, length);
    }

    /** {@code skippedCount} reads follow those in {@code envelopes}. They get an empty result, so the client sends them again. */
    private void submitRequests(
            int frameId, boolean isCommand, byte[] envelopes, int count, int skippedCount, Session sender) {
        List<InvalidRequest> invalidRequests =
                validator.findInvalidRequests(envelopes, isCommand, sender.role(), sender.tokenName());
        if (isOutdated && isCommand && invalidRequests.isEmpty()) {
            invalidRequests = OutdatedClients.findRefusedCommands(
                    envelopes, context.handler().getClusterVersion());
        }
        if (invalidRequests.isEmpty()) {
            Response response = beginResponse(frameId, isCommand, count, envelopes.length);
            response.skippedCount = skippedCount;
            if (!isCommand) {
                scans.recordReads(envelopes, validator);
            }
            context.handler()
                    .submit(new RequestBatch(
                            isCommand,
                            isCommand ? envelopes : RetailReads.restrictReads(envelopes, sender.tokenName()),
                            count,
                            sender.tokenName(),
                            response));
        } else if (RepeatedCommandLookup.isNeeded(invalidRequests)) {
            Response response = beginResponse(frameId, true, count, envelopes.length);
            context.handler()
                    .submit(RepeatedCommandLookup.createBatch(
                            envelopes, sender.tokenName(), invalidRequests, response, refused -> {
                                if (refused.isEmpty()) {
                                    context.handler()
                                            .submit(new RequestBatch(
                                                    true, envelopes, count, sender.tokenName(), response));
                                } else {
                                    response.post(
                                            FrameType.INVALID,
                                            new ByteWriter().writeList(refused, InvalidRequest::encode));
                                }
                            }));
        } else {
            // The client sends the others again, and they then get their lookup.
            sendInvalid(
                    frameId,
                    invalidRequests.stream()
                            .filter(request -> request.refusal() != Refusal.MEMORY_FULL)
                            .toList());
        }
    }

    private void handleAdminRequest(int frameId, byte[] payload, Role role) {
        ByteReader reader = new ByteReader(payload);
        AdminRequest request = AdminRequest.decode(reader);
        reader.requireEnd();
        Role requiredRole = request.action() == AdminRequest.Action.GET_STATUS ? Role.READ : Role.ADMIN;
        if (!role.includes(requiredRole)) {
            sendInvalid(frameId, List.of(RequestValidator.createForbidden(0, role, requiredRole)));
        } else if (request.action() == AdminRequest.Action.TRANSFER_LEADERSHIP
                && request.argument() != 0
                && !context.listMembers().addressesById().containsKey(request.argument())) {
            String message = "replicaId=%d is neither 0 nor among %s"
                    .formatted(
                            request.argument(),
                            context.listMembers().addressesById().keySet());
            sendInvalid(frameId, List.of(new InvalidRequest(0, Refusal.MALFORMED, message)));
        } else if (request.action() == AdminRequest.Action.REMOVE_READER && !ReaderIds.isReader(request.argument())) {
            sendInvalid(
                    frameId,
                    List.of(new InvalidRequest(
                            0,
                            Refusal.MALFORMED,
                            "memberId=%d is not that of a reader".formatted(request.argument()))));
        } else if (adminRequestCount > 0 && !supervisor.hasCapacityForAdminRequest()) {
            // A connection's first request is always admitted, so that a burst of others cannot keep an operator out.
            sendOverloaded(frameId);
        } else {
            addAdminRequests(1);
            context.handler().administer(request, beginResponse(frameId, false, 1, payload.length)::onStatus);
        }
    }

    private void addAdminRequests(int count) {
        adminRequestCount += count;
        supervisor.addAdminRequests(count);
    }

    /** Precedes results, with which it shares a packet. */
    private void announceLoadChange() {
        ReplicaLoad load = supervisor.getLoad();
        if (Math.abs(load.activeClientCount() - announcedLoad.activeClientCount()) >= MIN_LOAD_CHANGE
                || load.isLogRateHigh() != announcedLoad.isLogRateHigh()) {
            announceLoad();
        }
    }

    private void announceLoad() {
        if (acceptsLoad) {
            announcedLoad = supervisor.getLoad();
            writeFrame(FrameType.LOAD, 0, announcedLoad.encode());
        }
    }

    private void sendOverloaded(int frameId) {
        writeFrame(
                FrameType.REFUSED,
                frameId,
                new ByteWriter(1).writeEnum(Refusal.OVERLOADED).finish());
    }

    private void sendInvalid(int frameId, List<InvalidRequest> requests) {
        writeFrame(
                FrameType.INVALID,
                frameId,
                new ByteWriter().writeList(requests, InvalidRequest::encode).finish());
    }

    private Response beginResponse(int frameId, boolean isCommand, int count, int byteCount) {
        Response response = new Response(frameId, isCommand, count, byteCount);
        response.addToInFlight(1);
        return response;
    }

    private void updateReading() {
        boolean shouldRead = inFlightCount < Frame.MAX_IN_FLIGHT_COUNT
                && inFlightBytes < Frame.MAX_IN_FLIGHT_BYTES
                && getUnsentBytes() < PAUSE_UNSENT_BYTES;
        if (shouldRead != isReading) {
            isReading = shouldRead;
            channel.config().setAutoRead(shouldRead);
        }
    }

    /** Reads the log time second, so that it is current whenever the replica is reported to serve. */
    private ServingState getServingState() {
        return new ServingState(
                context.handler().canAnnounceLogTime(), context.handler().getLogTime());
    }

    /** Encodes the answer to one frame on the handler's thread, and writes it on the event loop. */
    private final class Response implements RequestBatch.Callback {
        private final int frameId;
        private final boolean isCommand;
        private final int count;
        private final int byteCount;
        private final long earlierCost;
        private int skippedCount;

        Response(int frameId, boolean isCommand, int count, int byteCount) {
            this.frameId = frameId;
            this.isCommand = isCommand;
            this.count = count;
            this.byteCount = byteCount;
            this.earlierCost = isCommand ? commandCost : readCost;
        }

        /** Adds the frame to the connection's totals if {@code sign} is 1, and removes it if it is -1. */
        void addToInFlight(int sign) {
            inFlightCount += sign * count;
            inFlightBytes += sign * byteCount;
            int cost = sign * RequestBatch.computeCost(count, byteCount);
            if (isCommand) {
                commandCost += cost;
            } else {
                readCost += cost;
            }
        }

        @Override
        public long getClientOutstandingBytes() {
            return earlierCost;
        }

        @Override
        public long getClientWaitMillis() {
            return refusals.getWaitMillis(isCommand);
        }

        @Override
        public void onResults(RequestBatch.Results results) {
            refusals.recordResults(isCommand);
            ByteWriter payload = new ByteWriter(Long.BYTES + count * TYPICAL_RESULT_BYTES);
            payload.writeLong(context.handler().getLogTime());
            supervisor
                    .getResultQueue()
                    .postResults(
                            isCommand,
                            count,
                            results,
                            payload,
                            filled -> write(
                                    FrameType.RESULTS,
                                    skippedCount == 0
                                            ? filled
                                            : filled.writeBytes(new byte[skippedCount * Integer.BYTES])));
        }

        @Override
        public void onRefused(Refusal refusal) {
            refusals.recordRefusal(isCommand, refusal);
            ByteWriter payload = new ByteWriter(1).writeEnum(refusal.getWireValue());
            if (channel.eventLoop().inEventLoop()) {
                // As tasks, the refusals of all readable connections would accumulate before any is counted.
                write(FrameType.REFUSED, payload);
            } else {
                post(FrameType.REFUSED, payload);
            }
        }

        void onStatus(ReplicaStatus status) {
            ByteWriter payload = new ByteWriter();
            status.encode(payload);
            post(FrameType.STATUS, payload);
        }

        private void post(FrameType type, ByteWriter payload) {
            Transport.tryExecute(channel.eventLoop(), () -> write(type, payload));
        }

        private void write(FrameType type, ByteWriter payload) {
            if (type == FrameType.RESULTS && !isCommand && getUnsentBytes() > REFUSE_READS_UNSENT_BYTES) {
                onRefused(Refusal.OVERLOADED);
                return;
            }
            announceLoadChange();
            writeFrame(type, frameId, payload.getArray(), payload.getLength());
            addToInFlight(-1);
            if (type == FrameType.STATUS) {
                addAdminRequests(-1);
            }
            updateReading();
            supervisor.recordBufferedBytes(payload.getLength());
        }
    }
}
