package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.Hashes;

/** Identifies one definition of one departure, which may since have been replaced or retired. */
public record DefinitionKey(long segmentKey, int definitionHash) {
    /** Returns the key under which the event stream has the definition once the state no longer does. It is odd. */
    public long getAttachmentKey() {
        return Hashes.hashId(segmentKey, definitionHash) | 1;
    }
}
