package io.cinnabar.transport.security;

/** The parts of a client token besides its secret. */
public final class TokenFormat {
    /** No token of version 0.1.0 has it. */
    public static final String TOKEN_PREFIX = "v2.";

    /** Ends the tokens of a cluster that may have run without TLS. No secret contains it. */
    public static final String PLAIN_CLUSTER_SUFFIX = "~";

    private TokenFormat() {}

    /**
     * Returns what all tokens that were issued under one name have in common: the text before the secret. A token of
     * 0.1.x contains no name, and is returned whole.
     */
    public static String getTokenOwner(String token) {
        int separatorIndex = token.lastIndexOf('.');
        return separatorIndex < TOKEN_PREFIX.length() ? token : token.substring(0, separatorIndex);
    }

    /** Returns whether the holder of {@code token} may have sent requests before its cluster had tokens. */
    public static boolean followsPlainCluster(String token) {
        return token.endsWith(PLAIN_CLUSTER_SUFFIX);
    }
}
