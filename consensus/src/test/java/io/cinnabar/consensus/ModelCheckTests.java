package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the Spin model, which needs {@code spin} and {@code gcc} on the path. */
@Tag("full")
class ModelCheckTests {
    @Test
    void restartRulesAreSafeAndEachWeakenedRuleIsNot() throws IOException, InterruptedException {
        Process process =
                new ProcessBuilder("model/check").redirectErrorStream(true).start();
        String report = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(report).isZero();
        assertThat(report).contains("safe (expected safe)", "unsafe (expected unsafe)");
    }
}
