package io.cinnabar.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ModeratedEventLoopTests {
    @Test
    void intervalIsZeroForFewRequestsAndBoundedForMany() {
        assertThat(ModeratedEventLoop.computeIntervalNanos(7)).isZero();
        assertThat(ModeratedEventLoop.computeIntervalNanos(25)).isEqualTo(TimeUnit.MILLISECONDS.toNanos(1));
        assertThat(ModeratedEventLoop.computeIntervalNanos(Integer.MAX_VALUE))
                .isEqualTo(TimeUnit.MILLISECONDS.toNanos(2));
    }

    @Test
    void loopWithManyRequestsRunsTasksAndShutsDown() throws Exception {
        EventLoopGroup group = Transport.createModeratedEventLoops("moderated", 1);
        ModeratedEventLoop loop = (ModeratedEventLoop) group.next();
        loop.execute(() -> loop.addRequestCount(1000));
        for (int count = 0; count < 20; count++) {
            assertThat(loop.submit(() -> loop.inEventLoop()).get(1, TimeUnit.MINUTES))
                    .isTrue();
        }
        Transport.shutDown(group);
        assertThat(group.isTerminated()).isTrue();
    }
}
