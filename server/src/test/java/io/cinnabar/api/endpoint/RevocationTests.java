package io.cinnabar.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.transport.security.SecurityFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationTests {
    @TempDir
    Path directory;

    @Test
    void aReplicaWithOldFilesRefusesARevokedTokenAsSoonAsItServes() throws Exception {
        try (ApiCluster cluster = new ApiCluster(directory, 3, true)) {
            String token = cluster.readToken("client-read.properties");
            Path security = CredentialIssuer.resolveSecurityDirectory(directory, 3);
            String oldTokens = Files.readString(security.resolve(SecurityFiles.TOKENS));
            CredentialIssuer.open(directory).revokeToken("read");
            for (int replicaId = 1; replicaId <= 3; replicaId++) {
                ApiClient client = cluster.connect(replicaId, token);
                await().until(() -> client.get("/v1/stations").response().statusCode() == 401);
            }
            Files.writeString(security.resolve(SecurityFiles.TOKENS), oldTokens);

            cluster.restart(3);

            assertThat(cluster.connect(3, token).get("/v1/stations").response().statusCode())
                    .isEqualTo(401);
            cluster.connect(3, cluster.readToken("client-sell.properties"))
                    .get("/v1/stations")
                    .expectStatus(200);
        }
    }
}
