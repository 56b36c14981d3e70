package io.cinnabar.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.StorageException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FullDiskRetryTests {
    @Test
    void fullDiskIsRetriedAndAnotherFailureIsNot() {
        AtomicInteger attemptCount = new AtomicInteger();

        assertThatThrownBy(() -> FullDiskRetry.runUntilSpace(() -> {
                    throw attemptCount.incrementAndGet() == 1
                            ? new DiskFullException("ENOSPC")
                            : new StorageException("EIO");
                }))
                .hasMessage("EIO");
        assertThat(attemptCount).hasValue(2);
    }
}
