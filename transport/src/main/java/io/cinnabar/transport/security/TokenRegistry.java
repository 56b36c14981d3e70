package io.cinnabar.transport.security;

import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.wire.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tokens that one replica accepts: those of its file, unless its files or its peers know them to be revoked. Thread-safe. */
final class TokenRegistry {
    /** The lookup compares hashes, so its timing reveals nothing about a token. */
    private record TokenFiles(Map<String, TokenEntry> entriesByHash, Set<String> revokedHashes) {}

    private final RetailerRates rates = new RetailerRates();
    private final RevokedTokens revokedTokens = new RevokedTokens(this::replaceAuthenticator);
    private final Reloadable<TokenFiles> files;
    private volatile FileAuthenticator authenticator;

    TokenRegistry(Path directory) throws IOException {
        files = new Reloadable<>(List.of(directory.resolve(SecurityFiles.TOKENS)), TokenRegistry::parseFiles);
        authenticator = new FileAuthenticator(files.getValue());
        revokedTokens.addHashes(files.getValue().revokedHashes());
    }

    Authenticator getAuthenticator() {
        return authenticator;
    }

    RevokedTokens getRevokedTokens() {
        return revokedTokens;
    }

    void reloadIfChanged() {
        files.reloadIfChanged();
        if (!files.getValue().equals(authenticator.tokenFiles)) {
            revokedTokens.addHashes(files.getValue().revokedHashes());
            replaceAuthenticator();
        }
    }

    /** Connections check their token again once the object has changed. */
    private synchronized void replaceAuthenticator() {
        authenticator = new FileAuthenticator(files.getValue());
    }

    private static TokenFiles parseFiles(List<String> texts) {
        Map<String, TokenEntry> entriesByHash = new HashMap<>();
        TokenEntry.parseFile(texts.getFirst()).forEach(entry -> entriesByHash.put(entry.hash(), entry));
        Set<String> revokedHashes = TokenEntry.parseRevokedHashes(texts.getFirst());
        entriesByHash.keySet().removeAll(revokedHashes);
        return new TokenFiles(entriesByHash, revokedHashes);
    }

    private final class FileAuthenticator implements Authenticator {
        private final TokenFiles tokenFiles;

        FileAuthenticator(TokenFiles tokenFiles) {
            this.tokenFiles = tokenFiles;
        }

        @Override
        public @Nullable Role findRole(TokenIdentity token) {
            TokenEntry entry = tokenFiles.entriesByHash().get(token.hash());
            return entry == null
                            || revokedTokens.containsHash(token.hash())
                            || (token.keyHash() != null && !token.keyHash().equals(entry.keyHash()))
                    ? null
                    : entry.role();
        }

        @Override
        public String getTokenName(TokenIdentity token) {
            TokenEntry entry = tokenFiles.entriesByHash().get(token.hash());
            if (entry == null) {
                return "";
            }
            // A rotation renames the entry to NAME.previous, but the token still has its name.
            String name = token.owner().startsWith(TokenFormat.TOKEN_PREFIX)
                            && (TokenFormat.TOKEN_PREFIX + entry.name()).startsWith(token.owner() + ".")
                    ? token.owner().substring(TokenFormat.TOKEN_PREFIX.length())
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
            return tokenFiles.entriesByHash().containsKey(tokenHash);
        }
    }
}
