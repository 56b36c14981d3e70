package io.cinnabar.server.security;

import io.cinnabar.client.SettingsFiles;
import io.cinnabar.transport.security.Credential;
import io.cinnabar.transport.security.SecurityFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Blocking TLS sockets that trust only the CA of a cluster directory, for commands that have no token. */
final class AuthoritySockets {
    private AuthoritySockets() {}

    static SocketFactory createFactory(Path clusterDirectory) throws IOException {
        Path file = clusterDirectory.resolve(SecurityFiles.CA_CERTIFICATE);
        try {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            authorities.setCertificateEntry("ca", Credential.parseCertificate(SettingsFiles.readText(file)));
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(authorities);
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(null, trust.getTrustManagers(), null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException invalid) {
            throw new IOException("cannot load file=%s: %s".formatted(file, invalid.getMessage()), invalid);
        }
    }
}
