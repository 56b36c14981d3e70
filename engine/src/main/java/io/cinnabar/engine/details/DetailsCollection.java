package io.cinnabar.engine.details;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.DataFile;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.checkpoint.FileAppender;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One garbage collection of some details files. First it receives every id that the state at one position refers to.
 * Once a checkpoint at that position is stored, it copies those details into new files, in steps. It frees each old file
 * as soon as it is done with it, so it needs little room. Used by one thread at a time, except
 * for {@link #canMove} and {@link #close}.
 */
public final class DetailsCollection implements DetailsConsumer, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DetailsCollection.class);

    /** A step usually reads at most this many times the size of a run. */
    private static final int MAX_STEP_RUNS = 2;

    private final FileDetailsStore details;
    private final FileAppender appender;
    private final LogPoint point;
    private final boolean isPurging;
    private final int runBytes;
    private final List<Victim> victimsById = new ArrayList<>();
    private final RunRanges ranges;

    /** In the order of the steps. */
    private final List<Victim> victims;

    private final Map<DataFile, Integer> remainingRunCounts = new HashMap<>();

    private final Set<DataFile> files;
    private final ByteWriter input = new ByteWriter();
    private final ByteWriter output = new ByteWriter();
    private int nextIndex;

    /** The order in which runs are replaced. */
    public enum Order {
        /** Merges adjacent runs of different files, which keeps the runs few. */
        BY_ID,

        /** Starts with the sparsest, and needs room only for the live part of one file. */
        BY_FILE
    }

    /** The sizes of the runs that a step has replaced, and of the one that it has written. */
    public record Step(long readBytes, long writtenBytes) {}

    /**
     * A run to be replaced. Runs with consecutive values of {@code rank} among all runs may be merged.
     *
     * @param plannedGarbageBytes its estimate when the collection was planned, which the marks supersede
     */
    private record Victim(DetailsRun run, int rank, int plannedGarbageBytes, LongArrayList liveIds) {}

    private DetailsCollection(
            CheckpointStore store,
            FileDetailsStore details,
            FileAppender appender,
            LogPoint point,
            List<DetailsRun> runs,
            SequencedSet<DataFile> files,
            Order order) {

        this.details = details;
        this.appender = appender;
        this.point = point;
        this.files = Set.copyOf(files);
        isPurging = files.stream().anyMatch(DataFile::isExpired);
        runBytes = store.getSettings().runBytes();
        Map<DataFile, List<Victim>> victimsByFile = new LinkedHashMap<>();
        files.forEach(file -> victimsByFile.put(file, new ArrayList<>()));
        for (int rank = 0; rank < runs.size(); rank++) {
            List<Victim> fileVictims = victimsByFile.get(runs.get(rank).getFile());
            if (fileVictims != null) {
                fileVictims.add(
                        new Victim(runs.get(rank), rank, runs.get(rank).getGarbageBytes(), new LongArrayList()));
                victimsById.add(fileVictims.getLast());
            }
        }
        victimsByFile.forEach((file, fileVictims) -> remainingRunCounts.put(file, fileVictims.size()));
        victims = order == Order.BY_ID
                ? victimsById
                : victimsByFile.values().stream().flatMap(List::stream).toList();
        ranges = new RunRanges(victimsById.stream().map(Victim::run).toList());
    }

    /**
     * The state that a collection marks.
     *
     * @param purgeEpoch the store's at a time when none of the details that this state refers to were garbage
     */
    public record MarkedState(LogPoint point, long imageBytes, int purgeEpoch) {}

    /**
     * Returns a collection of the files that {@link VictimSelector} chooses, or null. Does no I/O. The result needs no
     * {@link #close} before its first step.
     *
     * @param garbageFunction returns the part of a run's details that {@code state} does not refer to
     */
    public static @Nullable DetailsCollection plan(
            CheckpointStore store,
            FileDetailsStore details,
            MarkedState state,
            ToIntFunction<DetailsRun> garbageFunction,
            GarbageBudget budget,
            Order order) {
        return plan(store, details, state, garbageFunction, budget, order, Set.of());
    }

    /** Plans the successor of a running collection, whose {@link #getFiles} are {@code busyFiles}. */
    public static @Nullable DetailsCollection plan(
            CheckpointStore store,
            FileDetailsStore details,
            MarkedState state,
            ToIntFunction<DetailsRun> garbageFunction,
            GarbageBudget budget,
            Order order,
            Set<DataFile> busyFiles) {
        List<DetailsRun> runs = details.listRuns();
        SequencedSet<DataFile> files = new VictimSelector(runs, garbageFunction, state.imageBytes, store.getSettings())
                .selectFiles(budget, busyFiles, state.purgeEpoch == store.getPurgeEpoch());
        if (files.isEmpty()) {
            return null;
        }
        details.closeFlushFile();
        FileAppender appender = store.createCollectionAppender(state.purgeEpoch);
        return new DetailsCollection(store, details, appender, state.point, runs, files, order);
    }

    /** Marks details that the state refers to. */
    @Override
    public void accept(long id, int length) {
        int index = ranges.findRunIndex(id);
        if (index >= 0) {
            victimsById.get(index).liveIds.addLong(id);
        }
    }

    /** Returns whether no read or snapshot before the marked state is open. */
    public boolean canMove() {
        return !details.isPinnedBefore(point);
    }

    public Set<DataFile> getFiles() {
        return files;
    }

    public boolean isPurging() {
        return isPurging;
    }

    public boolean isFinished() {
        return nextIndex == victims.size();
    }

    /**
     * Replaces some adjacent runs by at most one, with blocking I/O. A failure finishes the collection; a later one tries
     * again.
     */
    public Step runStep() {
        return runStep(() -> details.storeRuns(point.index()));
    }

    /** Is {@link #runStep()}, and has {@code manifestWriter} store the present runs whenever a file has none left. */
    public Step runStep(Runnable manifestWriter) {
        List<DetailsRun> sources = new ArrayList<>();
        long readBytes = 0;
        int firstIndex = nextIndex;
        output.truncate(0);
        try {
            Victim victim;
            do {
                victim = victims.get(nextIndex++);
                if (!copyLiveRecords(victim)) {
                    nextIndex = victims.size();
                    return new Step(readBytes, 0);
                }
                sources.add(victim.run);
                readBytes += victim.run.getContentBytes();
            } while (!isFinished() && canMerge(victim, victims.get(nextIndex)) && isOutputSmall(readBytes));
            details.replaceRuns(sources, writeRun(victims.subList(firstIndex, nextIndex)));
            boolean isFileDone = false;
            for (DetailsRun source : sources) {
                isFileDone |= remainingRunCounts.merge(source.getFile(), -1, Integer::sum) == 0;
            }
            if (isFileDone) {
                manifestWriter.run();
            }
        } catch (DamagedFileException e) {
            details.reportDamage(e);
            nextIndex = victims.size();
        } catch (StorageException e) {
            LOGGER.warn("Garbage collection of details stopped: {}", e.getMessage());
            nextIndex = victims.size();
        }
        return new Step(readBytes, output.getLength());
    }

    @Override
    public void close() {
        appender.close();
    }

    private boolean canMerge(Victim first, Victim second) {
        return second.rank == first.rank + 1 && !details.canReceiveBetween(first.run, second.run);
    }

    /** A run that is mostly padding would free nothing, so it takes more sources whatever they cost to read. */
    private boolean isOutputSmall(long readBytes) {
        return output.getLength() < FileSystem.BLOCK_BYTES / 2
                || (output.getLength() < runBytes / 2 && readBytes < (long) MAX_STEP_RUNS * runBytes);
    }

    /** Appends the marked records, and those after the position, to the output. Returns false if the store is closed. */
    private boolean copyLiveRecords(Victim victim) {
        DetailsRun run = details.retainRun(victim.run.getFirstId());
        if (run == null) {
            return false;
        }
        input.truncate(0);
        long[] liveIds = victim.liveIds.toLongArray();
        Arrays.sort(liveIds);
        try {
            if (!victim.liveIds.isEmpty() || run.getLastId() > point.position()) {
                run.readNeededRecords(input, id -> id > point.position() || Arrays.binarySearch(liveIds, id) >= 0);
            }
        } finally {
            run.getFile().release();
        }
        int next = 0;
        byte[] array = input.getArray();
        for (int offset = 0; offset < input.getLength(); offset += DetailsRecords.getRecordBytes(array, offset)) {
            long id = DetailsRecords.getId(array, offset);
            boolean isLive = id > point.position();
            for (next = skipOmittedIds(run, liveIds, next, id); next < liveIds.length && liveIds[next] == id; next++) {
                isLive = true;
            }
            if (isLive) {
                output.writeBytes(array, offset, DetailsRecords.getRecordBytes(array, offset));
            }
        }
        skipOmittedIds(run, liveIds, next, Long.MAX_VALUE);
        return true;
    }

    /** Returns the index of the first mark from {@code endId} on. Only a transfer may have left out those before it. */
    private int skipOmittedIds(DetailsRun run, long[] liveIds, int fromIndex, long endId) {
        int index = fromIndex;
        for (; index < liveIds.length && liveIds[index] < endId; index++) {
            if (!details.getOmittedDetails().contains(liveIds[index])) {
                throw run.reportAbsence(liveIds[index]);
            }
        }
        return index;
    }

    private @Nullable DetailsRun writeRun(List<Victim> sources) {
        if (output.getLength() == 0) {
            return null;
        }
        DetailsRun run = DetailsRun.writeSynced(appender, output);
        // Details that were released after the marking have been copied, and remain garbage. An estimate may be too
        // high, and a recount may have raised it since the planning, so each of the two differences is an upper bound.
        long liveBytes = 0;
        long releasedBytes = 0;
        for (Victim source : sources) {
            liveBytes += source.run.getDetailsBytes() - source.run.getGarbageBytes();
            releasedBytes += source.run.getGarbageBytes() - source.plannedGarbageBytes;
        }
        run.addGarbage(Math.min(releasedBytes, run.getDetailsBytes() - liveBytes));
        return run;
    }
}
