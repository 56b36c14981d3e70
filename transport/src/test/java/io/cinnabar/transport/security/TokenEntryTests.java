package io.cinnabar.transport.security;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TokenEntryTests {
    @ParameterizedTest
    @ValueSource(strings = {"TOKEN sell kiosk", "kiosk TOKEN sell", "kiosk sell TOKEN", "token=TOKEN sell 0", "TOKEN"})
    void malformedLineIsNotQuoted(String line) {
        assertThatThrownBy(() -> TokenEntry.parseFile("cinnabar-tokens 1\n" + line.replace("TOKEN", "v2.secret")))
                .hasMessage("expected 'NAME ROLE HASH' as line 2 of the tokens file");
    }
}
