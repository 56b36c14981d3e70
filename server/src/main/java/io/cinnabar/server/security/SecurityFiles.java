package io.cinnabar.server.security;

/** The names of the files that hold credentials. */
final class SecurityFiles {
    static final String CA_CERTIFICATE = "ca.pem";

    /** A private key and its certificate share a file, so that a reload never sees half of a rotation. */
    static final String REPLICA_CREDENTIAL = "replica.pem";

    static final String AUTHORITY_CREDENTIAL = "authority.pem";
    static final String TOKENS = "tokens";

    private SecurityFiles() {}
}
