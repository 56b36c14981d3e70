package io.cinnabar.transport.security;

import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.wire.Role;
import org.jspecify.annotations.Nullable;

/** Maps tokens to roles. Immutable: a reload or a revocation makes a new one. */
public interface Authenticator {
    /** Returns null if {@code token} is not accepted. */
    @Nullable
    Role findRole(TokenIdentity token);

    /**
     * Returns the name that an accepted token was issued under, in the form of {@link CallerNames}, or an empty one if tokens are not checked.
     */
    default String getTokenName(TokenIdentity token) {
        return "";
    }

    /** Counts requests of the token with this result of {@link #getTokenName}, unless it is above its rate. */
    default boolean tryAdmitRequests(String tokenName, int requestCount) {
        return true;
    }

    /** Returns the highest {@code requestCount} that {@link #tryAdmitRequests} admits at its first attempt. */
    default int getBurstCount(String tokenName) {
        return Integer.MAX_VALUE;
    }

    /** Returns whether this replica's own files accept a token with this {@link TokenEntry#hash}, as they would after a restart. */
    boolean acceptsHash(String tokenHash);
}
