package io.cinnabar.transport.security;

import io.cinnabar.protocol.wire.ReaderIds;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/**
 * What a certificate proves about a machine, at whatever address. It names the generation, so that the key of a replaced
 * machine cannot be used to pose as a successor.
 */
public record ReplicaSubject(UUID clusterId, int replicaId, long generation) {
    private static final Pattern GENERATION = Pattern.compile(",OU=generation-(\\d{1,18}),");

    public X500Principal toPrincipal() {
        String unit = generation == 0 ? "" : ", OU=generation-" + generation;
        return new X500Principal("CN=" + ReaderIds.formatName(replicaId) + unit + ", O=" + clusterId);
    }

    /** Returns whether {@code principal} is this replica's, with at least this generation. */
    boolean isProvedBy(X500Principal principal) {
        Matcher matcher = GENERATION.matcher(principal.getName());
        long certifiedGeneration = matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
        return certifiedGeneration >= generation
                && principal.equals(new ReplicaSubject(clusterId, replicaId, certifiedGeneration).toPrincipal());
    }
}
