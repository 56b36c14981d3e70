package io.cinnabar.transport.security;

import io.cinnabar.protocol.wire.TokenProof;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import org.jspecify.annotations.Nullable;

/**
 * The token that a client has shown to hold, which need not be accepted.
 *
 * @param owner see {@link TokenFormat#getTokenOwner}
 * @param keyHash null if the client sent the token itself; otherwise that of the key with which it signed
 */
public record TokenIdentity(
        String hash, String owner, @Nullable String keyHash) {
    public static TokenIdentity fromToken(String token) {
        return new TokenIdentity(TokenEntry.hashToken(token), TokenFormat.getTokenOwner(token), null);
    }

    /** {@code text} is a token or its proof. An invalid proof counts as a token, which no replica knows. */
    public static TokenIdentity fromHello(String text, Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls != null && TokenProof.isProof(text)) {
            TokenProof proof = TokenProof.parse(text);
            if (proof.hasSigned(tls.engine().getSession().getLocalCertificates()[0])) {
                return new TokenIdentity(proof.tokenHash(), proof.owner(), proof.computeKeyHash());
            }
        }
        return fromToken(text);
    }

    /** Omits the owner, which for a token of 0.1.x is the token. */
    @Override
    public String toString() {
        return "TokenIdentity[hash=" + hash + "]";
    }
}
