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
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToIntFunction;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One garbage collection of some details files. First it receives every id that the state at one position refers to.
 * Once a checkpoint at that position is stored, it copies those details into new files, in steps. It frees each old file
 * as soon as it is done with it, so it needs little room. Thread-safe: several threads may mark, and then several may
 * run steps.
 */
public final class DetailsCollection implements DetailsConsumer, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DetailsCollection.class);

    /** A step usually reads at most this many times the size of a run. */
    private static final int MAX_STEP_RUNS = 2;

    private final CheckpointStore store;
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
    private final Queue<Buffers> idleBuffers = new ConcurrentLinkedQueue<>();

    private volatile boolean hasSpareSpace;

    // Guarded by this, as is remainingRunCounts.
    private int nextIndex;
    private boolean isManifestDue;
    private boolean isStoringManifest;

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

    private record Buffers(ByteWriter input, ByteWriter output) {}

    private DetailsCollection(
            CheckpointStore store,
            FileDetailsStore details,
            FileAppender appender,
            LogPoint point,
            List<DetailsRun> runs,
            SequencedSet<DataFile> files,
            Order order) {

        this.store = store;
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
            LongArrayList liveIds = victimsById.get(index).liveIds;
            synchronized (liveIds) {
                liveIds.addLong(id);
            }
        }
    }

    /** Trades the latency of the log for throughput; see {@link FileAppender#setLongWrites}. */
    public void enableLongWrites() {
        appender.setLongWrites(true);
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

    /**
     * Returns whether a step may begin beside {@code runningStepCount} others. Concurrent steps write more before they
     * free a file, which on a full disk would leave no space for the manifest that frees it.
     */
    public boolean canStartStep(int runningStepCount) {
        return !isFinished() && (runningStepCount == 0 || hasSpareSpace);
    }

    /** Returns whether every step has begun. */
    public synchronized boolean isFinished() {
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
        List<Victim> sources = takeVictims();
        Buffers buffers = Objects.requireNonNullElseGet(
                idleBuffers.poll(), () -> new Buffers(new ByteWriter(), new ByteWriter()));
        buffers.output.truncate(0);
        long readBytes = 0;
        try {
            for (Victim victim : sources) {
                if (!copyLiveRecords(victim, buffers.input, buffers.output)) {
                    abandonSteps();
                    return new Step(readBytes, 0);
                }
                readBytes += victim.run.getContentBytes();
            }
            details.replaceRuns(sources.stream().map(Victim::run).toList(), writeRun(sources, buffers.output));
            if (recordReplacement(sources)) {
                do {
                    manifestWriter.run();
                } while (pollManifest());
            }
        } catch (DamagedFileException e) {
            details.reportDamage(e);
            abandonSteps();
        } catch (StorageException e) {
            LOGGER.warn("Garbage collection of details stopped: {}", e.getMessage());
            abandonSteps();
        }
        Step step = new Step(readBytes, buffers.output.getLength());
        idleBuffers.add(buffers);
        hasSpareSpace = store.hasSpareSpace();
        return step;
    }

    @Override
    public void close() {
        appender.close();
    }

    private boolean canMerge(Victim first, Victim second) {
        return second.rank == first.rank + 1 && !details.canReceiveBetween(first.run, second.run);
    }

    /** Returns the adjacent runs of the next step, or none if concurrent steps have taken the last. */
    private synchronized List<Victim> takeVictims() {
        int firstIndex = nextIndex;
        long readBytes = 0;
        long liveBytes = 0;
        while (!isFinished()
                && (nextIndex == firstIndex
                        || (canMerge(victims.get(nextIndex - 1), victims.get(nextIndex))
                                && isOutputSmall(readBytes, liveBytes)))) {
            Victim victim = victims.get(nextIndex++);
            readBytes += victim.run.getContentBytes();
            liveBytes += estimateLiveBytes(victim);
        }
        return victims.subList(firstIndex, nextIndex);
    }

    private long estimateLiveBytes(Victim victim) {
        DetailsRun run = victim.run;
        long liveCount = run.getLastId() > point.position()
                ? run.getRecordCount()
                : Math.min(victim.liveIds.size(), run.getRecordCount());
        return liveCount * run.getContentBytes() / run.getRecordCount();
    }

    /** A run that is mostly padding would free nothing, so it takes more sources whatever they cost to read. */
    private boolean isOutputSmall(long readBytes, long liveBytes) {
        return liveBytes < FileSystem.BLOCK_BYTES / 2
                || (liveBytes < runBytes / 2 && readBytes < (long) MAX_STEP_RUNS * runBytes);
    }

    private synchronized void abandonSteps() {
        nextIndex = victims.size();
    }

    /** Returns whether the caller must store the manifest, because a file has no runs left and no other step is storing it. */
    private synchronized boolean recordReplacement(List<Victim> sources) {
        for (Victim source : sources) {
            isManifestDue |= remainingRunCounts.merge(source.run.getFile(), -1, Integer::sum) == 0;
        }
        return !isStoringManifest && pollManifest();
    }

    private synchronized boolean pollManifest() {
        isStoringManifest = isManifestDue;
        isManifestDue = false;
        return isStoringManifest;
    }

    /** Appends the marked records, and those after the position, to the output. Returns false if the store is closed. */
    private boolean copyLiveRecords(Victim victim, ByteWriter input, ByteWriter output) {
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

    private @Nullable DetailsRun writeRun(List<Victim> sources, ByteWriter output) {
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
