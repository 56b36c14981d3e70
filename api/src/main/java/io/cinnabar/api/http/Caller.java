package io.cinnabar.api.http;

import io.cinnabar.protocol.wire.Role;
import java.util.function.BooleanSupplier;

/**
 * The sender of a request. Its string form omits the token.
 *
 * @param token as it was sent, which a cluster without TLS does not check; empty on a route that needs none
 * @param tokenName as in {@link io.cinnabar.protocol.CallerNames}; empty unless tokens are checked
 * @param isAccepted whether the token has not been revoked since; thread-safe
 */
public record Caller(String token, String tokenName, Role role, BooleanSupplier isAccepted) {
    static final Caller ANONYMOUS = new Caller("", "", Role.READ);

    public Caller(String token, String tokenName, Role role) {
        this(token, tokenName, role, () -> true);
    }

    /** Returns the failure of a request whose token was revoked while it ran. */
    public static ProblemException createRevocationProblem() {
        return new ProblemException(
                Problem.create(ProblemType.UNAUTHENTICATED, "the token was revoked during the request"),
                AccessPolicy.CHALLENGE_HEADERS);
    }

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
