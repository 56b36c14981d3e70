package io.cinnabar.storage.file;

/**
 * Tells a file from a copy of it.
 *
 * @param changeTimeNanos the inode's change time, which no program can set; unlike the rest, a write or rename alters it
 */
public record FileIdentity(long inode, long birthTimeNanos, long changeTimeNanos) {}
