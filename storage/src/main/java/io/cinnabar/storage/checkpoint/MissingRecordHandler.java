package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.file.DamagedFileException;

/** Decides what a bulk read of details does about an id whose record it cannot append. */
public interface MissingRecordHandler {
    /** Stops at an absent record, and throws for a damaged one. */
    MissingRecordHandler STRICT = new MissingRecordHandler() {
        @Override
        public boolean skipAbsent(long id) {
            return false;
        }

        @Override
        public void skipDamaged(long id, DamagedFileException damage) {
            throw damage;
        }
    };

    /** Receives an id that intact bytes show not to be stored. Returns false to stop the read before it. */
    boolean skipAbsent(long id);

    /** Receives an id whose record may be stored, in bytes that are damaged or unreadable. Throws to stop the read. */
    void skipDamaged(long id, DamagedFileException damage);
}
