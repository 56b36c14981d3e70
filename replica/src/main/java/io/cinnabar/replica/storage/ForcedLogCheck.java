package io.cinnabar.replica.storage;

import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.log.OpenedLog;
import io.cinnabar.storage.log.ScannedLog;

/** A forced replica votes with its log, so a log that ended at its damage would erase the sales after that. */
final class ForcedLogCheck {
    private ForcedLogCheck() {}

    /** Reads the whole log. If damage keeps {@code opened} from supplying a needed entry, it closes it and throws. */
    static void requireIntactLog(FileSystem fileSystem, LogPoint checkpoint, OpenedLog opened) {
        try (ScannedLog scanned = ScannedLog.scan(fileSystem)) {
            long startIndex = Math.max(checkpoint.index(), opened.gapEnd().index());
            boolean omitsEntries = opened.isDamaged()
                    && scanned.streamRuns()
                            .filter(run -> run.getLastIndex() > startIndex)
                            .anyMatch(run -> run.getFirstIndex() < opened.firstIndex()
                                    || run.getLastIndex() > opened.getLastIndex());
            if (omitsEntries || scanned.getLastMissingIndex() > startIndex) {
                throw new StorageException(
                        ("a replica cannot vote by force with a damaged log: %s. Stop all replicas, and merge the"
                                        + " remaining directories with `cinnabar salvage`; if the other replicas already"
                                        + " sell, erase this directory instead")
                                .formatted(omitsEntries ? opened.damage() : scanned.getDamage()));
            }
        } catch (RuntimeException e) {
            opened.log().close();
            throw e;
        }
    }
}
