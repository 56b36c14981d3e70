package io.cinnabar.api.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Needs curl, jq, Maven and Python. */
@Tag("full")
class HttpExampleTests {
    private static final String OPENAPI_FILE = "../api/src/main/resources/io/cinnabar/api/endpoint/openapi.yaml";

    @TempDir
    static Path environmentDirectory;

    @BeforeAll
    static void installPythonClient() throws Exception {
        ProcessBuilder builder =
                new ProcessBuilder("../examples/python/install", environmentDirectory.toString(), OPENAPI_FILE);
        // An index that is unreachable would otherwise take 8 s for each package.
        builder.environment().put("PIP_RETRIES", "0");
        runProgram(builder);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void curlExampleSellsAndCancels(boolean useTls, @TempDir Path directory) throws Exception {
        checkExample(useTls, directory, "CURL_CA_BUNDLE", "../examples/booking.sh");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pythonExampleSellsAndCancels(boolean useTls, @TempDir Path directory) throws Exception {
        String python = environmentDirectory.resolve("bin/python").toString();
        checkExample(useTls, directory, "CINNABAR_CA", python, "../examples/python/booking.py");
    }

    private static void checkExample(boolean useTls, Path directory, String authorityVariable, String... command)
            throws Exception {
        try (ApiCluster cluster = new ApiCluster(directory, 1, useTls)) {
            ProcessBuilder builder = new ProcessBuilder(command);
            builder.command().add(cluster.connect(1, null).getBaseUri().toString());
            if (useTls) {
                builder.environment().put("CINNABAR_TOKEN", cluster.readToken("client.properties"));
                builder.environment()
                        .put(authorityVariable, directory.resolve("ca.pem").toString());
            }
            assertThat(runProgram(builder))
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

    private static String runProgram(ProcessBuilder builder) throws Exception {
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
