package io.cinnabar.transport.security;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/**
 * An EC private key and its certificate. They are parsed with the JDK alone, because Netty's PEM reader would load
 * Bouncy Castle into every starting replica.
 */
public record Credential(PrivateKey key, X509Certificate certificate) {
    public static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

    private static final String KEY_LABEL = "PRIVATE KEY";
    private static final String CERTIFICATE_LABEL = "CERTIFICATE";
    private static final int PEM_LINE_LENGTH = 64;

    public static Credential parse(String pem) throws GeneralSecurityException {
        PrivateKey key =
                KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(decodePem(pem, KEY_LABEL)));
        Credential credential = new Credential(key, parseCertificate(pem));
        credential.requireMatchingKey();
        return credential;
    }

    /** TLS accepts any key with a certificate, and then fails every handshake. */
    private void requireMatchingKey() throws GeneralSecurityException {
        Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
        signature.initSign(key);
        byte[] signatureBytes = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        if (!signature.verify(signatureBytes)) {
            throw new InvalidKeyException("the private key does not match the certificate of subject='%s'"
                    .formatted(certificate.getSubjectX500Principal()));
        }
    }

    public static X509Certificate parseCertificate(String pem) throws GeneralSecurityException {
        return (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(decodePem(pem, CERTIFICATE_LABEL)));
    }

    public String encode() throws GeneralSecurityException {
        return encodePem(key.getEncoded(), KEY_LABEL) + encodeCertificate();
    }

    public String encodeCertificate() throws GeneralSecurityException {
        return encodePem(certificate.getEncoded(), CERTIFICATE_LABEL);
    }

    /** Omits the key, which is a secret. */
    @Override
    public String toString() {
        return "Credential[" + certificate.getSubjectX500Principal() + "]";
    }

    private static String encodePem(byte[] der, String label) {
        String body = Base64.getMimeEncoder(PEM_LINE_LENGTH, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, body, label);
    }

    private static byte[] decodePem(String pem, String label) throws InvalidKeySpecException {
        String header = "-----BEGIN " + label + "-----";
        int start = pem.indexOf(header);
        int end = pem.indexOf("-----END " + label + "-----", start + header.length());
        if (start < 0 || end < 0) {
            throw new InvalidKeySpecException("expected a PEM block with label='%s'".formatted(label));
        }
        return Base64.getMimeDecoder().decode(pem.substring(start + header.length(), end));
    }
}
