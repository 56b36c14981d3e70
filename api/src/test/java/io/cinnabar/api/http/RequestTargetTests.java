package io.cinnabar.api.http;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Request targets that a client library would not send. */
class RequestTargetTests {
    @ParameterizedTest
    @ValueSource(strings = {"/seats?from=B#2", "/Ö1", "/Ã%96"})
    void aTargetThatWouldLoseCharactersIsRefused(String latin1Target) {
        assertThatIllegalArgumentException().isThrownBy(() -> new Router(List.of()).findRoute("GET", latin1Target));
    }
}
