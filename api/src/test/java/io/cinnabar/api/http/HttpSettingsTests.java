package io.cinnabar.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpSettingsTests {
    @ParameterizedTest
    @CsvSource({
        "32, 2048, 6, 32",
        "8, 2048, 4, 32",
        "2, 2048, 1, 32",
        "32, 512, 2, 32",
        "32, 256, 1, 16",
        "32, 128, 1, 8"
    })
    void aSmallHeapHasFewerThreadsAndBuffers(
            int coreCount, long heapMebibytes, int expectedThreadCount, long expectedBufferMebibytes) {
        HttpSettings settings = HttpSettings.createForMachine(coreCount, heapMebibytes << 20);

        assertThat(settings.threadCount()).isEqualTo(expectedThreadCount);
        assertThat(settings.maxBufferedBytes()).isEqualTo(expectedBufferMebibytes << 20);
    }
}
