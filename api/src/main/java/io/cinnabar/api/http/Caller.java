package io.cinnabar.api.http;

import io.cinnabar.protocol.wire.Role;

/**
 * The sender of a request. Its string form omits the token.
 *
 * @param token as it was sent, which a cluster without TLS does not check; empty on a route that needs none
 * @param tokenName as in {@link io.cinnabar.protocol.CallerNames}; empty unless tokens are checked
 */
public record Caller(String token, String tokenName, Role role) {
    static final Caller ANONYMOUS = new Caller("", "", Role.READ);

    /** Throws {@link ProblemException} unless the role includes {@code requiredRole}. */
    public void requireRole(Role requiredRole) {
        if (!role.includes(requiredRole)) {
            throw new ProblemException(
                    ProblemType.FORBIDDEN, "requires role=%s, but role=%s".formatted(requiredRole, role));
        }
    }

    @Override
    public String toString() {
        return "Caller[role=%s]".formatted(role);
    }
}
