package io.cinnabar.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cinnabar.api.http.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three replicas with TLS behind Debian's nginx and HAProxy, with the configurations in {@code deploy/}. */
@Tag("full")
class ProxyTests {
    private static final String NGINX_MAIN_CONFIGURATION = """
            daemon off; master_process off; pid nginx.pid;
            events {}
            http {
                access_log off;
                client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;
                uwsgi_temp_path uwsgi; scgi_temp_path scgi;
                include nginx.conf;
            }
            """;

    @TempDir
    Path directory;

    /** Without the text that matches {@code removedPattern}, nginx uses HTTP/1.0, and HAProxy checks with OPTIONS. */
    @ParameterizedTest
    @CsvSource({"nginx.conf, ''", "nginx.conf, proxy_(http_version|set_header) .*", "haproxy.cfg, GET"})
    void salesContinueWhileAReplicaIsDown(String fileName, String removedPattern) throws Exception {
        try (ApiCluster cluster = new ApiCluster(directory, 3, true)) {
            int port = FreePorts.findAddress().port();
            String configuration = Files.readString(Path.of("../deploy", fileName))
                    .replaceAll(removedPattern, "")
                    .replace("*:443", "127.0.0.1:" + port)
                    .replace("proxy.pem", "replica-1/security/replica.pem")
                    .replace("/etc/cinnabar", directory.toString());
            for (int replicaId = 1; replicaId <= 3; replicaId++) {
                configuration = configuration.replaceFirst(
                        "\\w\\.example:7102",
                        cluster.connect(replicaId, null).getBaseUri().getAuthority());
            }
            Process proxy = startProxy(Files.writeString(directory.resolve(fileName), configuration));
            try {
                ApiClient client = cluster.connectToPort(port, cluster.readToken("client.properties"));
                await().atMost(Duration.ofSeconds(30))
                        .ignoreExceptions()
                        .untilAsserted(() -> client.get("/readyz").expectStatus(200));
                IntStream.range(0, 20).parallel().forEach(index -> loadAndSell(client, "before" + index));

                cluster.getServer(cluster.getServer(1).getReplica().isLeader() ? 2 : 1)
                        .close();

                IntStream.range(0, 20).parallel().forEach(index -> loadAndSell(client, "after" + index));
                assertThat(client.get("/v1/departures?limit=all")
                                .expectStatus(200)
                                .get("departures")
                                .values())
                        .hasSize(40)
                        .allMatch(row -> row.get("has_bookings").asBoolean());
            } finally {
                proxy.destroyForcibly().waitFor();
            }
        }
    }

    private static void loadAndSell(ApiClient client, String train) {
        client.loadDeparture(train);
        String body = "{'lines': [" + ApiClient.formatLine(train, "") + "]}";
        String key = UUID.randomUUID().toString();
        ApiClient.Reply sale = client.send("POST", "/v1/bookings", body, key);
        assertThat(client.send("POST", "/v1/bookings", body, key).expectStatus(201))
                .isEqualTo(sale.expectStatus(201));
        client.get(sale.getHeader("location")).expectStatus(200);
    }

    private Process startProxy(Path file) throws IOException {
        List<String> command = file.endsWith("haproxy.cfg")
                ? List.of("/usr/sbin/haproxy", "-db", "-f", file.toString())
                : List.of(
                        "/usr/sbin/nginx",
                        "-e",
                        "stderr",
                        "-p",
                        directory.toString(),
                        "-c",
                        Files.writeString(directory.resolve("main.conf"), NGINX_MAIN_CONFIGURATION)
                                .toString());
        return new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }
}
