package io.cinnabar.transport.security;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The parts of a client token besides its secret. */
public final class TokenFormat {
    /** No token of version 0.1.0 has it. */
    public static final String TOKEN_PREFIX = "v2.";

    /** Ends a token whose cluster may have run without TLS, or whose name has had another role. No secret contains it. */
    public static final String FORMER_SCOPES_SUFFIX = "~";

    private static final Pattern NAMED_OWNER =
            Pattern.compile(Pattern.quote(TOKEN_PREFIX) + "(" + TokenEntry.NAME_PATTERN + ")");

    private TokenFormat() {}

    /**
     * Returns what all tokens that were issued under one name have in common: the text before the secret. A token of
     * 0.1.x contains no name, and is returned whole.
     */
    public static String getTokenOwner(String token) {
        int separatorIndex = token.lastIndexOf('.');
        return separatorIndex < TOKEN_PREFIX.length() ? token : token.substring(0, separatorIndex);
    }

    /** Returns the name in a token that is not checked, or an empty one if it has no valid name. */
    public static String findTokenName(String token) {
        Matcher owner = NAMED_OWNER.matcher(getTokenOwner(token));
        return owner.matches() ? owner.group(1) : "";
    }

    /** Returns whether the keys of the holder of {@code token} may have had other request ids. */
    public static boolean hasFormerScopes(String token) {
        return token.endsWith(FORMER_SCOPES_SUFFIX);
    }
}
