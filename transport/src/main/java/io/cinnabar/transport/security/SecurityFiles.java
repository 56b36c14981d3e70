package io.cinnabar.transport.security;

import java.nio.file.Files;
import java.nio.file.Path;

/** The names of the files that hold credentials. */
public final class SecurityFiles {
    public static final String CA_CERTIFICATE = "ca.pem";

    /** A private key and its certificate share a file, so that a reload never sees half of a rotation. */
    public static final String REPLICA_CREDENTIAL = "replica.pem";

    public static final String AUTHORITY_CREDENTIAL = "authority.pem";
    public static final String TOKENS = "tokens";

    /** Only the authority has it. It has the format of {@link #TOKENS}, and is absent until the first revocation. */
    public static final String REVOKED_TOKENS = "revoked-tokens";

    private SecurityFiles() {}

    /** Any of the files counts, as does an unreadable directory, so that no accident can turn authentication off. */
    public static boolean hasCredentials(Path securityDirectory) {
        return !Files.notExists(securityDirectory.resolve(REPLICA_CREDENTIAL))
                || !Files.notExists(securityDirectory.resolve(CA_CERTIFICATE))
                || !Files.notExists(securityDirectory.resolve(TOKENS));
    }
}
