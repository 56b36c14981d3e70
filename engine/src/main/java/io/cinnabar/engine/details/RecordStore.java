package io.cinnabar.engine.details;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.DetailsRecords;

/** A {@link DetailsStore} from which a backup can copy. */
public interface RecordStore extends DetailsStore {
    /** Appends the {@link DetailsRecords record} of {@code id}, and returns whether it has one. Ascending ids are fastest. */
    boolean readRecord(long id, ByteWriter target);
}
