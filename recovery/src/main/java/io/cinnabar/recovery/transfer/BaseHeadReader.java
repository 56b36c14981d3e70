package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.segment.DamagedSegmentException;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.delta.BaseHead;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointReader;
import io.cinnabar.storage.file.DamagedFileException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the local checkpoint's heads in the background, as the bases of deltas. Confined to the core thread. */
final class BaseHeadReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(BaseHeadReader.class);

    private final RecoveryContext context;
    private final Checkpoint checkpoint;
    private final ArrayDeque<CheckpointReader> idleReaders = new ArrayDeque<>();

    /** {@code checkpoint} must be open during each call. */
    BaseHeadReader(RecoveryContext context, Checkpoint checkpoint) {
        this.context = context;
        this.checkpoint = checkpoint;
    }

    /** Returns the length of the stored head, or 0 if there is none or it is too large for a delta. */
    int getHeadLength(long key) {
        int segmentIndex = checkpoint.findSegment(key);
        int length = segmentIndex < 0 ? 0 : checkpoint.getHeadLength(segmentIndex);
        return length > context.settings().chunkBytes() ? 0 : length;
    }

    /** Passes the heads by key to {@code callback} on the core thread. It leaves out those that it cannot read. */
    void readHeads(long[] keys, Consumer<Map<Long, BaseHead>> callback) {
        CheckpointReader reader = idleReaders.isEmpty() ? new CheckpointReader(checkpoint) : idleReaders.pop();
        Checkpoint reference = checkpoint.retain();
        context.background().execute(() -> {
            Map<Long, BaseHead> heads = new HashMap<>();
            int[] segmentIndexes = new int[keys.length];
            Arrays.setAll(segmentIndexes, index -> reference.findSegment(keys[index]));
            try (reference) {
                reader.readHeads(
                        segmentIndexes,
                        (segmentIndex, array, offset, length) -> heads.put(
                                reference.getKey(segmentIndex),
                                new BaseHead(Arrays.copyOfRange(array, offset, offset + length))));
            } catch (DamagedFileException | DamagedSegmentException e) {
                // A changed head arrives in full. For an unchanged one, the checkpoint's loader reports the damage.
                LOGGER.warn("cannot use stored heads for a delta: {}", e.getMessage());
            }
            context.core().execute(() -> {
                idleReaders.push(reader);
                callback.accept(heads);
            });
        });
    }
}
