package io.cinnabar.engine.segment;

/**
 * Identifies the details of one part. Of two details with the same key, part and generation, one is a prefix of the
 * other.
 *
 * @param generation {@code entry index << 16 | command index} of the command that started or last compacted them
 * @param length in bytes, always positive and at a record boundary
 * @param hash see {@link DetailsRecords}
 */
public record DetailsDescriptor(int part, long generation, int length, long hash) {}
