package io.cinnabar.client.named;

import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.inventory.LineRequest;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;

/** The values that release 0.1 combined with a caller's request id, to give each of its commands an id of its own. */
final class FormerIds {
    /** For a command on a departure that contains no name. */
    static final long NO_SALT = 0;

    private FormerIds() {}

    /** {@code hopIndex} counts the stale references that the request has followed. */
    static long computeSalt(List<LineRequest> lines, int hopIndex) {
        long combinedHash = lines.stream()
                .collect(
                        Collectors.toMap(LineRequest::departure, LineRequest::definitionHash, (first, second) -> first))
                .values()
                .stream()
                .mapToLong(FormerIds::hashDefinition)
                .sum();
        return Hashes.hashId(combinedHash, hopIndex);
    }

    static long computeSaltForBlock(int definitionHash) {
        return Hashes.hashId(hashDefinition(definitionHash), 0);
    }

    static UUID deriveId(UUID requestId, long salt) {
        return new UUID(requestId.getMostSignificantBits() ^ salt, requestId.getLeastSignificantBits());
    }

    private static long hashDefinition(int definitionHash) {
        return Hashes.hashId(1, definitionHash);
    }
}
