package io.cinnabar.transport.security;

import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.wire.Role;
import io.cinnabar.protocol.wire.TokenProof;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A token as replicas store it: one line of the tokens file.
 *
 * @param name identifies the token to operators
 * @param hash the token's SHA-256 in hexadecimal; a token is 256 random bits, so a slow or salted hash adds nothing
 * @param limits present exactly for {@link Role#RETAIL}; they follow the hash in the file
 * @param keyHash see {@link TokenProof#computeKeyHash()}; null for a token without a key. It has a line of its own after the
 *     token's, which release 0.3.0 takes for a token that no client can present.
 */
public record TokenEntry(
        String name,
        Role role,
        String hash,
        @Nullable RetailLimits limits,
        @Nullable String keyHash) {
    /** Leaves room for a limit in the {@link CallerNames caller}. */
    public static final int MAX_RETAILER_NAME_LENGTH = 56;

    private static final String KEY_LINE_NAME = "0.key-of-previous-line";

    /** Such a line has the complement of a revoked token's hash, since release 0.3.0 would accept the hash itself. */
    private static final String REVOCATION_LINE_NAME = "0.revoked";

    private static final String FILE_HEADER = "cinnabar-tokens 1";
    static final String NAME_PATTERN = "[A-Za-z0-9][A-Za-z0-9._-]{0,63}";
    private static final String HASH_PATTERN = "[0-9a-f]{64}";
    private static final Pattern LINE = Pattern.compile(
            "(" + NAME_PATTERN + ")\\s+(\\w+)\\s+(" + HASH_PATTERN + ")(?:\\s+([0-9]{1,6})\\s+([0-9]{1,6}))?");

    public TokenEntry {
        if (!name.matches(NAME_PATTERN)) {
            throw new IllegalArgumentException(
                    "expected 1 to 64 letters, digits, '.', '_' or '-', but name='%s'".formatted(name));
        }
        if (!hash.matches(HASH_PATTERN)) {
            throw new IllegalArgumentException(
                    "expected 64 hexadecimal digits as the hash of name='%s'".formatted(name));
        }
        if ((role == Role.RETAIL) != (limits != null)) {
            throw new IllegalArgumentException(
                    "exactly a token with role=retail has limits, but name='%s' has role=%s".formatted(name, role));
        }
        if (limits != null && name.length() > MAX_RETAILER_NAME_LENGTH) {
            throw new IllegalArgumentException(
                    "a retailer's name='%s' has more than %d characters".formatted(name, MAX_RETAILER_NAME_LENGTH));
        }
    }

    public TokenEntry(String name, Role role, String hash) {
        this(name, role, hash, null);
    }

    public TokenEntry(String name, Role role, String hash, @Nullable RetailLimits limits) {
        this(name, role, hash, limits, null);
    }

    /** Returns the entry of a new token. */
    public static TokenEntry create(String name, Role role, String token, @Nullable RetailLimits limits) {
        if (name.equals(KEY_LINE_NAME) || name.equals(REVOCATION_LINE_NAME)) {
            throw new IllegalArgumentException("name='%s' is reserved".formatted(name));
        }
        return new TokenEntry(name, role, hashToken(token), limits, TokenProof.computeKeyHash(token));
    }

    public TokenEntry withName(String newName) {
        return new TokenEntry(newName, role, hash, limits, keyHash);
    }

    public TokenEntry withLimits(RetailLimits newLimits) {
        return new TokenEntry(name, role, hash, newLimits, keyHash);
    }

    public static String hashToken(String token) {
        return HexFormat.of().formatHex(Hashes.computeSha256(token.getBytes(StandardCharsets.UTF_8)));
    }

    /** Omits the lines that {@link #parseRevokedHashes} reads. */
    public static List<TokenEntry> parseFile(String content) {
        return parseLines(content).stream()
                .filter(entry -> !entry.name.equals(REVOCATION_LINE_NAME))
                .toList();
    }

    public static Set<String> parseRevokedHashes(String content) {
        return parseLines(content).stream()
                .filter(entry -> entry.name.equals(REVOCATION_LINE_NAME))
                .map(entry -> complementHash(entry.hash))
                .collect(Collectors.toSet());
    }

    private static List<TokenEntry> parseLines(String content) {
        List<String> lines = content.lines().map(String::strip).toList();
        if (lines.isEmpty() || !lines.getFirst().equals(FILE_HEADER)) {
            throw new IllegalArgumentException("expected '%s' as line 1 of the tokens file".formatted(FILE_HEADER));
        }
        List<TokenEntry> entries = new ArrayList<>();
        for (int index = 1; index < lines.size(); index++) {
            if (lines.get(index).isEmpty()) {
                continue;
            }
            Matcher fields = LINE.matcher(lines.get(index));
            Role role = fields.matches() ? findRole(fields.group(2)) : null;
            if (role == null) {
                // The line is not quoted, because it may hold a token where its hash belongs.
                throw new IllegalArgumentException(
                        "expected 'NAME ROLE HASH' as line %d of the tokens file".formatted(index + 1));
            }
            if (fields.group(1).equals(KEY_LINE_NAME)) {
                // An earlier release may have removed the token's line. A key proves no other token.
                if (!entries.isEmpty() && entries.getLast().keyHash == null) {
                    TokenEntry token = entries.removeLast();
                    entries.add(new TokenEntry(token.name, token.role, token.hash, token.limits, fields.group(3)));
                }
                continue;
            }
            entries.add(new TokenEntry(
                    fields.group(1),
                    role,
                    fields.group(3),
                    fields.group(4) == null
                            ? null
                            : new RetailLimits(Integer.parseInt(fields.group(4)), Integer.parseInt(fields.group(5)))));
        }
        return entries;
    }

    /** One file has both lists, so no replica can get the removal of a token without its revocation. */
    public static String formatFile(List<TokenEntry> entries, List<TokenEntry> revokedEntries) {
        return formatFile(Stream.concat(
                        revokedEntries.stream()
                                .map(entry ->
                                        new TokenEntry(REVOCATION_LINE_NAME, Role.READ, complementHash(entry.hash))),
                        entries.stream())
                .toList());
    }

    public static String formatFile(List<TokenEntry> entries) {
        StringBuilder content = new StringBuilder(FILE_HEADER).append('\n');
        for (TokenEntry entry : entries) {
            content.append("%s %s %s".formatted(entry.name, entry.role.name().toLowerCase(Locale.ROOT), entry.hash));
            if (entry.limits != null) {
                content.append(' ')
                        .append(entry.limits.requestsPerSecond())
                        .append(' ')
                        .append(entry.limits.heldSeats());
            }
            content.append('\n');
            if (entry.keyHash != null) {
                content.append(KEY_LINE_NAME + " read ").append(entry.keyHash).append('\n');
            }
        }
        return content.toString();
    }

    private static String complementHash(String hash) {
        byte[] bytes = HexFormat.of().parseHex(hash);
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = (byte) ~bytes[index];
        }
        return HexFormat.of().formatHex(bytes);
    }

    private static @Nullable Role findRole(String name) {
        for (Role role : Role.values()) {
            if (role.name().equalsIgnoreCase(name)) {
                return role;
            }
        }
        return null;
    }
}
