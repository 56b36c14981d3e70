package io.cinnabar.backup;

/** Follows one pass over the state of a backup. */
@FunctionalInterface
public interface BackupProgress {
    void onProgress(long doneBytes, long totalBytes);
}
