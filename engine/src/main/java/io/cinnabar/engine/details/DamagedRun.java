package io.cinnabar.engine.details;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.checkpoint.FileAppender;
import io.cinnabar.storage.checkpoint.VerifiedRecords;
import io.cinnabar.storage.file.StorageException;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;

/**
 * A run in a damaged or unreadable file, with the ids in its range that one state refers to. A new run replaces it, made
 * of its intact records and of those that peers supply. Used by one thread at a time.
 */
public final class DamagedRun {
    /** Bounds the memory of the ids that one {@link #list} returns. */
    private static final int MAX_LISTED_RECORD_COUNT = 2 << 20;

    private final FileDetailsStore details;
    private final DetailsRun run;
    private final LogPoint point;
    private final LongArrayList liveIds = new LongArrayList();

    /** The referenced records that the damaged file still has, and the ascending ids of the others. */
    public record Content(VerifiedRecords records, LongBuffer lostIds) {}

    private DamagedRun(FileDetailsStore details, DetailsRun run, LogPoint point) {
        this.details = details;
        this.run = run;
        this.point = point;
    }

    /** Returns the first damaged runs. {@code lister} passes the references of the state at {@code point} to its argument. */
    public static List<DamagedRun> list(FileDetailsStore details, LogPoint point, Consumer<DetailsConsumer> lister) {
        details.closeFlushFile();
        List<DamagedRun> damagedRuns = new ArrayList<>();
        long recordCount = 0;
        for (DetailsRun run : details.listRuns()) {
            if (run.getFile().isDamaged() && recordCount < MAX_LISTED_RECORD_COUNT) {
                damagedRuns.add(new DamagedRun(details, run, point));
                recordCount += run.getRecordCount();
            }
        }
        if (!damagedRuns.isEmpty()) {
            RunRanges ranges = new RunRanges(
                    damagedRuns.stream().map(damaged -> damaged.run).toList());
            lister.accept((id, _) -> {
                int index = ranges.findRunIndex(id);
                if (index >= 0) {
                    damagedRuns.get(index).liveIds.addLong(id);
                }
            });
        }
        return damagedRuns;
    }

    /** Returns whether the run has ids after the listed state, so that only a later state can tell what it must hold. */
    public boolean needsLaterState() {
        return run.getLastId() > point.position();
    }

    /** Returns false once a file that was only unreadable has been read. */
    public boolean isStillDamaged() {
        return run.getFile().isDamaged();
    }

    public int getMeanRecordBytes() {
        return run.getContentBytes() / run.getRecordCount();
    }

    /** Blocks. */
    public Content readContent() {
        long[] ids = Arrays.stream(liveIds.toLongArray()).sorted().distinct().toArray();
        ByteWriter records = new ByteWriter();
        var _ = DetailsLookup.readIntactRecords(details, ids, Integer.MAX_VALUE, records);
        VerifiedRecords intactRecords = VerifiedRecords.verifyRange(records.getArray(), 0, records.getLength());
        return new Content(intactRecords, LongBuffer.wrap(intactRecords.listAbsentIds(ids)));
    }

    /** Returns whether no read or snapshot before the listed state is open. */
    public boolean canReplace() {
        return !details.isPinnedBefore(point);
    }

    /**
     * Replaces the run by the verified records of all its referenced ids, with blocking I/O.
     *
     * @throws StorageException if they cannot be written
     */
    public void replace(VerifiedRecords records, FileAppender appender) {
        ByteWriter content = new ByteWriter();
        records.appendTo(content);
        details.replaceRuns(
                List.of(run), records.getByteCount() > 0 ? DetailsRun.writeSynced(appender, content) : null);
    }
}
