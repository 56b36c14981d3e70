package io.cinnabar.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NonBlockingOutputTests {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final List<Long> reportedCounts = new CopyOnWriteArrayList<>();

    @Test
    void blockedTargetGetsTheOldestWritesWholeAndTheOthersAreCounted() throws Exception {
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        ByteArrayOutputStream target = new ByteArrayOutputStream() {
            @Override
            public void write(byte[] bytes) {
                unblocked.join();
                writeBytes(bytes);
            }
        };
        NonBlockingOutput output = new NonBlockingOutput(target, 3500, reportedCounts::add);
        output.start();

        for (byte value = 0; value < 10; value++) {
            byte[] event = new byte[1000];
            Arrays.fill(event, value);
            output.write(event);
        }
        assertThat(output.waitUntilDrained(Duration.ofMillis(10))).isFalse();
        assertThat(output.getDroppedCount()).isEqualTo(7);
        assertThat(output.isBlocked(Duration.ofMillis(10))).isTrue();

        unblocked.complete(null);
        await().atMost(TIMEOUT).until(() -> reportedCounts.equals(List.of(7L)));
        assertThat(target.toByteArray()).hasSize(3000).isSorted().startsWith(0).endsWith(2);
        assertThat(output.isBlocked(Duration.ZERO)).isFalse();
    }

    @Test
    void failedWritesAreCountedAndNotReportedToTheSameTarget() throws Exception {
        OutputStream target = OutputStream.nullOutputStream();
        target.close();
        NonBlockingOutput output = new NonBlockingOutput(target, 1000, reportedCounts::add);
        output.start();

        output.write(1);
        output.write(2);
        assertThat(output.waitUntilDrained(TIMEOUT)).isTrue();

        assertThat(output.getDroppedCount()).isEqualTo(2);
        assertThat(reportedCounts).isEmpty();
    }
}
