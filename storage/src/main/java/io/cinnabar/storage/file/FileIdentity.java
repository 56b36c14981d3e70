package io.cinnabar.storage.file;

/** Tells a file from a copy of it. A rename keeps the identity. */
public record FileIdentity(long inode, long birthTimeNanos) {}
