package io.cinnabar.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Replicas that refuse commands because their disks are full. */
final class FullDiskTests {
    private final RouterFixture fixture = new RouterFixture();

    @Test
    void readPassesARefusedCommandWhichIsSentAgainAfterABackoff() {
        CompletableFuture<String> command = fixture.submit(true);
        for (int count = 0; count < 3; count++) {
            fixture.refuse(fixture.takeRequest(), Refusal.DISK_FULL);
        }
        assertThat(fixture.requests).isEmpty();

        CompletableFuture<String> read = fixture.submit(false);
        assertThat(fixture.requests).hasSize(1);
        fixture.answer(fixture.takeRequest(), ResultCode.EXECUTED);
        assertThat(read).isCompletedWithValue(RouterFixture.RESULT);
        assertThat(command).isNotDone();

        fixture.passMillis(250);
        fixture.answer(fixture.takeRequest(), ResultCode.EXECUTED);
        assertThat(command).isCompletedWithValue(RouterFixture.RESULT);
    }

    @Test
    void cancellationLeavesARefusedBatchAndPassesItsSale() {
        CompletableFuture<String> cancellation = fixture.enqueueCancellation();
        CompletableFuture<String> sale = fixture.submit(true);
        for (int count = 0; count < 3; count++) {
            assertThat(fixture.requests.peek().countRequests()).isEqualTo(2);
            fixture.refuse(fixture.takeRequest(), Refusal.DISK_FULL);
        }

        fixture.answer(fixture.takeRequest(), ResultCode.EXECUTED);

        assertThat(cancellation).isCompletedWithValue(RouterFixture.RESULT);
        assertThat(sale).isNotDone();
        assertThat(fixture.requests).isEmpty();
        fixture.passMillis(250);
        fixture.answer(fixture.takeRequest(), ResultCode.EXECUTED);
        assertThat(sale).isCompletedWithValue(RouterFixture.RESULT);
    }

    @Test
    void refusedCancellationBacksOffToo() {
        CompletableFuture<String> cancellation = fixture.enqueueCancellation();
        fixture.submitQueued();
        for (int count = 0; count < 3; count++) {
            fixture.refuse(fixture.takeRequest(), Refusal.DISK_FULL);
        }

        assertThat(fixture.requests).isEmpty();
        fixture.passMillis(250);
        fixture.answer(fixture.takeRequest(), ResultCode.EXECUTED);
        assertThat(cancellation).isCompletedWithValue(RouterFixture.RESULT);
    }
}
