package io.cinnabar.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.transport.Transport;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.transport.security.ServerSecurity;
import io.cinnabar.transport.security.TokenIdentity;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Connections and limits, with raw sockets and stub routes. */
class HttpServerTests {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
    private static final int BUDGET_BYTES = 300_000;
    private static final String BLOCKING_READ = "GET /blocking HTTP/1.1\r\n\r\n";
    private static final String PENDING_READ = "GET /pending/A HTTP/1.1\r\n\r\n";

    /** The first read of an unknown target counts as small, and the others fill the thread of large reads. */
    private static final int PENDING_READ_COUNT = 1 + ReadThreads.MAX_STARTED_COUNT;

    private static final String POST = "POST /echo HTTP/1.1\r\nContent-Type: application/json\r\n";

    private final ReplicaAddress address = FreePorts.findAddress();
    private final List<AutoCloseable> resources = new ArrayList<>();
    private final AtomicInteger handledCount = new AtomicInteger();
    private final CompletableFuture<Response> delayedResponse = new CompletableFuture<>();

    @TempDir
    Path directory;

    @AfterEach
    void closeResources() throws Exception {
        delayedResponse.cancel(false);
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void answersPipelinedRequestsInOrderAndOneAtATime() throws IOException {
        startServer(10, LONG_TIMEOUT);
        StringBuilder requests = new StringBuilder("GET /delayed HTTP/1.1\r\n\r\n");
        for (int index = 0; index < 1000; index++) {
            requests.append("GET /names/").append(index).append(" HTTP/1.1\r\n\r\n");
        }
        Socket socket = send(requests.toString());
        await().during(Duration.ofMillis(200)).until(() -> handledCount.get() == 1);

        delayedResponse.complete(createText("first"));
        assertThat(readResponse(socket)).endsWith("first");
        for (int index = 0; index < 1000; index++) {
            assertThat(readResponse(socket)).endsWith("\r\n" + index);
        }
    }

    @Test
    @ExpectedToFail(value = "the end of the input closes the channel", withExceptions = AssertionError.class)
    void answersARequestThatAHalfCloseFollows() throws IOException {
        startServer(10, LONG_TIMEOUT);
        Socket socket = send("GET /delayed HTTP/1.1\r\n\r\n");
        await().until(() -> handledCount.get() == 1);

        socket.shutdownOutput();
        // The server has one I/O thread, so it sees the end of the input before it answers a later connection.
        readResponse(send("GET /names/a HTTP/1.1\r\n\r\n"));
        delayedResponse.complete(createText("done"));

        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).endsWith("done");
    }

    @Test
    void tellsAnHttp10ClientWhetherTheConnectionPersists() throws IOException {
        startServer(10, LONG_TIMEOUT);
        Socket socket = send("GET /names/a HTTP/1.0\r\nConnection: keep-alive\r\n\r\nGET /names/b HTTP/1.0\r\n\r\n");
        assertThat(readResponse(socket)).contains("connection: keep-alive");
        assertThat(readResponse(socket)).contains("connection: close");
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void sendsTheDateAndAnEncodedInstance() throws IOException {
        startServer(10, LONG_TIMEOUT);
        assertThat(readResponse(send("GET /Zürich/%C3%BC/<a>?b HTTP/1.1\r\n\r\n")))
                .containsPattern("date: \\w{3}, \\d\\d \\w{3} \\d{4} \\d\\d:\\d\\d:\\d\\d GMT\r\n")
                .contains("\"instance\":\"/Z%C3%BCrich/%C3%BC/%3Ca%3E\"");
    }

    @Test
    void theAuthorityOfAnAbsoluteTargetOverridesTheHost() throws IOException {
        startServer(10, LONG_TIMEOUT);
        assertThat(readResponse(send("GET HTTP://localhost:1/names/a HTTP/1.1\r\nHost: shop.example\r\n\r\n")))
                .startsWith("HTTP/1.1 200")
                .endsWith("\r\na");
        assertThat(readResponse(send("GET http://shop.example/names/a HTTP/1.1\r\nHost: localhost\r\n\r\n")))
                .startsWith("HTTP/1.1 403");
    }

    @Test
    void sendsPartsAsChunksAndClosesAfterAFailedOne() throws IOException {
        HttpServer server = startServer(10, LONG_TIMEOUT);
        assertThat(
                        send("GET /parts/end HTTP/1.1\r\n\r\nHEAD /parts/end HTTP/1.1\r\n\r\nGET /parts/fail HTTP/1.1\r\n\r\n")
                                .getInputStream())
                .asString(UTF_8)
                .containsOnlyOnce("\r\n\r\n5\r\nstart\r\n3\r\nend\r\n0\r\n\r\nHTTP/1.1 200")
                .endsWith("\r\n\r\n5\r\nstart\r\n");
        assertThat(send("GET /parts/end HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")
                        .getInputStream())
                .asString(UTF_8)
                .endsWith("connection: close\r\n\r\nstartend");
        assertThat(server.getBufferedBytes()).isZero();
    }

    @Test
    void answersCommandsWhileReadsOccupyTheirThread() throws IOException {
        startServer(10, LONG_TIMEOUT);
        List<Socket> readers = List.of(send(BLOCKING_READ), send(BLOCKING_READ));
        await().until(() -> handledCount.get() == 2);

        assertThat(readResponse(send(POST + "Content-Length: 2\r\n\r\n{}"))).startsWith("HTTP/1.1 200");

        delayedResponse.complete(createText("done"));
        for (Socket reader : readers) {
            assertThat(readResponse(reader)).endsWith("done");
        }
    }

    @Test
    void startsFurtherReadsOnlyAfterEarlierOnesAndIfTheirClientWaits() throws IOException {
        HttpServer server = startServer(1000, LONG_TIMEOUT);
        startPendingReads();
        send(PENDING_READ).close();
        Socket waitingClient = send(PENDING_READ);
        await().during(Duration.ofMillis(200)).until(() -> server.getConnectionCount() == PENDING_READ_COUNT + 1);
        assertThat(handledCount).hasValue(PENDING_READ_COUNT);

        delayedResponse.complete(createText("done"));
        assertThat(readResponse(waitingClient)).endsWith("done");
        assertThat(handledCount).hasValue(PENDING_READ_COUNT + 1);
    }

    @Test
    void startsAReadDuringABurstOnItsOwnRoute() throws IOException {
        startServer(1000, LONG_TIMEOUT);
        startPendingReads();

        send(PENDING_READ.replace("/A", "/B"));

        await().atMost(Duration.ofSeconds(2)).until(() -> handledCount.get() > PENDING_READ_COUNT);
    }

    @Test
    void answersSmallReadsWhileKnownLargeOnesBlockTheirThread() {
        ReadThreads threads =
                new ReadThreads(new HttpSettings(1, 10, BUDGET_BYTES, BUDGET_BYTES, LONG_TIMEOUT, LONG_TIMEOUT));
        resources.add(() -> threads.getEventLoopGroups().forEach(Transport::shutDown));
        long largeTarget = Hashes.mixBits(1);
        Response large = createText("x".repeat(ReadClassifier.MAX_SMALL_RESPONSE_BYTES + 1));
        threads.submit("/seats", largeTarget, _ -> completedFuture(large), () -> true)
                .join();

        threads.submit("/seats", largeTarget, _ -> completedFuture(delayedResponse.join()), () -> true);

        for (int count = 0; count < 2; count++) {
            assertThat(threads.submit(
                            "/seats", Hashes.mixBits(2), _ -> completedFuture(createText("small")), () -> true))
                    .succeedsWithin(LONG_TIMEOUT);
        }
    }

    @Test
    void startsASmallReadDuringABurstOfLargeOnes() throws IOException {
        startServer(1000, LONG_TIMEOUT);
        startPendingReads();

        send("GET /small HTTP/1.1\r\n\r\n");

        await().atMost(Duration.ofSeconds(2)).until(() -> handledCount.get() > PENDING_READ_COUNT);
    }

    @Test
    void refusesAReadWhoseWaitExceedsTheTimeout() throws Exception {
        Duration timeout = Duration.ofMillis(1);
        ReadThreads threads = new ReadThreads(new HttpSettings(1, 10, BUDGET_BYTES, BUDGET_BYTES, timeout, timeout));
        resources.add(() -> threads.getEventLoopGroups().forEach(Transport::shutDown));
        threads.getEventLoopGroups().getFirst().execute(delayedResponse::join);
        CompletableFuture<Response> response =
                threads.submit("/late", Hashes.mixBits(1), _ -> completedFuture(createText("late")), () -> true);
        Thread.sleep(timeout.multipliedBy(2));

        delayedResponse.complete(createText("done"));
        assertThatThrownBy(response::join).hasCauseInstanceOf(ProblemException.class);
    }

    private void startPendingReads() throws IOException {
        for (int index = 0; index < PENDING_READ_COUNT; index++) {
            send(PENDING_READ);
        }
        await().until(() -> handledCount.get() == PENDING_READ_COUNT);
    }

    @Test
    void boundsTheReadsOfClosedConnections() throws IOException {
        HttpServer server = startServer(1, LONG_TIMEOUT);
        Socket reader = send(BLOCKING_READ);
        await().until(() -> handledCount.get() == 1);
        reader.close();
        await().until(() -> server.getConnectionCount() == 0);

        Socket socket = send(BLOCKING_READ);
        assertThat(readResponse(socket)).contains("503", "reads in progress");

        delayedResponse.complete(createText("done"));
        await().pollInSameThread().until(() -> {
            socket.getOutputStream().write(BLOCKING_READ.getBytes(UTF_8));
            return readResponse(socket).endsWith("done");
        });
    }

    @Test
    void stopsReadingFromAClientThatDoesNotWait() throws IOException {
        startServer(10, LONG_TIMEOUT);
        Socket socket = send("GET /delayed HTTP/1.1\r\n\r\n");
        byte[] requests = "GET /names/a HTTP/1.1\r\n\r\n".repeat(4000).getBytes(UTF_8);
        AtomicLong sentBytes = new AtomicLong();
        Thread.ofPlatform().daemon().start(() -> {
            try {
                while (sentBytes.addAndGet(requests.length) < 200_000_000) {
                    socket.getOutputStream().write(requests);
                }
            } catch (IOException closed) {
                sentBytes.set(0);
            }
        });
        await().during(Duration.ofSeconds(1)).until(() -> sentBytes.get() > 0 && sentBytes.get() < 50_000_000);
        assertThat(readResponse(send("GET /names/other HTTP/1.1\r\n\r\n"))).endsWith("other");
    }

    @Test
    void refusesALargeBodyBeforeItIsSent() throws IOException {
        startServer(10, LONG_TIMEOUT);
        assertThat(readResponse(send(POST + "Expect: 100-continue\r\nContent-Length: 99999999999\r\n\r\n")))
                .contains("413", "connection: close", "body-too-large", "NOT_APPLIED");
    }

    @Test
    void deliversTheRefusalToAClientThatSendsItsWholeBodyFirst() throws IOException {
        HttpServer server = startServer(10, LONG_TIMEOUT);
        String chunks = ("1000\r\n" + "x".repeat(4096) + "\r\n").repeat(2000);
        Socket socket =
                send(POST + "Transfer-Encoding: chunked\r\n\r\n" + chunks + "0\r\n\r\nGET /names/a HTTP/1.1\r\n\r\n");
        assertThat(readResponse(socket)).startsWith("HTTP/1.1 503").contains("overloaded");
        await().until(() -> server.getConnectionCount() == 0);
        assertThat(server.getBufferedBytes()).isZero();
        assertThat(handledCount).hasValue(0);
    }

    @Test
    void limitsTheNumberOfHeaderAndTrailerFields() throws IOException {
        startServer(10, LONG_TIMEOUT);
        String allowed = "GET /names/a HTTP/1.1\r\n" + "a:b\r\n".repeat(100) + "\r\n";
        Socket socket = send(allowed + allowed);
        assertThat(readResponse(socket)).startsWith("HTTP/1.1 200");
        assertThat(readResponse(socket)).startsWith("HTTP/1.1 200");

        String excess = "a:b\r\n".repeat(101) + "\r\n";
        assertThat(readResponse(send("GET /names/a HTTP/1.1\r\n" + excess))).startsWith("HTTP/1.1 431");
        assertThat(readResponse(send(POST + "Transfer-Encoding: chunked\r\n\r\n0\r\n" + excess)))
                .startsWith("HTTP/1.1 431");
    }

    @Test
    void sendsTheResponsesInProgressBeforeItCloses() throws IOException {
        HttpServer server = startServer(10, LONG_TIMEOUT);
        Socket socket = send("GET /delayed HTTP/1.1\r\n\r\n");
        await().until(() -> handledCount.get() == 1);

        Thread closer = Thread.ofPlatform().start(() -> {
            server.drain(LONG_TIMEOUT);
            server.close();
        });
        await().until(() -> closer.getState() == Thread.State.TIMED_WAITING || !closer.isAlive());
        delayedResponse.complete(createText("done"));

        assertThat(readResponse(socket)).contains("connection: close").endsWith("done");
        await().until(() -> !closer.isAlive());
    }

    @Test
    void refusesARequestWhoseTokenIsRevokedBeforeItsBodyArrives() throws IOException {
        ServerSecurity security = startTlsServer();
        Socket socket = sendWithToken(POST + "Expect: 100-continue\r\nContent-Length: 2\r\n");
        assertThat(readResponse(socket)).startsWith("HTTP/1.1 100");

        revokeToken(security);
        socket.getOutputStream().write("{}".getBytes(UTF_8));

        assertThat(readResponse(socket)).startsWith("HTTP/1.1 401");
        assertThat(handledCount).hasValue(0);
    }

    @Test
    void withholdsWhatARequestReadsAfterItsTokenIsRevoked() throws IOException {
        ServerSecurity security = startTlsServer();
        Socket waiting = sendWithToken("GET /delayed HTTP/1.1\r\n");
        Socket streaming = sendWithToken("GET /parts/delayed HTTP/1.1\r\nConnection: close\r\n");
        await().until(() -> handledCount.get() == 2);

        revokeToken(security);
        delayedResponse.complete(createText("later"));

        assertThat(readResponse(waiting)).startsWith("HTTP/1.1 401");
        assertThat(streaming.getInputStream()).asString(UTF_8).doesNotContain("later");
    }

    @Test
    void acceptsChunksAfterContinue() throws IOException {
        startServer(10, LONG_TIMEOUT);
        Socket socket = send(POST + "Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n");
        assertThat(readResponse(socket)).startsWith("HTTP/1.1 100");
        socket.getOutputStream().write("2\r\nab\r\n1\r\nc\r\n0\r\n\r\n".getBytes(UTF_8));
        assertThat(readResponse(socket)).endsWith("\r\nabc");
    }

    @Test
    void refusesLargeBodiesWhileTheirBudgetIsUsed() throws IOException {
        HttpServer server = startServer(10, LONG_TIMEOUT);
        Socket slowClient = send(POST + "Content-Length: 250000\r\n\r\n");
        await().until(() -> server.getBufferedBytes() == 250_000);

        assertThat(readResponse(send(POST + "Content-Length: 100000\r\n\r\n"))).contains("503", "retry-after: 1");
        assertThat(readResponse(send("GET /large HTTP/1.1\r\n\r\n"))).startsWith("HTTP/1.1 200");
        assertThat(readResponse(send(POST + "Content-Length: 2\r\n\r\n{}"))).startsWith("HTTP/1.1 200");

        slowClient.close();
        await().until(() -> server.getBufferedBytes() == 0);
    }

    @Test
    void countsAParsedBodyByItsObjectsUntilTheResponse() throws IOException {
        startServer(10, LONG_TIMEOUT);
        String body = "[" + "\"1\",".repeat(5000) + "\"1\"]";
        String request = POST.replace("/echo", "/parse") + "Content-Length: " + body.length() + "\r\n\r\n" + body;
        Socket waitingClient = send(request);
        await().until(() -> handledCount.get() == 1);

        assertThat(readResponse(send(request))).contains("503", "overloaded", "NOT_APPLIED");

        delayedResponse.complete(createText("done"));
        assertThat(readResponse(waitingClient)).endsWith("done");
        assertThat(readResponse(send(request))).endsWith("done");
    }

    @Test
    void slowReadersDisplaceLargeReadsFirstAndNeverBodies() throws IOException {
        HttpServer server = startServer(1000, LONG_TIMEOUT);
        String largeRead = "GET /large HTTP/1.1\r\n\r\n";
        String largeCommand = "DELETE /large HTTP/1.1\r\n\r\n";
        stallResponse(server, largeRead, 200_000);
        assertThat(readResponse(send(largeRead))).startsWith("HTTP/1.1 503");
        assertThat(readResponse(send(largeCommand))).startsWith("HTTP/1.1 200");

        stallResponse(server, largeCommand, 400_000);
        stallResponse(server, largeCommand, 600_000);
        assertThat(readResponse(send(largeCommand))).startsWith("HTTP/1.1 503").contains("outcome-unknown");
        assertThat(readResponse(send(POST + "Content-Length: 9000\r\nExpect: 100-continue\r\n\r\n")))
                .startsWith("HTTP/1.1 100");
    }

    /** Repeats {@code request} on one connection, without reading, until the socket accepts no further response. */
    private void stallResponse(HttpServer server, String request, long expectedBytes) throws IOException {
        send(request.repeat(600));
        await().during(Duration.ofMillis(500)).until(() -> server.getBufferedBytes() == expectedBytes);
    }

    @Test
    void closesConnectionsThatStall() throws IOException {
        HttpServer server = startServer(10, Duration.ofMillis(200));
        assertThat(send("").getInputStream().read()).isEqualTo(-1);
        assertThat(send(POST + "Content-Length: 9000\r\n\r\n{").getInputStream().read())
                .isEqualTo(-1);
        send("GET /large HTTP/1.1\r\n\r\n".repeat(600));
        await().until(() ->
                handledCount.get() > 0 && server.getConnectionCount() == 0 && server.getBufferedBytes() == 0);
        assertThat(handledCount.get()).isLessThan(600);
    }

    @Test
    void tellsAConnectionBeyondTheLimitToRetry() throws IOException {
        startServer(1, LONG_TIMEOUT);
        assertThat(readResponse(send("GET /names/a HTTP/1.1\r\n\r\n"))).startsWith("HTTP/1.1 200");
        assertThat(readResponse(send("GET /names/a HTTP/1.1\r\n\r\n"))).contains("503", "maxConnectionCount=1");
    }

    @Test
    void refusesALargeHeader() throws IOException {
        startServer(10, LONG_TIMEOUT);
        assertThat(readResponse(send("GET /names/a HTTP/1.1\r\nA: " + "a".repeat(9000) + "\r\n\r\n")))
                .contains("431");
        assertThat(readResponse(send("GET /names/" + "a".repeat(5000) + " HTTP/1.1\r\n\r\n")))
                .contains("431");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET /names/a%2Fb+c%20d HTTP/1.1 | Host: localhost:1        | 200 | a/b+c d
            GET /names/Zürich HTTP/1.0      | Host: [::1]              | 200 | Zürich
            GET /names/%zz HTTP/1.1         | Host: localhost          | 400 | invalid-request
            GET /names/a?x=1 HTTP/1.1       | Host: localhost          | 400 | parameter=x
            NONSENSE                        | Host: localhost          | 400 | invalid-request
            GET /absent HTTP/1.1            | Host: localhost          | 404 | path-not-found
            GET /echo HTTP/1.1              | Host: localhost          | 405 | allow: POST
            OPTIONS /echo HTTP/1.1          | Origin: http://a.example | 405 | method-not-allowed
            GET /names/a HTTP/1.1           | Host: a.example:7102     | 403 | cross-origin-request
            GET /names/a HTTP/1.1           | Origin: http://a.example | 403 | cross-origin-request
            POST /echo HTTP/1.1             | Content-Type: text/plain | 415 | unsupported-media-type
            POST /echo HTTP/1.1             | Host: localhost          | 415 | unsupported-media-type
            POST /echo HTTP/1.1             | Content-Type: Application/JSON; charset=utf-8 | 200 | text/plain
            GET /defect HTTP/1.1            | Host: localhost          | 500 | UNKNOWN
            """)
    void checksTheRequestHead(String requestLine, String header, int expectedStatus, String expectedText)
            throws IOException {
        startServer(10, LONG_TIMEOUT);
        assertThat(readResponse(send(requestLine + "\r\n" + header + "\r\n\r\n")))
                .startsWith("HTTP/1.1 " + expectedStatus)
                .contains(expectedText)
                .doesNotContainIgnoringCase("access-control");
    }

    private HttpServer startServer(int maxConnectionCount, Duration timeout) throws IOException {
        return startServer(
                maxConnectionCount,
                timeout,
                ServerSecurity.load(directory, new ClusterConfiguration(UUID.randomUUID(), List.of(address)), 1, 0));
    }

    private HttpServer startServer(int maxConnectionCount, Duration timeout, ServerSecurity security)
            throws IOException {
        HttpServer server = new HttpServer(
                address,
                security,
                new HttpSettings(1, maxConnectionCount, BUDGET_BYTES, BUDGET_BYTES, timeout, timeout));
        resources.add(server);
        Route.Handler large = request -> completedFuture(createText("x".repeat(200_000)));
        server.listen(
                List.of(
                        createRoute(
                                "GET",
                                "/names/{name}",
                                request -> completedFuture(
                                        createText(request.pathParameters().getFirst()))),
                        createRoute(
                                "POST",
                                "/echo",
                                request -> completedFuture(createText(new String(request.body(), UTF_8)))),
                        createRoute(
                                "GET",
                                "/delayed",
                                request -> delayedResponse.thenApplyAsync(response -> response, request.eventLoop())),
                        createRoute("POST", "/parse", request -> {
                            request.parseBody(String[].class);
                            return delayedResponse.thenApplyAsync(response -> response, request.eventLoop());
                        }),
                        Route.createRead("GET", "/blocking", Role.READ, request -> {
                            handledCount.incrementAndGet();
                            return completedFuture(delayedResponse.join());
                        }),
                        Route.createRead("GET", "/pending/{name}", Role.READ, request -> {
                            handledCount.incrementAndGet();
                            return delayedResponse.thenApplyAsync(response -> response, request.eventLoop());
                        }),
                        Route.createRead("GET", "/small", Role.READ, request -> {
                            handledCount.incrementAndGet();
                            return completedFuture(createText("small"));
                        }),
                        createRoute(
                                "GET",
                                "/parts/delayed",
                                request -> completedFuture(new Response(
                                        200, "text/plain", "start".getBytes(UTF_8), Map.of(), () -> delayedResponse))),
                        createRoute(
                                "GET",
                                "/parts/{last}",
                                request -> completedFuture(new Response(
                                        200,
                                        "text/plain",
                                        "start".getBytes(UTF_8),
                                        Map.of(),
                                        () -> request.pathParameters().contains("end")
                                                ? completedFuture(createText("end"))
                                                : CompletableFuture.failedFuture(new IllegalStateException())))),
                        createRoute("GET", "/large", large),
                        createRoute("DELETE", "/large", large),
                        createRoute(
                                "GET",
                                "/defect",
                                request -> CompletableFuture.failedFuture(new IllegalStateException()))),
                (route, status) -> {});
        return server;
    }

    private ServerSecurity startTlsServer() throws IOException {
        ClusterConfiguration cluster = new ClusterConfiguration(UUID.randomUUID(), List.of(address));
        CredentialIssuer.format(directory, cluster, true);
        ServerSecurity security =
                ServerSecurity.load(CredentialIssuer.resolveSecurityDirectory(directory, 1), cluster, 1, 0);
        resources.add(security);
        startServer(10, Duration.ofHours(1), security);
        return security;
    }

    private String readToken() throws IOException {
        return ClientSettings.load(directory.resolve("client-sell.properties")).token();
    }

    private Socket sendWithToken(String head) throws IOException {
        SslContext tls = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("ca.pem").toFile())
                .build();
        return send(
                ((JdkSslContext) tls).context().getSocketFactory().createSocket(),
                head + "Authorization: Bearer " + readToken() + "\r\n\r\n");
    }

    private void revokeToken(ServerSecurity security) throws IOException {
        TokenIdentity token = TokenIdentity.fromToken(readToken());
        CredentialIssuer.open(directory).revokeToken("sell");
        await().until(() -> security.getAuthenticator().findRole(token) == null);
    }

    private Route createRoute(String method, String path, Route.Handler handler) {
        return new Route(method, path, method.equals("GET") ? Role.READ : Role.SELL, request -> {
            handledCount.incrementAndGet();
            return handler.handle(request);
        });
    }

    private static Response createText(String text) {
        return new Response(200, "text/plain", text.getBytes(UTF_8), Map.of());
    }

    private Socket send(String text) throws IOException {
        return send(new Socket(), text);
    }

    private Socket send(Socket socket, String text) throws IOException {
        resources.add(socket);
        socket.connect(address.resolveHttpAddress());
        socket.setSoTimeout(20_000);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    private static String readResponse(Socket socket) throws IOException {
        InputStream input = socket.getInputStream();
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
            byte[] next = input.readNBytes(1);
            if (next.length == 0) {
                throw new EOFException("head=" + head);
            }
            head.append(new String(next, ISO_8859_1));
        }
        Matcher length = Pattern.compile("content-length: (\\d+)").matcher(head);
        return head + new String(input.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0), UTF_8);
    }
}
