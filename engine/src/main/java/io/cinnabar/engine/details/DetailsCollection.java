package io.cinnabar.engine.details;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.DataFile;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.checkpoint.FileAppender;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One garbage collection of some details files. First it receives every id that a snapshot refers to. Then it copies
 * those details into new files, in steps, each of which replaces some runs. Used by one thread at a time, except for
 * {@link #canMove} and {@link #close}.
 */
public final class DetailsCollection implements DetailsConsumer, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DetailsCollection.class);

    /** A collection moves about this fraction of the state. */
    private static final int STATE_DIVISOR = 8;

    /** To bound the memory of the marks, it also covers only that fraction of the records, or else this many. */
    private static final int MIN_RECORD_LIMIT = 2 << 20;

    /** Outside a purge, at most this many bytes are moved for each byte freed. */
    private static final int MAX_AMPLIFICATION = 4;

    /** A step reads at most this many times the size of a run. */
    private static final int MAX_STEP_RUNS = 2;

    private final CheckpointStore store;
    private final FileDetailsStore details;
    private final FileAppender appender;
    private final long position;
    private final long imageBytes;
    private final int runBytes;
    private final List<Victim> victims = new ArrayList<>();
    private final RunRanges ranges;
    private final ByteWriter input = new ByteWriter();
    private final ByteWriter output = new ByteWriter();
    private int nextIndex;

    /**
     * A run to be replaced.
     *
     * @param followsVictim whether the run before it is one too, so that they may be merged
     * @param markedGarbageBytes its garbage at the snapshot
     */
    private record Victim(DetailsRun run, boolean followsVictim, int markedGarbageBytes, LongArrayList liveIds) {}

    /** The sums over the runs of one file. */
    private static final class FileUsage {
        private final DataFile file;
        private long liveBytes;
        private long garbageBytes;
        private long recordCount;

        FileUsage(DataFile file) {
            this.file = file;
        }

        double getLiveShare() {
            return (double) liveBytes / (liveBytes + garbageBytes);
        }
    }

    private DetailsCollection(
            CheckpointStore store,
            FileDetailsStore details,
            FileAppender appender,
            long position,
            long imageBytes,
            List<DetailsRun> runs,
            Set<DataFile> files) {
        this.details = details;
        this.appender = appender;
        this.position = position;
        this.imageBytes = imageBytes;
        this.store = store;
        this.runBytes = store.getSettings().runBytes();
        boolean followsVictim = false;
        for (DetailsRun run : runs) {
            boolean isVictim = files.contains(run.getFile());
            if (isVictim) {
                victims.add(new Victim(run, followsVictim, run.getGarbageBytes(), new LongArrayList()));
            }
            followsVictim = isVictim;
        }
        ranges = new RunRanges(victims.stream().map(Victim::run).toList());
    }

    /**
     * Returns a collection of the expired files, or of the sparsest if there is too much garbage, or null. Does no I/O.
     * The result needs no {@link #close} before its first step.
     *
     * @param position that of the snapshot
     * @param purgeEpoch the store's when the snapshot was opened
     */
    public static @Nullable DetailsCollection plan(
            CheckpointStore store, FileDetailsStore details, long position, long imageBytes, int purgeEpoch) {
        List<DetailsRun> runs = details.listRuns();
        Set<DataFile> files = selectFiles(runs, imageBytes, store.getSettings());
        if (files.isEmpty()) {
            return null;
        }
        details.closeFlushFile();
        FileAppender appender = store.createDetailsAppender(/* isUrgent= */ false, purgeEpoch);
        return new DetailsCollection(store, details, appender, position, imageBytes, runs, files);
    }

    /** Marks details that the snapshot refers to. */
    @Override
    public void accept(long id, int length) {
        int index = ranges.findRunIndex(id);
        if (index >= 0) {
            victims.get(index).liveIds.addLong(id);
        }
    }

    /** Returns whether no read or snapshot before the marking one is open. */
    public boolean canMove() {
        return details.getRetainedPosition() >= position;
    }

    public boolean isFinished() {
        return nextIndex == victims.size();
    }

    /**
     * Replaces some adjacent runs by at most one, with blocking I/O, and returns the bytes read. A failure finishes the
     * collection; a later one tries again.
     */
    public long runStep() {
        List<Victim> sources = new ArrayList<>();
        long readBytes = 0;
        output.truncate(0);
        try {
            do {
                Victim victim = victims.get(nextIndex++);
                if (!copyLiveRecords(victim)) {
                    nextIndex = victims.size();
                    return readBytes;
                }
                sources.add(victim);
                readBytes += victim.run.getExtent().length();
            } while (!isFinished()
                    && victims.get(nextIndex).followsVictim
                    && output.getLength() < runBytes / 2
                    && readBytes < (long) MAX_STEP_RUNS * runBytes);
            details.replaceRuns(sources.stream().map(Victim::run).toList(), writeRun(sources));
        } catch (DamagedFileException e) {
            details.reportDamage(e);
            nextIndex = victims.size();
        } catch (StorageException e) {
            LOGGER.warn("Garbage collection of details stopped: {}", e.getMessage());
            nextIndex = victims.size();
        }
        return readBytes;
    }

    @Override
    public void close() {
        appender.close();
    }

    private static Set<DataFile> selectFiles(List<DetailsRun> runs, long imageBytes, StoreSettings settings) {
        Map<DataFile, FileUsage> usages = new LinkedHashMap<>();
        long stateBytes = imageBytes;
        long garbageBytes = 0;
        long recordCount = 0;
        for (DetailsRun run : runs) {
            FileUsage usage = usages.computeIfAbsent(run.getFile(), FileUsage::new);
            int runGarbageBytes = run.getGarbageBytes();
            usage.liveBytes += run.getDetailsBytes() - runGarbageBytes;
            usage.garbageBytes += runGarbageBytes;
            usage.recordCount += run.getRecordCount();
            recordCount += run.getRecordCount();
            stateBytes += run.getDetailsBytes() - runGarbageBytes;
            garbageBytes += runGarbageBytes;
        }
        List<FileUsage> candidates = new ArrayList<>();
        if (garbageBytes * 100 > stateBytes * settings.garbagePercent()) {
            usages.values().stream()
                    .filter(usage -> usage.liveBytes <= MAX_AMPLIFICATION * usage.garbageBytes)
                    .sorted(Comparator.comparingDouble(FileUsage::getLiveShare))
                    .forEach(candidates::add);
        }
        usages.values().stream().filter(usage -> usage.file.isExpired()).forEach(candidates::add);
        Set<DataFile> files = new HashSet<>();
        long remainingBytes = Math.max(stateBytes / STATE_DIVISOR, settings.fileBytes());
        long remainingCount = Math.max(recordCount / STATE_DIVISOR, MIN_RECORD_LIMIT);
        for (FileUsage usage : candidates) {
            if (remainingBytes > 0 && remainingCount > 0 && !usage.file.isDamaged() && files.add(usage.file)) {
                remainingBytes -= usage.liveBytes;
                remainingCount -= usage.recordCount;
            }
        }
        return files;
    }

    /** Appends the marked records, and those after the snapshot, to the output. Returns false if the store is closed. */
    private boolean copyLiveRecords(Victim victim) {
        DetailsRun run = details.retainRun(victim.run.getFirstId());
        if (run == null) {
            return false;
        }
        try {
            run.readAll(input);
        } finally {
            run.getFile().release();
        }
        long[] liveIds = victim.liveIds.toLongArray();
        Arrays.sort(liveIds);
        int next = 0;
        byte[] array = input.getArray();
        for (int offset = 0; offset < input.getLength(); offset += DetailsRecords.getRecordBytes(array, offset)) {
            long id = DetailsRecords.getId(array, offset);
            boolean isLive = id > position;
            for (; next < liveIds.length && liveIds[next] == id; next++) {
                isLive = true;
            }
            if (isLive) {
                output.writeBytes(array, offset, DetailsRecords.getRecordBytes(array, offset));
            }
        }
        if (next < liveIds.length) {
            throw run.reportAbsence(liveIds[next]);
        }
        return true;
    }

    private @Nullable DetailsRun writeRun(List<Victim> sources) {
        if (output.getLength() == 0) {
            return null;
        }
        // Only the next checkpoint frees the old files, so it must still fit, even if it writes every image.
        if (store.getSpareBytes() - output.getLength() < imageBytes) {
            throw new StorageException("the disk has no room beside imageBytes=%d".formatted(imageBytes));
        }
        DetailsRun run = DetailsRun.write(appender, output);
        try {
            run.getExtent().sync();
        } catch (StorageException e) {
            run.getFile().release();
            throw e;
        }
        sources.forEach(source -> run.addGarbage(source.run.getGarbageBytes() - source.markedGarbageBytes));
        return run;
    }
}
