package io.cinnabar.api.endpoint;

import static io.cinnabar.api.endpoint.Statuses.createHealth;
import static io.cinnabar.api.endpoint.Statuses.createStatus;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.api.http.FreePorts;
import io.cinnabar.api.http.HttpServer;
import io.cinnabar.api.http.HttpSettings;
import io.cinnabar.api.http.Response;
import io.cinnabar.api.http.Route;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.admin.ClusterHealth;
import io.cinnabar.protocol.admin.MembershipStatus;
import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.transport.security.ServerSecurity;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
class DashboardTests {
    private static final String MARKUP_TRAIN = "<img src=x onerror=document.title='run'>";

    @TempDir
    Path directory;

    private volatile List<ReplicaStatus> statuses = List.of();
    private final AtomicLong responseCount = new AtomicLong();

    @Test
    void showsARealClusterAfterSignInAndFollowsItsFailures() throws Exception {
        try (ApiCluster cluster = new ApiCluster(directory, 3, true);
                Browser browser = new Browser();
                ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor()) {
            ApiClient client = cluster.connect(1, cluster.readToken("client.properties"));
            String departure =
                    client.loadDeparture(URLEncoder.encode(MARKUP_TRAIN, UTF_8).replace("+", "%20"));
            load.scheduleWithFixedDelay(
                    () -> client.send("PUT", departure + "/sales", "{'open': true}", null),
                    0,
                    20,
                    TimeUnit.MILLISECONDS);

            browser.openPage(client.getBaseUri().resolve("/"));
            browser.waitForText("#sign-in", "Token");
            browser.submitText("#token", "wrong");
            browser.waitForText("#error", "unknown or revoked");
            browser.evaluateScript("document.getElementById('token').value = 'x'.repeat(9000)");
            browser.evaluateScript("document.getElementById('error').textContent = ''");
            browser.submitText("#token", "");
            browser.waitForText("#error", "unknown or revoked");
            browser.submitText("#token", cluster.readToken("client-read.properties"));

            browser.waitForText("#tolerance", "^1$");
            browser.waitForText("#sales", "Sales are running");
            browser.waitForText("#replicas", "leader");
            browser.waitForText("#command-rate", "^[1-9]");
            browser.waitForText("#command-p99", " ms$");
            browser.waitForText("#hot-trains", Pattern.quote(MARKUP_TRAIN));
            assertThat(browser.evaluateScript("document.images.length").asInt()).isZero();
            assertThat(browser.evaluateScript("performance.getEntriesByType('resource').map(entry => entry.name)"))
                    .isNotEmpty()
                    .allMatch(url -> url.asString().startsWith(client.getBaseUri() + "/"));

            cluster.getServer(3).close();
            browser.waitForText("#replicas", "unreachable");
            browser.waitForText("#tolerance", "^0$");
            cluster.getServer(2).close();
            browser.waitForText("#sales", "Sales have stopped");
            cluster.getServer(1).close();
            browser.waitForText("#error", "does not answer");
            browser.waitForText("#cluster", "^$");
        }
    }

    /** A real recovery of a test's state ends within one poll, so the data of these states is scripted. */
    @Test
    void showsRecoveriesAndEveryVerdict() throws Exception {
        ReplicaAddress address = FreePorts.findAddress();
        ClusterConfiguration cluster = new ClusterConfiguration(UUID.randomUUID(), List.of(address));
        List<Route> routes = new ArrayList<>(StaticFiles.loadRoutes());
        routes.add(
                new Route("GET", "/v1/cluster", null, request -> CompletableFuture.completedFuture(describeCluster())));
        try (HttpServer server =
                        new HttpServer(address, ServerSecurity.load(directory, cluster, 1, 0), HttpSettings.DEFAULT);
                Browser browser = new Browser()) {
            server.listen(routes, (route, status) -> {});
            statuses = List.of(
                    createRecovering("transfer", 3, 1000),
                    createComplete(2, SalesState.RUNNING),
                    createComplete(3, SalesState.RUNNING));
            browser.openPage(URI.create(
                    "http://localhost:" + address.resolveHttpAddress().getPort() + "/"));
            String readCells =
                    "[...document.querySelectorAll('.segment-map div')].map(cell => cell.style.getPropertyValue('--loaded')).join()";

            browser.waitForText("#recoveries", "transfer, 1 of 4 partitions loaded");
            browser.waitForText("#tolerance-note", "3 of 3 replicas vote\\s+2 of 3 are complete copies");
            assertThat(browser.evaluateScript(readCells).asString()).isEqualTo("0%,0%,0%,100%");
            browser.waitForText("#command-rate", "^3,000$");
            setFirstStatus(createRecovering("transfer", 1, 1000));
            browser.waitForText("#recoveries", "3 of 4");
            assertThat(browser.evaluateScript(readCells).asString()).isEqualTo("0%,100%,100%,100%");

            setFirstStatus(createRecovering("transfer", 0, 5000));
            browser.waitForText("#recoveries", "transfer, 0 log entries to apply; .* left, about 12 s");
            assertThat(browser.evaluateScript("document.querySelector('progress').position")
                            .asDouble())
                    .isEqualTo(0.25);

            setFirstStatus(createRecovering("replay", 0, 2000));
            browser.waitForText("#recoveries", "replay, 3,000 log entries to apply");
            assertThat(browser.evaluateScript("document.querySelector('progress').position")
                            .asDouble())
                    .isEqualTo(0.25);

            setFirstStatus(createStatus(1, false, createHealth(SalesState.RUNNING, false, true)));
            browser.waitForText("#warnings", "A sync hangs on replica 1");
            browser.waitForText("#recoveries", "No replica is recovering");

            statuses = List.of(createComplete(1, SalesState.RUNNING));
            browser.waitForText("#replicas", "unreachable");
            browser.waitForText("#tolerance", "^0$");
            browser.waitForText("#sales", "Sales are running");

            for (SalesState sales : List.of(SalesState.MEMORY_FULL, SalesState.DISK_FULL, SalesState.STALLED)) {
                statuses = List.of(createComplete(1, sales), createComplete(2, sales), createComplete(3, sales));
                browser.waitForText("#sales", "Sales have stopped: " + sales.getDescription());
            }
        }
    }

    private void setFirstStatus(ReplicaStatus status) {
        statuses = List.of(status, statuses.get(1), statuses.get(2));
    }

    private static ReplicaStatus createComplete(int replicaId, SalesState sales) {
        return createStatus(replicaId, true, createHealth(sales, true, false));
    }

    private static ReplicaStatus createRecovering(String route, int pendingCount, long appliedIndex) {
        RecoveryStatus recovery = new RecoveryStatus(
                route, pendingCount, List.of(0L, 1000L), 1000, List.of(), new RecoveryStatus.Remainder(3000, 12L));
        return createStatus(1, true, createHealth(SalesState.RECOVERING, false, false), appliedIndex, recovery);
    }

    /** The replicas after the last of {@link #statuses} are unreachable. */
    private Response describeCluster() {
        List<ReplicaStatus> answers = statuses;
        // By its own clock, each replica answers 1,000 commands a second, whenever the responses arrive.
        long countsMillis = 60_000 * responseCount.incrementAndGet();
        List<ClusterEndpoint.Member> members = new ArrayList<>();
        for (ReplicaStatus status : answers) {
            byte[] segmentMap = new byte[4];
            Arrays.fill(segmentMap, status.recovery().pendingSegmentCount(), segmentMap.length, (byte) 100);
            members.add(new ClusterEndpoint.Member(
                    status.replicaId(),
                    "a:1",
                    StatusBody.from(status),
                    countsMillis,
                    List.of(countsMillis),
                    List.of(),
                    segmentMap));
        }
        while (members.size() < 3) {
            members.add(new ClusterEndpoint.Member(members.size() + 1, "a:1", null, null, null, null, null));
        }
        ClusterHealth health = ClusterHealth.evaluate(answers, 3, Instant.now());
        return Response.createJson(new ClusterEndpoint.ClusterBody(
                new UUID(0, 0),
                1,
                health.sales(),
                health.summary(),
                health.warnings(),
                health.votingCount(),
                health.completeCount(),
                health.failureTolerance(),
                ClusterEndpoint.MembershipBody.from(MembershipStatus.createInitial(3)),
                members,
                List.of(),
                List.of(),
                List.of(0.001)));
    }
}
