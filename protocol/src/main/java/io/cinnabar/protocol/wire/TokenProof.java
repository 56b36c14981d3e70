package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.MalformedMessageException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.interfaces.ECPrivateKey;
import java.security.interfaces.ECPublicKey;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.ECParameterSpec;
import java.security.spec.ECPoint;
import java.security.spec.ECPrivateKeySpec;
import java.security.spec.ECPublicKeySpec;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a {@link ClientHello} has in place of a token whose secret is a key pair: a signature of the replica's certificate. It is
 * worthless at a replica with another certificate, and reveals the token neither alone nor with the tokens file.
 *
 * @param owner the token's text before its secret
 * @param tokenHash the token's SHA-256 in hexadecimal
 * @param publicKey in base64url, as is the signature
 */
public record TokenProof(String owner, String tokenHash, String publicKey, String signature) {
    /** The private key and the public key, of curve P-256. The secret of an earlier token has 43 characters. */
    private static final Pattern TOKEN = Pattern.compile("(.+)\\.([\\w-]{43})([\\w-]{86})~?");

    /** No token has a space. */
    private static final Pattern PROOF = Pattern.compile("proof (\\S+) ([0-9a-f]{64}) ([\\w-]{86}) ([\\w-]{86})");

    private static final String ALGORITHM = "SHA256withECDSAinP1363Format";
    private static final ECGenParameterSpec CURVE = new ECGenParameterSpec("secp256r1");
    private static final int NUMBER_BYTES = 32;

    /** Is in no UTF-8 text, so no token has the hash of a key. */
    private static final int KEY_HASH_PREFIX = 0xFF;

    /** Returns the secret of a new token. */
    public static String generateSecret() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(CURVE);
        KeyPair pair = generator.generateKeyPair();
        ECPoint point = ((ECPublicKey) pair.getPublic()).getW();
        return encodeNumbers(((ECPrivateKey) pair.getPrivate()).getS())
                + encodeNumbers(point.getAffineX(), point.getAffineY());
    }

    /** Returns false for a token that an earlier release has issued, which must be sent itself. */
    public static boolean hasKey(String token) {
        return TOKEN.matcher(token).matches();
    }

    /** Returns what a replica stores to accept the proofs of {@code token}, which must {@linkplain #hasKey have a key}. */
    public static String computeKeyHash(String token) {
        return createUnsigned(token).computeKeyHash();
    }

    public static TokenProof create(String token, Certificate replicaCertificate) throws GeneralSecurityException {
        TokenProof unsigned = createUnsigned(token);
        BigInteger privateKey = new BigInteger(
                1, Base64.getUrlDecoder().decode(matchToken(token).group(2)));
        Signature signer = Signature.getInstance(ALGORITHM);
        signer.initSign(KeyFactory.getInstance("EC").generatePrivate(new ECPrivateKeySpec(privateKey, getCurve())));
        signer.update(replicaCertificate.getEncoded());
        return new TokenProof(unsigned.owner, unsigned.tokenHash, unsigned.publicKey, encodeBytes(signer.sign()));
    }

    public static boolean isProof(String text) {
        return PROOF.matcher(text).matches();
    }

    /** Parses the result of {@link #format}. */
    public static TokenProof parse(String text) {
        Matcher fields = PROOF.matcher(text);
        if (!fields.matches()) {
            throw new MalformedMessageException("expected the proof of a token");
        }
        return new TokenProof(fields.group(1), fields.group(2), fields.group(3), fields.group(4));
    }

    public String format() {
        return String.join(" ", "proof", owner, tokenHash, publicKey, signature);
    }

    /** Binds the public key to the token and its owner. */
    public String computeKeyHash() {
        ByteWriter content = new ByteWriter()
                .writeByte(KEY_HASH_PREFIX)
                .writeString(owner)
                .writeString(tokenHash)
                .writeString(publicKey);
        return HexFormat.of().formatHex(Hashes.computeSha256(content.finish()));
    }

    /** Says nothing about the public key, whose {@link #computeKeyHash() hash} the caller must check. */
    public boolean hasSigned(Certificate replicaCertificate) {
        byte[] coordinates = Base64.getUrlDecoder().decode(publicKey);
        ECPoint point = new ECPoint(
                new BigInteger(1, coordinates, 0, NUMBER_BYTES),
                new BigInteger(1, coordinates, NUMBER_BYTES, NUMBER_BYTES));
        try {
            Signature verifier = Signature.getInstance(ALGORITHM);
            verifier.initVerify(KeyFactory.getInstance("EC").generatePublic(new ECPublicKeySpec(point, getCurve())));
            verifier.update(replicaCertificate.getEncoded());
            return verifier.verify(Base64.getUrlDecoder().decode(signature));
        } catch (GeneralSecurityException invalid) {
            return false;
        }
    }

    private static TokenProof createUnsigned(String token) {
        Matcher fields = matchToken(token);
        String tokenHash = HexFormat.of().formatHex(Hashes.computeSha256(token.getBytes(StandardCharsets.UTF_8)));
        return new TokenProof(fields.group(1), tokenHash, fields.group(3), "");
    }

    private static Matcher matchToken(String token) {
        Matcher fields = TOKEN.matcher(token);
        if (!fields.matches()) {
            throw new IllegalArgumentException("the token has no key");
        }
        return fields;
    }

    private static ECParameterSpec getCurve() throws GeneralSecurityException {
        AlgorithmParameters parameters = AlgorithmParameters.getInstance("EC");
        parameters.init(CURVE);
        return parameters.getParameterSpec(ECParameterSpec.class);
    }

    private static String encodeNumbers(BigInteger... numbers) {
        ByteBuffer bytes = ByteBuffer.allocate(numbers.length * NUMBER_BYTES);
        for (BigInteger number : numbers) {
            String digits = number.toString(16);
            bytes.put(HexFormat.of().parseHex("0".repeat(2 * NUMBER_BYTES - digits.length()) + digits));
        }
        return encodeBytes(bytes.array());
    }

    private static String encodeBytes(byte[] bytes) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
