package io.cinnabar.transport.security;

import io.cinnabar.protocol.CallerNames;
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

    /**
     * Returns the name that an accepted token was issued under, in the form of {@link CallerNames}, or an empty one if tokens are not checked.
     */
    default String getTokenName(String token) {
        return "";
    }

    /** Counts requests of the token with this result of {@link #getTokenName}, unless it is above its rate. */
    default boolean tryAdmitRequests(String tokenName, int requestCount) {
        return true;
    }

    /** Returns the highest number of requests that {@link #tryAdmitRequests} admits at once. */
    default int getBurstCount(String tokenName) {
        return Integer.MAX_VALUE;
    }

    /** Returns whether a token with this {@link TokenEntry#hash} is accepted. */
    boolean acceptsHash(String tokenHash);

    /** Accepts exactly {@code entries}. The lookup compares hashes, so its timing reveals nothing about a token. */
    static Authenticator create(List<TokenEntry> entries, RetailerRates rates) {
        Map<String, TokenEntry> entriesByHash = new HashMap<>();
        entries.forEach(entry -> entriesByHash.put(entry.hash(), entry));
        return new Authenticator() {
            @Override
            public @Nullable Role findRole(String token) {
                TokenEntry entry = entriesByHash.get(TokenEntry.hashToken(token));
                return entry == null ? null : entry.role();
            }

            @Override
            public String getTokenName(String token) {
                TokenEntry entry = entriesByHash.get(TokenEntry.hashToken(token));
                if (entry == null) {
                    return "";
                }
                // A rotation renames the entry to NAME.previous, but the token still has its name.
                String owner = TokenFormat.getTokenOwner(token);
                String name = owner.startsWith(TokenFormat.TOKEN_PREFIX)
                                && (TokenFormat.TOKEN_PREFIX + entry.name()).startsWith(owner + ".")
                        ? owner.substring(TokenFormat.TOKEN_PREFIX.length())
                        : entry.name();
                RetailLimits limits = entry.limits();
                if (limits == null) {
                    return name;
                }
                rates.setRate(name, limits.requestsPerSecond());
                return CallerNames.formatRetailer(name, limits.heldSeats());
            }

            @Override
            public boolean tryAdmitRequests(String tokenName, int requestCount) {
                RequestRateLimiter limiter = rates.findLimiter(tokenName);
                return limiter == null || limiter.tryAcquire(requestCount, System.nanoTime());
            }

            @Override
            public int getBurstCount(String tokenName) {
                RequestRateLimiter limiter = rates.findLimiter(tokenName);
                return limiter == null ? Integer.MAX_VALUE : limiter.getBurstCount();
            }

            @Override
            public boolean acceptsHash(String tokenHash) {
                return entriesByHash.containsKey(tokenHash);
            }
        };
    }
}
