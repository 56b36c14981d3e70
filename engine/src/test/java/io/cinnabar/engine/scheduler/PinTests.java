package io.cinnabar.engine.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.details.MemoryDetailsStore;
import io.cinnabar.storage.LogPoint;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

final class PinTests {
    private final DetailsPipeline pipeline =
            new DetailsPipeline(new MemoryDetailsStore(), null, null, 0, 1, 1, () -> {});

    @Test
    void releasedPinIsFreedWhileAnOlderOneIsHeld() {
        pipeline.pin(LogPoint.ORIGIN);

        WeakReference<DetailsPipeline.Pin> reference = pinAndRelease();
        pipeline.updateRetention(0);
        System.gc();

        assertThat(reference.get()).isNull();
    }

    private WeakReference<DetailsPipeline.Pin> pinAndRelease() {
        DetailsPipeline.Pin pin = pipeline.pin(LogPoint.ORIGIN);
        pin.release();
        return new WeakReference<>(pin);
    }
}
