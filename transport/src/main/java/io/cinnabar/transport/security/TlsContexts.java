package io.cinnabar.transport.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** The TLS contexts of one certificate. Netty uses BoringSSL where it loads, and the JDK elsewhere. */
record TlsContexts(
        SslContext forClients,
        SslContext forHttp,
        SslContext forAcceptedPeers,
        SslContext forDialledPeers,
        long expiryMillis) {
    private static final String PROTOCOL = "TLSv1.3";

    /** HTTP also accepts TLS 1.2, which is the highest that some proxies offer, with forward secrecy and AEAD only. */
    private static final List<String> HTTP_CIPHERS = List.of(
            "TLS_AES_128_GCM_SHA256",
            "TLS_AES_256_GCM_SHA384",
            "TLS_CHACHA20_POLY1305_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
            "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256");

    /** Netty passes the key through a store in memory. The default type would stretch an empty password for 0.1 s. */
    private static final String KEY_STORE_TYPE = "JKS";

    static void preload() {
        Thread.Builder threads = Thread.ofPlatform().name("tls-preload-", 0).daemon();
        threads.start(OpenSsl::isAvailable);
        threads.start(() -> {
            try {
                KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
                generator.initialize(256);
                generator.generateKeyPair();
            } catch (GeneralSecurityException ignored) {
                // Checking the certificate reports it.
            }
        });
        threads.start(() -> SslProvider.isTlsv13Supported(SslProvider.JDK));
    }

    /** Checks first that peers would accept {@code credential} as {@code expectedSubject}. */
    static TlsContexts create(Credential credential, X509Certificate authority, ReplicaSubject expectedSubject)
            throws GeneralSecurityException, IOException {
        X509Certificate certificate = credential.certificate();
        if (!expectedSubject.isProvedBy(certificate.getSubjectX500Principal())) {
            throw new CertificateException("expected subject='%s', but subject='%s'"
                    .formatted(expectedSubject.toPrincipal(), certificate.getSubjectX500Principal()));
        }

        certificate.checkValidity();
        certificate.verify(authority.getPublicKey());
        X509TrustManager trustManager = createTrustManager(authority);
        // This also prepares the code of a handshake, while BoringSSL is still loading.
        trustManager.checkClientTrusted(new X509Certificate[] {certificate}, "EC");
        return new TlsContexts(
                configureServer(credential, authority).build(),
                configureServer(credential, authority)
                        .protocols(PROTOCOL, "TLSv1.2")
                        .ciphers(HTTP_CIPHERS)
                        .build(),
                configureServer(credential, authority)
                        .clientAuth(ClientAuth.REQUIRE)
                        .build(),
                SslContextBuilder.forClient()
                        .keyManager(credential.key(), certificate)
                        .protocols(PROTOCOL)
                        .keyStoreType(KEY_STORE_TYPE)
                        .trustManager(authority)
                        // The subject identifies a replica, so that it can move to another host.
                        .endpointIdentificationAlgorithm(null)
                        .build(),
                Math.min(
                        certificate.getNotAfter().toInstant().toEpochMilli(),
                        authority.getNotAfter().toInstant().toEpochMilli()));
    }

    private static SslContextBuilder configureServer(Credential credential, X509Certificate authority) {
        return SslContextBuilder.forServer(credential.key(), credential.certificate())
                .protocols(PROTOCOL)
                .keyStoreType(KEY_STORE_TYPE)
                .trustManager(authority);
    }

    private static X509TrustManager createTrustManager(X509Certificate authority)
            throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance(KEY_STORE_TYPE);
        store.load(null, null);
        store.setCertificateEntry("authority", authority);
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(store);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }
}
