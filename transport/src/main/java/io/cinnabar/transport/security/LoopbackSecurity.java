package io.cinnabar.transport.security;

import io.cinnabar.protocol.admin.ReplicaHealth;
import io.cinnabar.protocol.wire.Role;
import io.netty.channel.Channel;

/** Trusts every process on this machine. It refers to no TLS class, which keeps them out of the start-up time. */
final class LoopbackSecurity implements ServerSecurity, Authenticator {
    private final RevokedTokens revokedTokens = new RevokedTokens(() -> {});
    private final long generation;
    private final boolean hasFormerTokens;

    LoopbackSecurity(long generation, boolean hasFormerTokens) {
        this.generation = generation;
        this.hasFormerTokens = hasFormerTokens;
    }

    @Override
    public boolean hasFormerTokens() {
        return hasFormerTokens;
    }

    @Override
    public boolean isTlsEnabled() {
        return false;
    }

    @Override
    public long getGeneration() {
        return generation;
    }

    @Override
    public long getCertificateExpiryMillis() {
        return ReplicaHealth.NO_CERTIFICATE;
    }

    @Override
    public Authenticator getAuthenticator() {
        return this;
    }

    @Override
    public RevokedTokens getRevokedTokens() {
        return revokedTokens;
    }

    @Override
    public Role findRole(TokenIdentity token) {
        return Role.ADMIN;
    }

    @Override
    public boolean acceptsHash(String tokenHash) {
        return true;
    }

    @Override
    public void secureClientChannel(Channel channel) {}

    @Override
    public void secureHttpChannel(Channel channel) {}

    @Override
    public void securePeerChannel(Channel channel, boolean isDialled) {}

    @Override
    public boolean isReplica(Channel channel, int replicaId, long generation) {
        return true;
    }

    @Override
    public void close() {}
}
