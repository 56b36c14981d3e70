package io.cinnabar.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ClientSettingsTests {
    @TempDir
    Path directory;

    @Test
    void resolvesTheCertificateAuthorityBesideTheFile() throws IOException {
        ClientSettings settings = loadSettings(
                "addresses = a:1, [::1]:2;certificate-authority=ca.pem;token=t;request-timeout-millis=500");
        assertThat(settings.addresses()).containsExactly("a:1", "[::1]:2");
        assertThat(settings.certificateAuthority()).isEqualTo(directory.resolve("ca.pem"));
        assertThat(settings.requestTimeout()).isEqualTo(Duration.ofMillis(500));
        assertThat(settings.toBuilder().build()).isEqualTo(settings);
    }

    @ParameterizedTest
    @CsvSource({
        "addresses=a:1;adresses=b:1, unknown key='adresses'",
        "addresses=a, expected HOST:PORT",
        "request-timeout-millis=5, addresses.size=0",
        "addresses=a:1;token=t, only over TLS",
        "addresses=a:1;request-timeout-millis=900000, requestTimeoutMillis=900000"
    })
    void namesTheFileAndTheInvalidValue(String lines, String expectedMessage) {
        assertThatThrownBy(() -> loadSettings(lines)).hasMessageContainingAll("client.properties", expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "addresses=a:1;tokenTOKEN",
                "addresses=a:1;token-TOKEN",
                "addresses=a:1;token=;TOKEN",
                "addresses=a:1;Token=TOKEN",
                "addresses=a:1token=TOKEN",
                "addresses=a:1,TOKEN",
                "addresses=a:1;cluster-id=TOKEN",
                "addresses=a:1;request-timeout-millis=5 token=TOKEN",
                "addresses=a:1;certificate-authority=ca.pemtoken=TOKEN",
                "addresses=a:1;certificate-authority=ca.pem\\;token=TOKEN"
            })
    void mistypedLineNeverRevealsTheToken(String lines) {
        String secret = "q7Lw-3Zk_9XbT1mNc5VyHs0PaE8uRdGf2JiKo4BnC6A";
        assertThatThrownBy(() -> loadSettings(lines.replace("TOKEN", "v2." + secret)))
                .hasMessageContaining("client.properties")
                .satisfies(
                        failure -> assertThat(Throwables.getStackTrace(failure)).doesNotContain(secret));
    }

    @Test
    void readsAFileWithAByteOrderMark() throws IOException {
        assertThat(loadSettings("\uFEFFaddresses=shop_cinnabar_1:7100\r").addresses())
                .containsExactly("shop_cinnabar_1:7100");
    }

    @Test
    void refusesAFileThatIsTooLargeToBeSettings() {
        assertThatThrownBy(() -> loadSettings("addresses=a:1;#" + "x".repeat(64 * 1024)))
                .hasMessageContainingAll("client.properties", "larger than 65536 bytes");
    }

    private ClientSettings loadSettings(String lines) throws IOException {
        return ClientSettings.load(Files.writeString(directory.resolve("client.properties"), lines.replace(';', '\n')));
    }
}
