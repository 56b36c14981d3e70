package io.cinnabar.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.Base64;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientThreadsTests {
    @Test
    void replacedAuthorityFileGetsANewContext(@TempDir Path directory) throws IOException, GeneralSecurityException {
        Path file = directory.resolve("ca.pem");
        try (ClientThreads threads = ClientThreads.create(1)) {
            writeJdkAuthority(file, 0);
            SslContext oldContext = threads.getTlsContext(file);
            assertThat(threads.getTlsContext(file)).isSameAs(oldContext);

            writeJdkAuthority(file, 1);

            assertThat(threads.getTlsContext(file)).isNotSameAs(oldContext);
        }
    }

    private static void writeJdkAuthority(Path file, int index) throws IOException, GeneralSecurityException {
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init((KeyStore) null);
        X509Certificate certificate = ((X509TrustManager) factory.getTrustManagers()[0]).getAcceptedIssuers()[index];
        Files.writeString(
                file,
                String.join(
                        "\n",
                        "-----BEGIN CERTIFICATE-----",
                        Base64.getMimeEncoder().encodeToString(certificate.getEncoded()),
                        "-----END CERTIFICATE-----"));
    }
}
