package io.cinnabar.backup;

import io.cinnabar.engine.checkpoint.CheckpointLoader;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;

/** One replica's checkpoint, any damage of which fails a read. */
final class SingleCheckpoint implements StoredState {
    private final Checkpoint checkpoint;
    private final FileDetailsStore details;
    private final ByteWriter buffer = new ByteWriter();

    SingleCheckpoint(CheckpointStore store, Checkpoint checkpoint) {
        this.checkpoint = checkpoint;
        details = new FileDetailsStore(store, checkpoint, Runnable::run, _ -> {});
    }

    @Override
    public Checkpoint getCheckpoint() {
        return checkpoint;
    }

    @Override
    public void loadPartition(int partitionNumber, Partition target) {
        CheckpointLoader.loadPartition(checkpoint.getImage(partitionNumber), target, buffer);
    }

    @Override
    public int readRecords(long[] ids, int fromIndex, int maxBytes, ByteWriter target) {
        return details.readRecords(ids, fromIndex, ids.length, maxBytes, target);
    }

    @Override
    public void close() {
        details.close();
    }
}
