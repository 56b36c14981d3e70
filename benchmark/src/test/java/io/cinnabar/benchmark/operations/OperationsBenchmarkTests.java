package io.cinnabar.benchmark.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.benchmark.report.Report;
import io.cinnabar.benchmark.system.InProcessInventory;
import org.junit.jupiter.api.Test;

final class OperationsBenchmarkTests {
    @Test
    void everyOperationIsAcceptedAndReported() {
        try (InProcessInventory inventory = new InProcessInventory()) {
            Report report =
                    new OperationsBenchmark(inventory.openSession(() -> 1_000_000), 1).measureRounds(1, _ -> {});
            assertThat(report.isSuccessful()).isTrue();
            assertThat(report.formatText()).contains("operation=whole manifest, input=stops=128 seats=8192");
        }
    }
}
