package io.cinnabar.engine.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.details.MemoryDetailsStore;
import io.cinnabar.storage.LogPoint;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

final class PinTests {
    @Test
    void releasedPinIsFreedWhileAnOlderOneIsHeld() {
        DetailsPipeline pipeline = new DetailsPipeline(new MemoryDetailsStore(), null, null, 0, () -> {});
        pipeline.pin(LogPoint.ORIGIN);
        DetailsPipeline.Pin readPin = pipeline.pin(LogPoint.ORIGIN);
        WeakReference<DetailsPipeline.Pin> reference = new WeakReference<>(readPin);

        readPin.release();
        readPin = null;
        pipeline.updateRetention(0);
        System.gc();

        assertThat(reference.get()).isNull();
        Reference.reachabilityFence(pipeline);
    }
}
