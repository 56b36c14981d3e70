package io.cinnabar.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.ResultCode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What one callback throws does not affect the other requests of its frame. */
class CallbackErrorTests {
    @ParameterizedTest
    @EnumSource(names = {"EXECUTED", "REQUEST_ID_REUSED"})
    void laterRequestsCompleteAfterAnError(ResultCode code) {
        RouterFixture fixture = new RouterFixture();
        fixture.enqueue(true, new ResultCallback<>() {
            @Override
            public void onResult(String result) {
                throw new ExceptionInInitializerError();
            }

            @Override
            public void onFailure(CinnabarException failure) {
                throw new NoClassDefFoundError();
            }
        });
        CompletableFuture<String> later = fixture.submit(true);
        fixture.answer(fixture.takeRequest(), code);
        assertThat(later).isDone();
    }
}
