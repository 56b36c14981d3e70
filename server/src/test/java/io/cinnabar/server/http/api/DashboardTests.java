package io.cinnabar.server.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.admin.RecoveryStatus;
import io.cinnabar.protocol.admin.ReplicaHealth;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.server.config.ClusterConfiguration;
import io.cinnabar.server.config.ReplicaAddress;
import io.cinnabar.server.http.FreePorts;
import io.cinnabar.server.http.HttpServer;
import io.cinnabar.server.http.HttpSettings;
import io.cinnabar.server.http.Response;
import io.cinnabar.server.http.Route;
import io.cinnabar.server.security.ServerSecurity;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
class DashboardTests {
    private static final String MARKUP_TRAIN = "<img src=x onerror=document.title='run'>";

    @TempDir
    Path directory;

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
            browser.submitText("#token", cluster.readToken("client-read.properties"));

            browser.waitForText("#tolerance", "^1$");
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
            browser.waitForText("#tolerance", "No quorum");
            cluster.getServer(1).close();
            browser.waitForText("#error", "does not answer");
        }
    }

    /** A real recovery of a test's state ends within one poll, so the data of this one is scripted. */
    @Test
    void theSegmentMapFollowsARecovery() throws Exception {
        ReplicaAddress address = FreePorts.findAddress();
        ClusterConfiguration cluster = new ClusterConfiguration(UUID.randomUUID(), List.of(address));
        AtomicInteger pendingCount = new AtomicInteger(75);
        List<Route> routes = new ArrayList<>(StaticFiles.loadRoutes());
        routes.add(new Route(
                "GET",
                "/v1/cluster",
                null,
                request -> CompletableFuture.completedFuture(describeRecovery(pendingCount.get()))));
        try (HttpServer server =
                        new HttpServer(address, ServerSecurity.load(directory, cluster, 1, 0), HttpSettings.DEFAULT);
                Browser browser = new Browser()) {
            server.listen(routes, (route, status) -> {});
            browser.openPage(URI.create(
                    "http://localhost:" + address.resolveHttpAddress().getPort() + "/"));
            String readCells =
                    "[...document.querySelectorAll('.segment-map div')].map(cell => cell.style.getPropertyValue('--loaded')).join()";

            browser.waitForText("#recoveries", "transfer, 125 of 200 segments");
            assertThat(browser.evaluateScript(readCells).asString()).isEqualTo("100%,25%");
            pendingCount.set(10);
            browser.waitForText("#recoveries", "190 of 200");
            assertThat(browser.evaluateScript(readCells).asString()).isEqualTo("100%,90%");
            pendingCount.set(0);
            browser.waitForText("#recoveries", "No replica is recovering");
        }
    }

    private static Response describeRecovery(int pendingCount) {
        boolean isDone = pendingCount == 0;
        RecoveryStatus recovery = new RecoveryStatus("transfer", pendingCount, List.of(1000L), 0, List.of());
        ReplicaStatus status = new ReplicaStatus(
                1,
                ReplicaStatus.Role.FOLLOWER,
                1,
                2,
                isDone,
                isDone,
                0,
                0,
                0,
                0,
                0,
                0,
                false,
                0,
                200,
                0,
                0,
                List.of(),
                recovery,
                ReplicaHealth.fromFlags(isDone, isDone, "1.0.0"));
        byte[] segmentMap = {100, (byte) (100 - pendingCount)};
        ClusterEndpoint.Member member =
                new ClusterEndpoint.Member(1, "a:1", StatusBody.from(status), List.of(), List.of(), segmentMap);
        return Response.createJson(new ClusterEndpoint.ClusterBody(
                new UUID(0, 0), 1, SalesState.RUNNING, "", List.of(), 1, 1, 0, List.of(member), List.of(), List.of()));
    }
}
