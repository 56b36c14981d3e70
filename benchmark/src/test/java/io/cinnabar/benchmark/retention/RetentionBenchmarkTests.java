package io.cinnabar.benchmark.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.benchmark.report.Report;
import org.junit.jupiter.api.Test;

class RetentionBenchmarkTests {
    @Test
    void theStateLevelsOffAndNoRetryAppliesTwice() {
        Report report = RetentionBenchmark.run(new RetentionSettings(1, 450_000, 150, 2, 1), _ -> {});
        assertThat(report.isSuccessful()).as(report.formatText()).isTrue();
        assertThat(report.getNumber("state_growth_bytes_per_command")).isLessThan(0.1);
        assertThat(report.getNumber("retries_within_window")).isGreaterThan(1000);
        assertThat(report.getNumber("retries_after_expiry")).isGreaterThan(1000);
        assertThat(report.getNumber("oldest_retry_days")).isGreaterThan(90);
    }
}
