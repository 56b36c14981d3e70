package io.cinnabar.engine.details;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.MissingRecordHandler;
import io.cinnabar.storage.file.DamagedFileException;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/** One bulk read of the intact records among some ids, which tells the collected details from the unavailable ones. */
public final class DetailsLookup implements MissingRecordHandler {
    private final FileDetailsStore details;
    private final LongArrayList absentIds = new LongArrayList();

    private DetailsLookup(FileDetailsStore details) {
        this.details = details;
    }

    /**
     * Appends the intact records of ascending {@code ids} until it has appended {@code maxBytes}, with
     * blocking I/O. Returns the ids that the store has dropped because its state no longer refers to them.
     */
    public static long[] readIntactRecords(FileDetailsStore details, long[] ids, int maxBytes, ByteWriter target) {
        DetailsLookup lookup = new DetailsLookup(details);
        // An id may be appended during the read, and the store may be closed.
        long initialPosition = details.getCompletePosition();
        details.readRecords(ids, 0, ids.length, maxBytes, target, lookup);
        long completePosition = Math.min(initialPosition, details.getCompletePosition());
        return Arrays.stream(lookup.absentIds.toLongArray())
                .filter(id -> id <= completePosition)
                .toArray();
    }

    @Override
    public boolean skipAbsent(long id) {
        absentIds.addLong(id);
        return true;
    }

    @Override
    public void skipDamaged(long id, DamagedFileException damage) {
        details.reportDamage(damage);
    }
}
