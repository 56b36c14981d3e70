package io.cinnabar.api.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Needs curl and jq. */
@Tag("full")
class CurlExampleTests {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theExampleSellsAndCancels(boolean useTls, @TempDir Path directory) throws Exception {
        try (ApiCluster cluster = new ApiCluster(directory, 1, useTls)) {
            ProcessBuilder builder = new ProcessBuilder(
                            "../examples/booking.sh",
                            cluster.connect(1, null).getBaseUri().toString())
                    .redirectErrorStream(true);
            if (useTls) {
                builder.environment().put("CINNABAR_TOKEN", cluster.readToken("client.properties"));
                builder.environment()
                        .put("CURL_CA_BUNDLE", directory.resolve("ca.pem").toString());
            }
            Process script = builder.start();
            String output = new String(script.getInputStream().readAllBytes(), UTF_8);
            assertThat(script.waitFor()).as(output).isZero();
            assertThat(output)
                    .containsSubsequence(
                            "Bern: 4",
                            "Held A/11, A/12",
                            "seat-unavailable",
                            "PURCHASED by Ada",
                            "Bern: 2",
                            "CANCELLED",
                            "Bern: 4",
                            "REMOVED");
        }
    }
}
