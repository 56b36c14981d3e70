package io.cinnabar.storage.metadata;

/**
 * What a {@link MetadataFile} holds.
 *
 * @param content empty if the file is absent or damaged, and in a newly formatted directory
 */
public record StoredMetadata(Condition condition, byte[] content) {
    public enum Condition {
        INTACT,
        /** The content is intact, but not in the file that it was written to, so it may be out of date. */
        COPY,
        DAMAGED,
        ABSENT
    }
}
