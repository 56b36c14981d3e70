package io.cinnabar.backup;

import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.Checkpoint;

/** The checkpoint from which a {@link BackupSource} starts. Its methods block. */
interface StoredState extends AutoCloseable {
    Checkpoint getCheckpoint();

    /** Replaces the content of {@code target}. */
    void loadPartition(int partitionNumber, Partition target);

    /** As {@link io.cinnabar.engine.details.FileDetailsStore#readRecords}, up to the end of {@code ids}. */
    int readRecords(long[] ids, int fromIndex, int maxBytes, ByteWriter target);

    @Override
    default void close() {}
}
