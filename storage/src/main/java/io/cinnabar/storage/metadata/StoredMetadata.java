package io.cinnabar.storage.metadata;

/**
 * What a {@link MetadataFile} holds.
 *
 * @param content empty if the file is absent or damaged, and in a newly formatted directory
 * @param commitIndex the log beside the file durably held committed entries through this index; 0 if unknown
 */
public record StoredMetadata(Condition condition, byte[] content, long commitIndex) {
    public enum Condition {
        INTACT,
        /** The content is intact, but not in the file that it was written to, so it may be out of date. */
        COPY,
        DAMAGED,
        ABSENT
    }
}
