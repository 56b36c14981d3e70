package io.cinnabar.transport.security;

import io.cinnabar.protocol.wire.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Maps tokens to roles. Immutable: a reload makes a new one. */
public interface Authenticator {
    /** Returns null if {@code token}, which is empty for a client without one, is not accepted. */
    @Nullable
    Role findRole(String token);

    /** Returns whether a token with this {@link TokenEntry#hash} is accepted. */
    boolean acceptsHash(String tokenHash);

    /** Accepts exactly {@code entries}. The lookup compares hashes, so its timing reveals nothing about a token. */
    static Authenticator create(List<TokenEntry> entries) {
        Map<String, Role> rolesByHash = new HashMap<>();
        entries.forEach(entry -> rolesByHash.put(entry.hash(), entry.role()));
        return new Authenticator() {
            @Override
            public @Nullable Role findRole(String token) {
                return rolesByHash.get(TokenEntry.hashToken(token));
            }

            @Override
            public boolean acceptsHash(String tokenHash) {
                return rolesByHash.containsKey(tokenHash);
            }
        };
    }
}
