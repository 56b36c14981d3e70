package io.cinnabar.server.security;

import io.cinnabar.transport.security.Credential;
import io.cinnabar.transport.security.Predecessors;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own CA. It signs the certificates of that cluster's replicas, and nothing else. */
record CertificateAuthority(Credential credential) {
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(30 * 365);
    private static final Duration REPLICA_VALIDITY = Duration.ofDays(5 * 365);

    /** Certificates are backdated, so that a machine whose clock is slow accepts them. */
    private static final Duration CLOCK_TOLERANCE = Duration.ofDays(7);

    private static final int SERIAL_NUMBER_BITS = 127;

    /** In every certificate, because nginx verifies all servers of an upstream against one name. */
    private static final GeneralName SHARED_NAME = new GeneralName(GeneralName.dNSName, "cinnabar");

    static CertificateAuthority generate(UUID clusterId) throws GeneralSecurityException, IOException {
        KeyPair keys = generateKeys();
        X500Principal subject = new X500Principal("CN=Cinnabar CA, O=" + clusterId);
        X509v3CertificateBuilder builder = beginCertificate(subject, subject, keys, AUTHORITY_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        return new CertificateAuthority(new Credential(keys.getPrivate(), sign(builder, keys.getPrivate())));
    }

    /** Issues a certificate whose {@code host} only serves HTTPS clients that check host names. It retires the replicas of {@code ancestorIds}. */
    Credential issueCertificate(X500Principal subject, String host, List<UUID> ancestorIds)
            throws GeneralSecurityException, IOException {
        KeyPair keys = generateKeys();
        X509Certificate issuer = credential.certificate();
        String name = host.startsWith("[") ? host.substring(1, host.length() - 1) : host;
        int nameType = IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName;
        List<GeneralName> names = new ArrayList<>(List.of(new GeneralName(nameType, name), SHARED_NAME));
        ancestorIds.forEach(
                id -> names.add(new GeneralName(GeneralName.uniformResourceIdentifier, Predecessors.formatName(id))));
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder builder = beginCertificate(
                        issuer.getSubjectX500Principal(), subject, keys, REPLICA_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(
                        Extension.subjectAlternativeName, false, new GeneralNames(names.toArray(GeneralName[]::new)))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getPublicKey()));
        return new Credential(keys.getPrivate(), sign(builder, credential.key()));
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder beginCertificate(
            X500Principal issuer, X500Principal subject, KeyPair keys, Duration validity)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()),
                        Date.from(now.minus(CLOCK_TOLERANCE)),
                        Date.from(now.plus(validity)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static X509Certificate sign(X509v3CertificateBuilder builder, PrivateKey key)
            throws GeneralSecurityException {
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(
                            builder.build(new JcaContentSignerBuilder(Credential.SIGNATURE_ALGORITHM).build(key)));
        } catch (OperatorCreationException failure) {
            throw new GeneralSecurityException("cannot sign with the CA's key", failure);
        }
    }
}
