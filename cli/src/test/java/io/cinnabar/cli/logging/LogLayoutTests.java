package io.cinnabar.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class LogLayoutTests {
    private static final Instant TIME = Instant.parse("2040-03-01T08:00:00Z");
    private static final String USER_TEXT = "a\"\\\r\n2040-03-01T08:00:00.000Z INFO forged\u2028\033[2Jü";

    private final LogLayout layout = new LogLayout();

    @AfterEach
    void restoreFormat() {
        LogLayout.selectFormat(LogFormat.TEXT, 0);
    }

    @Test
    void textCannotStartALineOrControlATerminal() {
        LogLayout.selectFormat(LogFormat.TEXT, 3);
        String text = formatEvent(Level.INFO, "train={}", 0, new IllegalStateException(USER_TEXT));
        assertThat(text)
                .startsWith("2040-03-01T08:00:00.000Z INFO replica=3 [core] Example: train=a")
                .doesNotContain("\r", "\u2028", "\033");
        assertThat(text.lines().skip(1)).isNotEmpty().allMatch(line -> line.startsWith("\t"));
    }

    @Test
    void jsonIsOneLineThatKeepsTheText() {
        LogLayout.selectFormat(LogFormat.JSON, 3);
        String text = formatEvent(Level.ERROR, "train={}", 0, new IllegalStateException(USER_TEXT));
        assertThat(text).hasLineCount(1);
        JsonNode event = JsonMapper.shared().readTree(text);
        assertThat(event.get("time").asString()).isEqualTo("2040-03-01T08:00:00.000Z");
        assertThat(event.get("replica_id").asInt()).isEqualTo(3);
        assertThat(event.get("message").asString()).isEqualTo("train=" + USER_TEXT);
        assertThat(event.get("exception").asString()).contains("IllegalStateException");
    }

    @Test
    void aRepeatedErrorIsCountedInsteadOfWritten() {
        assertThat(IntStream.range(0, 100).mapToObj(index -> formatEvent(Level.ERROR, "failed: {}", index, null)))
                .filteredOn(text -> !text.isEmpty())
                .hasSize(10);
        assertThat(formatEvent(Level.ERROR, "another failure: {}", 100, null)).isNotEmpty();
        assertThat(formatEvent(Level.ERROR, "failed: {}", 10_000, null)).endsWith(" suppressed=90\n");
    }

    private String formatEvent(Level level, String template, long elapsedMillis, Throwable cause) {
        LoggingEvent event = new LoggingEvent(
                "", new LoggerContext().getLogger("io.cinnabar.Example"), level, template, cause, new Object[] {
                    USER_TEXT
                });
        event.setInstant(TIME.plusMillis(elapsedMillis));
        event.setThreadName("core");
        return layout.doLayout(event);
    }
}
