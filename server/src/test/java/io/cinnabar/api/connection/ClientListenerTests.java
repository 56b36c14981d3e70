package io.cinnabar.api.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.ConnectionError;
import io.cinnabar.protocol.wire.ConnectionError.Code;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.ReplicaLoad;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.server.network.Echo;
import io.cinnabar.server.network.FakeHandler;
import io.cinnabar.server.network.RawConnection;
import io.cinnabar.server.network.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a listener does with clients that break the protocol or its limits. */
@Timeout(60)
final class ClientListenerTests {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);
    private static final long MAX_BUFFERED_BYTES = ClientListenerSettings.DEFAULT.maxBufferedBytes();
    private static final byte[] ONE_COMMAND = Echo.createCommand(1).encodeCopies(1);

    private TestCluster cluster;

    @BeforeEach
    void formatCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 1, false);
    }

    @AfterEach
    void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void refusesAnUnknownVersionAndRequestsBeforeTheHandshake() throws IOException {
        FakeHandler handler = cluster.startListeners().getFirst();
        byte[] hello = new ClientHello(ClientHello.ANY_CLUSTER, "").encode();
        Bytes.putShort(hello, Integer.BYTES, 99);
        RawConnection newer = cluster.openRawConnection();
        newer.sendFrame(FrameType.HELLO, 0, hello);
        assertThat(newer.readError())
                .isEqualTo(
                        new ConnectionError(Code.UNSUPPORTED_VERSION, "expected protocol version=1, but version=99"));
        newer.assertClosed();

        RawConnection early = cluster.openRawConnection();
        early.sendFrame(FrameType.COMMANDS, 1, ONE_COMMAND);
        assertThat(early.readError().code()).isEqualTo(Code.MALFORMED);
        assertThat(handler.batches).isEmpty();
    }

    @Test
    void refusesFramesBeyondEachLimitAndIgnoresWhatFollows() throws IOException {
        FakeHandler handler = cluster.startListeners().getFirst();
        List<byte[]> frames = List.of(
                new ByteWriter()
                        .writeInt(Frame.MAX_REQUEST_BYTES + 1)
                        .writeEnum(FrameType.COMMANDS)
                        .writeInt(1)
                        .finish(),
                new ByteWriter()
                        .writeInt(-1)
                        .writeEnum(FrameType.COMMANDS)
                        .writeInt(1)
                        .finish(),
                new ByteWriter().writeInt(0).writeByte(200).writeInt(1).finish(),
                RawConnection.encodeFrame(FrameType.COMMANDS, 1, new byte[0]),
                RawConnection.encodeFrame(FrameType.COMMANDS, 1, Arrays.copyOf(ONE_COMMAND, ONE_COMMAND.length - 1)),
                RawConnection.encodeFrame(
                        FrameType.COMMANDS, 1, Echo.createCommand(1).encodeCopies(Frame.MAX_COMMAND_COUNT + 1)),
                RawConnection.encodeFrame(
                        FrameType.READS, 1, Echo.createRead(1).encodeCopies(Frame.MAX_READ_COUNT + 1)),
                RawConnection.encodeFrame(FrameType.PEER_MESSAGE, 1, ONE_COMMAND));
        for (byte[] frame : frames) {
            RawConnection connection = cluster.openRawConnection().completeHandshake();
            connection.sendBytes(new ByteWriter()
                    .writeBytes(frame)
                    .writeBytes(RawConnection.encodeFrame(FrameType.COMMANDS, 2, ONE_COMMAND))
                    .finish());
            assertThat(connection.readError().code()).isEqualTo(Code.MALFORMED);
        }
        assertThat(handler.batches).isEmpty();
    }

    @Test
    void reportsTheWaitFromARefusalToTheNextResult() throws Exception {
        FakeHandler handler = cluster.startListeners().getFirst();
        RawConnection connection = cluster.openRawConnection().completeHandshake();
        List<Long> waitMillis = new CopyOnWriteArrayList<>();
        handler.behavior = batch -> {
            waitMillis.add(batch.callback().getClientWaitMillis());
            if (waitMillis.size() == 1) {
                batch.callback().onRefused(Refusal.OVERLOADED);
            } else {
                FakeHandler.answerBatch(batch);
            }
        };

        for (int frameId = 1; frameId <= 3; frameId++) {
            connection.sendFrame(FrameType.COMMANDS, frameId, ONE_COMMAND);
            connection.readFrame();
            Thread.sleep(5);
        }

        assertThat(waitMillis).map(Long::signum).containsExactly(0, 1, 0);
    }

    @Test
    void acceptsAFrameThatArrivesByteByByte() throws IOException {
        cluster.startListeners();
        RawConnection connection = cluster.openRawConnection().completeHandshake();
        for (byte value : RawConnection.encodeFrame(
                FrameType.COMMANDS, 42, Echo.createCommand(1).encodeCopies(20))) {
            connection.sendBytes(new byte[] {value});
        }
        RawConnection.Response response = connection.readFrame();
        assertThat(response.type()).isEqualTo(FrameType.RESULTS);
        assertThat(response.frameId()).isEqualTo(42);
    }

    @Test
    void answersEveryMutatedFrameAndSubmitsOnlyValidEnvelopes() throws IOException {
        FakeHandler handler = cluster.startListeners().getFirst();
        Random random = new Random(20270107);
        Set<FrameType> responseTypes = EnumSet.noneOf(FrameType.class);
        RawConnection connection = cluster.openRawConnection().completeHandshake();
        for (int iteration = 0; iteration < 3000; iteration++) {
            byte[] payload = new Echo(random.nextBoolean(), 1, random.nextInt(4)).encodeCopies(1 + random.nextInt(3));
            for (int mutationCount = random.nextInt(4); mutationCount > 0; mutationCount--) {
                payload[random.nextInt(payload.length)] =
                        (byte) (random.nextBoolean() ? random.nextInt(4) : random.nextInt());
            }
            FrameType type = List.of(FrameType.COMMANDS, FrameType.READS, FrameType.ADMIN)
                    .get(random.nextInt(9) / 4);
            connection.sendFrame(type, iteration, payload);
            FrameType responseType = connection.readFrame().type();
            responseTypes.add(responseType);
            if (responseType == FrameType.ERROR) {
                connection.close();
                connection = cluster.openRawConnection().completeHandshake();
            }
        }
        assertThat(responseTypes).containsExactlyInAnyOrder(FrameType.RESULTS, FrameType.INVALID, FrameType.ERROR);
        for (RequestBatch batch : handler.batches) {
            int offset = 0;
            for (int index = 0; index < batch.count(); index++) {
                new Echo.Validator().validate(batch.envelopes(), offset, batch.isCommand());
                offset += Envelope.validate(batch.envelopes(), offset, batch.envelopes().length, batch.isCommand());
            }
            assertThat(offset).isEqualTo(batch.envelopes().length);
        }
    }

    @Test
    void pausesAGreedyClientWithoutDelayingAnother() throws Exception {
        FakeHandler handler = cluster.startListener(
                1, new ClientListenerSettings(1, 10, MAX_BUFFERED_BYTES, LONG_TIMEOUT, LONG_TIMEOUT));
        handler.behavior = batch -> {
            if (!batch.isCommand()) {
                FakeHandler.answerBatch(batch);
            }
        };
        RawConnection greedy = cluster.openRawConnection().completeHandshake();
        int frameCount = 200;
        Thread sender =
                startSending(greedy, FrameType.COMMANDS, Echo.createCommand(1).encodeCopies(1024), frameCount);
        await().until(() -> handler.getRequestCount() >= Frame.MAX_IN_FLIGHT_COUNT);

        RawConnection other = cluster.openRawConnection().completeHandshake();
        for (int frameId = 0; frameId < 200; frameId++) {
            other.sendFrame(FrameType.READS, frameId, Echo.createRead(1).encodeCopies(1));
            assertThat(other.readFrame().type()).isEqualTo(FrameType.RESULTS);
        }
        assertThat(handler.getRequestCount()).isLessThan(2 * Frame.MAX_IN_FLIGHT_COUNT);

        handler.behavior = FakeHandler::answerBatch;
        handler.batches.stream().filter(RequestBatch::isCommand).toList().forEach(FakeHandler::answerBatch);
        for (int index = 0; index < frameCount; index++) {
            assertThat(greedy.readFrame().type()).isEqualTo(FrameType.RESULTS);
        }
        sender.join();
    }

    @Test
    void refusesReadsWhoseResultsASlowClientLetsAccumulate() throws IOException {
        FakeHandler handler = cluster.startListener(
                1, new ClientListenerSettings(1, 10, MAX_BUFFERED_BYTES, LONG_TIMEOUT, LONG_TIMEOUT));
        handler.behavior = batch -> {};
        RawConnection slow = cluster.openRawConnection().completeHandshake();
        int frameCount = 100;
        for (int frameId = 0; frameId < frameCount; frameId++) {
            slow.sendFrame(FrameType.READS, frameId, Echo.createRead(1).encodeCopies(1));
        }
        await().until(() -> handler.getRequestCount() == frameCount);
        RawConnection other = cluster.openRawConnection().completeHandshake();
        for (RequestBatch batch : handler.batches) {
            FakeHandler.answerBatch(batch, 1024 * 1024);
            // The pong shows that the only event loop has taken the result, so none is skipped.
            other.sendFrame(FrameType.PING, 0, new byte[0]);
            assertThat(other.readFrame().type()).isEqualTo(FrameType.PONG);
        }

        Set<FrameType> responseTypes = EnumSet.noneOf(FrameType.class);
        for (int index = 0; index < frameCount; index++) {
            responseTypes.add(slow.readFrame().type());
        }
        assertThat(responseTypes).containsExactlyInAnyOrder(FrameType.RESULTS, FrameType.REFUSED);
    }

    @Test
    void skipsReadsWhoseResultsOutrunTheEventLoop() throws IOException {
        FakeHandler handler = cluster.startListeners().getFirst();
        int frameCount = 100;
        // This runs on the event loop, which therefore sends nothing until all are answered.
        handler.behavior = last -> {
            if (handler.batches.size() == frameCount) {
                handler.batches.forEach(batch -> FakeHandler.answerBatch(batch, 1024 * 1024));
            }
        };
        RawConnection connection = cluster.openRawConnection().completeHandshake();
        for (int frameId = 0; frameId < frameCount; frameId++) {
            connection.sendFrame(FrameType.READS, frameId, Echo.createRead(1).encodeCopies(1));
        }
        int skippedCount = 0;
        for (int index = 0; index < frameCount; index++) {
            skippedCount += connection.readFrame().payload().length == Long.BYTES + Integer.BYTES ? 1 : 0;
        }
        assertThat(skippedCount).isBetween(frameCount - 4, frameCount - 1);
    }

    @Test
    void closesAClientThatStopsReading() throws IOException {
        FakeHandler handler = cluster.startListener(
                1, new ClientListenerSettings(1, 10, MAX_BUFFERED_BYTES, LONG_TIMEOUT, SHORT_TIMEOUT));
        handler.behavior = batch -> FakeHandler.answerBatch(batch, 32 * 1024 * 1024);
        cluster.openRawConnection().completeHandshake().sendFrame(FrameType.COMMANDS, 1, ONE_COMMAND);
        await().until(() -> cluster.getListener(1).getConnectionCount() == 0);
    }

    @Test
    void closesTheLargestConnectionAboveTheMemoryLimit() throws IOException {
        cluster.startListener(1, new ClientListenerSettings(1, 10, 512 * 1024, LONG_TIMEOUT, LONG_TIMEOUT));
        RawConnection small = cluster.openRawConnection().completeHandshake();
        RawConnection large = cluster.openRawConnection().completeHandshake();
        large.sendBytes(Arrays.copyOf(RawConnection.encodeFrame(FrameType.COMMANDS, 1, new byte[1_000_000]), 600_000));
        await().until(() -> cluster.getListener(1).getConnectionCount() == 1);
        small.sendFrame(FrameType.COMMANDS, 1, ONE_COMMAND);
        assertThat(small.readFrame().type()).isEqualTo(FrameType.RESULTS);
    }

    @Test
    void boundsUnansweredAdminRequestsButAdmitsTheFirstOfEachConnection() throws IOException {
        FakeHandler handler = cluster.startListener(
                1, new ClientListenerSettings(1, 10, MAX_BUFFERED_BYTES, LONG_TIMEOUT, LONG_TIMEOUT));
        handler.answersAdminRequests = false;
        ByteWriter request = new ByteWriter();
        AdminRequest.GET_STATUS.encode(request);
        RawConnection greedy = cluster.openRawConnection().completeHandshake();
        for (int frameId = 0; frameId <= ConnectionSupervisor.MAX_ADMIN_REQUEST_COUNT; frameId++) {
            greedy.sendFrame(FrameType.ADMIN, frameId, request.toByteArray());
        }
        greedy.sendFrame(FrameType.PING, 0, new byte[0]);
        assertThat(greedy.readFrame().type()).isEqualTo(FrameType.REFUSED);
        assertThat(handler.adminRequests).hasSize(ConnectionSupervisor.MAX_ADMIN_REQUEST_COUNT);

        handler.answersAdminRequests = true;
        RawConnection operator = cluster.openRawConnection().completeHandshake();
        for (int frameId = 0; frameId < 2; frameId++) {
            operator.sendFrame(FrameType.ADMIN, frameId, request.toByteArray());
            assertThat(operator.readFrame().type()).isEqualTo(FrameType.STATUS);
        }
    }

    @Test
    void countsTheBufferOfAPartialFrameBeforeItReadsTheNextConnection() throws IOException {
        FakeHandler handler =
                cluster.startListener(1, new ClientListenerSettings(1, 100, 256 * 1024, LONG_TIMEOUT, LONG_TIMEOUT));
        List<RawConnection> connections = new ArrayList<>();
        for (int index = 0; index < 21; index++) {
            connections.add(cluster.openRawConnection().completeHandshake());
        }
        CompletableFuture<Void> allSent = new CompletableFuture<>();
        List<Integer> connectionCounts = new CopyOnWriteArrayList<>();
        // This runs on the event loop, which then reads all connections without a sweep between them.
        handler.behavior = _ -> {
            allSent.join();
            connectionCounts.add(cluster.getListener(1).getConnectionCount());
        };
        connections.removeFirst().sendFrame(FrameType.COMMANDS, 1, ONE_COMMAND);
        await().until(() -> handler.batches.size() == 1);
        byte[] partialFrame = Arrays.copyOf(
                RawConnection.encodeFrame(FrameType.COMMANDS, 2, new byte[64 * 1024]), Frame.HEADER_BYTES + 1);
        RawConnection last = connections.removeLast();
        for (RawConnection connection : connections) {
            connection.sendBytes(partialFrame);
        }
        last.sendFrame(FrameType.COMMANDS, 1, ONE_COMMAND);

        allSent.complete(null);

        await().until(() -> connectionCounts.size() == 2);
        assertThat(connectionCounts.getLast()).isLessThan(21);
    }

    @Test
    void closesAConnectionWithoutAHandshake() throws IOException {
        cluster.startListener(1, new ClientListenerSettings(1, 10, MAX_BUFFERED_BYTES, SHORT_TIMEOUT, LONG_TIMEOUT));
        cluster.openRawConnection().assertClosed();
    }

    @Test
    void refusesConnectionsBeyondTheLimit() throws IOException {
        cluster.startListener(1, new ClientListenerSettings(1, 1, MAX_BUFFERED_BYTES, LONG_TIMEOUT, LONG_TIMEOUT));
        cluster.openRawConnection().completeHandshake();
        RawConnection excess = cluster.openRawConnection();
        excess.sendFrame(FrameType.HELLO, 0, new ClientHello(ClientHello.ANY_CLUSTER, "").encode());
        assertThat(excess.readError().code()).isEqualTo(Code.TOO_MANY_CONNECTIONS);
    }

    @Test
    void announcesLeadershipOnlyToClientsThatAcceptIt() throws IOException {
        FakeHandler handler = cluster.startListeners().getFirst();
        RawConnection older = cluster.openRawConnection().completeHandshake();
        RawConnection newer = cluster.openRawConnection();
        newer.sendFrame(
                FrameType.HELLO, ClientHello.ACCEPTS_LOAD, new ClientHello(ClientHello.ANY_CLUSTER, "").encode());
        assertThat(newer.readFrame().type()).isEqualTo(FrameType.WELCOME);

        handler.isLeader = true;
        assertThat(ReplicaLoad.decode(newer.readFrame().payload())).isEqualTo(new ReplicaLoad(true, 0, false));
        older.sendFrame(FrameType.COMMANDS, 1, ONE_COMMAND);
        assertThat(older.readFrame().type()).isEqualTo(FrameType.RESULTS);
    }

    @Test
    void announcesAHighLogRateBeforeResults() throws IOException {
        FakeHandler handler = cluster.startListeners().getFirst();
        RawConnection connection = cluster.openRawConnection();
        connection.sendFrame(
                FrameType.HELLO, ClientHello.ACCEPTS_LOAD, new ClientHello(ClientHello.ANY_CLUSTER, "").encode());
        connection.readFrame();
        handler.isLeader = true;
        connection.readFrame();

        handler.isLogRateHigh = true;
        RawConnection.Response frame;
        do {
            connection.sendFrame(FrameType.COMMANDS, 1, ONE_COMMAND);
            frame = connection.readFrame();
        } while (frame.type() == FrameType.RESULTS);

        assertThat(ReplicaLoad.decode(frame.payload()).isLogRateHigh()).isTrue();
    }

    @Test
    void namesTheAddressThatIsInUse() throws IOException {
        cluster.startListeners();
        assertThatThrownBy(cluster::startListeners)
                .isInstanceOf(IOException.class)
                .hasMessageContaining(cluster.configuration.getAddress(1).toString());
    }

    private static Thread startSending(RawConnection connection, FrameType type, byte[] payload, int frameCount) {
        return Thread.ofPlatform().daemon().start(() -> {
            try {
                for (int frameId = 0; frameId < frameCount; frameId++) {
                    connection.sendFrame(type, frameId, payload);
                }
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
    }
}
