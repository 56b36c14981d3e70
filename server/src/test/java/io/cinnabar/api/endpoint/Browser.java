package io.cinnabar.api.endpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cinnabar.api.http.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Headless Chromium, through the WebDriver protocol of the {@code chromedriver} on the PATH. */
final class Browser implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String ENTER_KEY = "\uE007";

    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Process driver;
    private String baseUrl;

    Browser() throws IOException {
        int port = FreePorts.findAddress().port();
        baseUrl = "http://127.0.0.1:" + port;
        driver = new ProcessBuilder("chromedriver", "--port=" + port)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        List<String> arguments = new ArrayList<>(List.of(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync"));
        if (System.getProperty("user.name").equals("root")) {
            arguments.add("--no-sandbox");
        }
        // A test cluster's CA is new, so the browser cannot know it.
        Map<String, Object> capabilities =
                Map.of("acceptInsecureCerts", true, "goog:chromeOptions", Map.of("args", arguments));
        try {
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() ->
                            sendCommand("GET", "/status", null).get("ready").asBoolean());
            baseUrl += "/session/"
                    + sendCommand("POST", "/session", Map.of("capabilities", Map.of("alwaysMatch", capabilities)))
                            .get("sessionId")
                            .asString();
        } catch (RuntimeException | AssertionError e) {
            driver.destroy();
            throw e;
        }
    }

    void openPage(URI uri) {
        sendCommand("POST", "/url", Map.of("url", uri.toString()));
    }

    /** Types into an input, and presses Enter. */
    void submitText(String selector, String text) {
        sendCommand("POST", findElement(selector) + "/value", Map.of("text", text + ENTER_KEY));
    }

    /** Waits until the visible text of the element matches {@code expectedPattern} somewhere. */
    void waitForText(String selector, String expectedPattern) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(sendCommand("GET", findElement(selector) + "/text", null)
                                .asString())
                        .containsPattern(expectedPattern));
    }

    JsonNode evaluateScript(String expression) {
        return sendCommand("POST", "/execute/sync", Map.of("script", "return " + expression, "args", List.of()));
    }

    @Override
    public void close() {
        try {
            sendCommand("DELETE", "", null);
        } finally {
            driver.destroy();
            httpClient.shutdownNow();
        }
    }

    private String findElement(String selector) {
        JsonNode element = sendCommand("POST", "/element", Map.of("using", "css selector", "value", selector));
        return "/element/" + element.iterator().next().asString();
    }

    private JsonNode sendCommand(String method, String path, Object body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(baseUrl + path))
                .timeout(TIMEOUT)
                .method(
                        method,
                        HttpRequest.BodyPublishers.ofString(
                                body == null ? "" : JsonMapper.shared().writeValueAsString(body)))
                .build();
        HttpResponse<String> response = httpClient
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .join();
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return JsonMapper.shared().readTree(response.body()).get("value");
    }
}
