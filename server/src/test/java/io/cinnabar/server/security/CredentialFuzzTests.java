package io.cinnabar.server.security;

import static io.cinnabar.server.fuzz.Fuzzer.fuzzParser;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.wire.Role;
import io.cinnabar.transport.security.Credential;
import io.cinnabar.transport.security.Reloadable;
import io.cinnabar.transport.security.TokenEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Any other exception would end the reloading task, and with it every later revocation. */
class CredentialFuzzTests {
    @TempDir
    Path directory;

    @Test
    void mutatedTokensFileIsLoadedOrRefused() {
        String content = TokenEntry.formatFile(List.of(new TokenEntry("sell", Role.SELL, TokenEntry.hashToken("a"))));
        fuzzParser(
                content.getBytes(UTF_8),
                bytes -> loadFile(bytes, texts -> TokenEntry.parseFile(texts.getFirst())),
                IOException.class);
    }

    @Test
    void tokensFileMayHaveBlankLinesAndTrailingSpaces() {
        List<TokenEntry> entries = List.of(new TokenEntry("sell", Role.SELL, TokenEntry.hashToken("a")));
        assertThat(TokenEntry.parseFile(TokenEntry.formatFile(entries).replace("\n", " \r\n\n")))
                .isEqualTo(entries);
    }

    @Test
    void mutatedCredentialIsLoadedOrRefused() throws IOException, GeneralSecurityException {
        Reloadable.Parser<Credential> parser = texts -> Credential.parse(texts.getFirst());
        String pem = CertificateAuthority.generate(new UUID(1, 2)).credential().encode();
        fuzzParser(pem.getBytes(UTF_8), bytes -> loadFile(bytes, parser), IOException.class);

        byte[] overlappingMarkers = "-----BEGIN PRIVATE KEY-----END PRIVATE KEY-----".getBytes(UTF_8);
        assertThatThrownBy(() -> loadFile(overlappingMarkers, parser)).isInstanceOf(IOException.class);
    }

    private void loadFile(byte[] content, Reloadable.Parser<?> parser) throws IOException {
        assertThat(new Reloadable<>(List.of(Files.write(directory.resolve("file"), content)), parser).getValue())
                .isNotNull();
    }
}
