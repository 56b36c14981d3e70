package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.Caller;
import io.cinnabar.api.http.Request;
import io.cinnabar.protocol.CallerNames;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.transport.security.TokenEntry;
import io.cinnabar.transport.security.TokenFormat;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The request ids that one caller's key has, and may have had.
 *
 * @param current under which a new request executes
 * @param formerSpellings in the caller's own scope, from earlier releases
 * @param formerScopes from before TLS was enabled or dropped, or the token's name got another role
 */
record KeyScopes(ScopedId current, List<ScopedId> formerSpellings, List<ScopedId> formerScopes) {
    private static final String SHARED_SCOPE = "";

    /**
     * @param callerName under which the log records the attempts
     * @param isDerived false for a random UUID that all trusted tokens share, and that no other caller can guess
     */
    record ScopedId(UUID requestId, String callerName, boolean isDerived) {}

    /** If {@code hasFormerTokens}, keys belong to tokens that the cluster no longer checks. */
    static KeyScopes resolveScopes(IdempotencyKey key, Caller caller, boolean hasFormerTokens) {
        // A cluster that never had tokens ignores them.
        String token = hasFormerTokens || !caller.tokenName().isEmpty() ? caller.token() : "";
        if (hasFormerTokens && token.isEmpty() && !key.isRandomUuid()) {
            throw new IllegalArgumentException(
                    "this cluster was restored with --no-tls, so an %s that is not a random UUID must name its application: send 'Authorization: Bearer' with the former token, or with 'v2.NAME.'"
                            .formatted(Request.IDEMPOTENCY_KEY_HEADER));
        }
        String owner = TokenFormat.getTokenOwner(token);
        String callerName = hasFormerTokens ? TokenFormat.findTokenName(token) : caller.tokenName();
        String name = CallerNames.getTokenName(callerName);
        boolean isRetailer = caller.role() == Role.RETAIL;
        // A key such as "order-1" belongs to its token's name, so applications cannot collide and a retry survives a
        // rotation. Tokens of 0.1.x keep their request ids across an upgrade.
        String scope =
                !isRetailer && token.startsWith(TokenFormat.TOKEN_PREFIX) && key.isRandomUuid() ? SHARED_SCOPE : owner;
        boolean hasFormerScopes = hasFormerTokens || TokenFormat.hasFormerScopes(token);
        List<ScopedId> formerScopes = new ArrayList<>();
        if (hasFormerScopes && !scope.isEmpty()) {
            // A record in the shared scope has no owner, so a retailer may look only under a key that it cannot guess.
            if (!isRetailer || key.isRandomUuid()) {
                // A retailer's own ids are apart from all others, so it looks under its name alone.
                Stream.concat(Stream.of(key.getCanonicalSpelling()), key.listFormerSpellings().stream())
                        .forEach(spelling -> formerScopes.add(createId(key, SHARED_SCOPE, spelling, name)));
            }
        } else if (hasFormerScopes && !name.isEmpty() && name.length() <= TokenEntry.MAX_RETAILER_NAME_LENGTH) {
            formerScopes.add(createId(key, owner, key.getCanonicalSpelling(), CallerNames.formatRetailer(name, 0)));
        }
        // No release that kept other spellings had retailers.
        List<ScopedId> formerSpellings = isRetailer && !hasFormerScopes
                ? List.of()
                : key.listFormerSpellings().stream()
                        .map(spelling -> createId(key, scope, spelling, callerName))
                        .toList();
        return new KeyScopes(
                createId(key, scope, key.getCanonicalSpelling(), callerName), formerSpellings, formerScopes);
    }

    private static ScopedId createId(IdempotencyKey key, String scope, String spelling, String callerName) {
        ByteBuffer hash =
                ByteBuffer.wrap(Hashes.computeSha256((scope + "\n" + spelling).getBytes(StandardCharsets.UTF_8)));
        return new ScopedId(
                key.createRequestId(hash.getLong(), hash.getLong()),
                callerName,
                !scope.isEmpty() || !key.isRandomUuid());
    }
}
