package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.segment.DetailsDescriptor;
import io.cinnabar.engine.segment.DetailsLoader;
import io.cinnabar.engine.segment.SegmentInstaller;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads a checkpoint into an engine that is already running: the heads that requests wait for, then the other heads by
 * large reads, and then the details. While heads come from elsewhere, the details follow them in key order. It then
 * lets go of the checkpoint's files.
 *
 * <p>Confined to the core thread, except for {@link #demand} and {@link #loadPrefix}.
 */
public final class CheckpointLoader implements DetailsLoader, AutoCloseable {
    /** The details rate that disables pacing, which is the initial one. */
    public static final long UNLIMITED = Long.MAX_VALUE;

    /** A segment's details are spread over the files of many checkpoints, so large reads need a large batch. */
    private static final int STEPS_PER_DETAILS_BATCH = 8;

    private final CheckpointStore store;
    private final Checkpoint checkpoint;
    private final CheckpointSettings settings;
    private final Executor core;
    private final Executor background;
    private final Consumer<DamagedFileException> damageListener;
    private final int batchBytes;
    private final HeadQueue headQueue;
    private final LongAdder loadedHeadBytes = new LongAdder();
    private final AtomicBoolean isDamaged = new AtomicBoolean();

    /** Written on core under the monitor, which keeps the release from racing with {@link #tryRetain}. */
    private volatile boolean isClosed;

    private final TokenBucket bucket = new TokenBucket();
    private final ArrayDeque<SegmentLoader> idleDetailsLoaders = new ArrayDeque<>();
    private @Nullable SegmentInstaller installer;
    private int[] detailsSegments = new int[0];
    private int nextDetailsPosition;

    /** The segments from {@link #nextDetailsPosition} to here have their heads, and so can take their details. */
    private int installedDetailsEnd;

    private long installedDetailsBytes;
    private int runningDetailsTaskCount;
    private long detailsBytesPerSecond = UNLIMITED;
    private long totalHeadBytes;
    private long totalDetailsBytes;
    private long loadedDetailsBytes;
    private boolean areHeadsLocal;
    private boolean isComplete;

    /** Bytes loaded so far, and to load in all. Details count when the background load passes them. */
    public record Progress(
            long loadedHeadBytes, long totalHeadBytes, long loadedDetailsBytes, long totalDetailsBytes) {}

    /**
     * Holds its own reference to {@code checkpoint}, and does no I/O yet.
     *
     * @param damageListener called at most once, on core; loading has then stopped and the engine must be replaced
     */
    public CheckpointLoader(
            CheckpointStore store,
            Checkpoint checkpoint,
            CheckpointSettings settings,
            Executor core,
            Executor background,
            Consumer<DamagedFileException> damageListener) {
        this.store = store;
        this.checkpoint = checkpoint.retain();
        this.settings = settings;
        this.core = core;
        this.background = background;
        this.damageListener = damageListener;
        this.batchBytes = STEPS_PER_DETAILS_BATCH * settings.stepBytes();
        this.headQueue = new HeadQueue(checkpoint.getSegmentCount());
    }

    /** Returns the checkpoint's keys in ascending order. */
    public long[] getKeys() {
        long[] keys = new long[checkpoint.getSegmentCount()];
        for (int segmentIndex = 0; segmentIndex < keys.length; segmentIndex++) {
            keys[segmentIndex] = checkpoint.getKey(segmentIndex);
        }
        return keys;
    }

    /** Loads the whole checkpoint into an engine that starts with {@link #getKeys}. */
    public void start(SegmentInstaller newInstaller) {
        int[] segmentIndexes = new int[checkpoint.getSegmentCount()];
        for (int segmentIndex = 0; segmentIndex < segmentIndexes.length; segmentIndex++) {
            segmentIndexes[segmentIndex] = segmentIndex;
        }
        installer = newInstaller;
        areHeadsLocal = true;
        startHeads(newInstaller, segmentIndexes);
        setDetailsSegments(segmentIndexes);
    }

    /**
     * Prepares to supply stored details to an engine that starts with {@code keys}, some of whose heads come from
     * elsewhere. Pass the others to {@link #loadHeads}.
     */
    public void attach(SegmentInstaller newInstaller, long[] keys) {
        installer = newInstaller;
        setDetailsSegments(Arrays.stream(keys)
                .mapToInt(checkpoint::findSegment)
                .filter(segmentIndex -> segmentIndex >= 0)
                .sorted()
                .toArray());
    }

    /** Installs the stored heads of {@code keys}, none of which was passed before. */
    public void loadHeads(long[] keys) {
        if (installer == null) {
            throw new IllegalStateException("no installer is attached");
        }
        int[] segmentIndexes = new int[keys.length];
        for (int i = 0; i < keys.length; i++) {
            segmentIndexes[i] = checkpoint.findSegment(keys[i]);
            if (segmentIndexes[i] < 0) {
                throw new IllegalArgumentException("key=%x is not in the checkpoint".formatted(keys[i]));
            }
        }
        startHeads(installer, segmentIndexes);
    }

    /** Moves a head forward, if it is one that this loader installs. Thread-safe. */
    public void demand(long key, boolean isRead) {
        int segmentIndex = checkpoint.findSegment(key);
        if (segmentIndex >= 0) {
            headQueue.demand(segmentIndex, isRead);
        }
    }

    /** Writes nothing once closed: the prefix is then resident, or its engine is abandoned. Thread-safe. */
    @Override
    public void loadPrefix(long key, DetailsDescriptor prefix, Sink sink) {
        if (!tryRetain()) {
            return;
        }
        try {
            new SegmentLoader(checkpoint, batchBytes).streamPrefix(key, prefix, sink);
        } catch (DamagedFileException e) {
            reportDamage(e);
            throw e;
        } finally {
            checkpoint.close();
        }
    }

    /** Limits the background load of details; 0 holds it back. Details that a request needs are never paced. */
    public void setDetailsBytesPerSecond(long bytesPerSecond) {
        detailsBytesPerSecond = bytesPerSecond;
    }

    public void tick(long nowNanos) {
        bucket.refill(nowNanos, detailsBytesPerSecond);
        startDetailsTasks();
    }

    public Progress getProgress() {
        return new Progress(loadedHeadBytes.sum(), totalHeadBytes, loadedDetailsBytes, totalDetailsBytes);
    }

    /** Returns whether the engine needs nothing more from the checkpoint, in which case this loader is closed. */
    public boolean isComplete() {
        return isComplete;
    }

    /** Stops loading. Unless loading is complete, close the engine first. */
    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            idleDetailsLoaders.clear();
            checkpoint.close();
        }
    }

    private void startHeads(SegmentInstaller target, int[] segmentIndexes) {
        int newTaskCount =
                headQueue.addGroups(checkpoint.groupByHeadLocation(segmentIndexes), settings.headTaskCount());
        for (int i = 0; i < newTaskCount; i++) {
            SegmentLoader loader = new SegmentLoader(checkpoint, batchBytes);
            submit(() -> loadNextHeads(target, loader));
        }
        for (int segmentIndex : segmentIndexes) {
            totalHeadBytes += checkpoint.getHeadLength(segmentIndex);
        }
    }

    private void loadNextHeads(SegmentInstaller target, SegmentLoader loader) {
        loadedHeadBytes.add(loader.installHeads(target, headQueue.takeSingleHeads()));
        int[] group = headQueue.takeGroup();
        if (group != null) {
            loadedHeadBytes.add(loader.installHeads(target, group));
            submit(() -> loadNextHeads(target, loader));
        }
    }

    private void setDetailsSegments(int[] segmentIndexes) {
        detailsSegments = segmentIndexes;
        for (int segmentIndex : segmentIndexes) {
            totalDetailsBytes += checkpoint.getDetailsBytes(segmentIndex);
        }
    }

    private void startDetailsTasks() {
        if (isClosed || isDamaged.get() || installer == null || (areHeadsLocal && installer.getPendingCount() > 0)) {
            return;
        }
        if (loadedDetailsBytes == totalDetailsBytes
                && runningDetailsTaskCount == 0
                && installer.getPendingCount() == 0) {
            isComplete = true;
            close();
            return;
        }
        while (nextDetailsPosition < detailsSegments.length
                && runningDetailsTaskCount < settings.detailsTaskCount()
                && (detailsBytesPerSecond == UNLIMITED || (detailsBytesPerSecond > 0 && bucket.hasCredit()))) {
            if (!tryStartDetailsTask(installer)) {
                return;
            }
        }
    }

    /** Returns false if a head of the next batch has not arrived yet. */
    private boolean tryStartDetailsTask(SegmentInstaller target) {
        while (installedDetailsEnd < detailsSegments.length
                && target.isInstalled(checkpoint.getKey(detailsSegments[installedDetailsEnd]))) {
            installedDetailsBytes += checkpoint.getDetailsBytes(detailsSegments[installedDetailsEnd++]);
        }
        if (installedDetailsEnd < detailsSegments.length && installedDetailsBytes <= batchBytes) {
            return false;
        }
        int start = nextDetailsPosition;
        long byteCount = checkpoint.getDetailsBytes(detailsSegments[nextDetailsPosition++]);
        while (nextDetailsPosition < installedDetailsEnd) {
            long segmentBytes = checkpoint.getDetailsBytes(detailsSegments[nextDetailsPosition]);
            if (byteCount + segmentBytes > batchBytes) {
                break;
            }
            byteCount += segmentBytes;
            nextDetailsPosition++;
        }
        installedDetailsBytes -= byteCount;
        int[] segmentIndexes = Arrays.copyOfRange(detailsSegments, start, nextDetailsPosition);
        long taskBytes = byteCount;
        SegmentLoader loader =
                idleDetailsLoaders.isEmpty() ? new SegmentLoader(checkpoint, batchBytes) : idleDetailsLoaders.pop();
        bucket.charge(taskBytes);
        runningDetailsTaskCount++;
        submit(() -> {
            loader.fillDetails(target, segmentIndexes);
            core.execute(() -> onDetailsLoaded(loader, taskBytes));
        });
        return true;
    }

    private void onDetailsLoaded(SegmentLoader loader, long byteCount) {
        runningDetailsTaskCount--;
        loadedDetailsBytes += byteCount;
        idleDetailsLoaders.push(loader);
        startDetailsTasks();
    }

    /** Runs {@code task} in the background with a reference to the checkpoint, unless loading has stopped by then. */
    private void submit(Runnable task) {
        background.execute(() -> {
            if (isDamaged.get() || !tryRetain()) {
                return;
            }
            try {
                task.run();
            } catch (DamagedFileException e) {
                reportDamage(e);
            } finally {
                checkpoint.close();
            }
        });
    }

    private synchronized boolean tryRetain() {
        if (!isClosed) {
            checkpoint.retain();
        }
        return !isClosed;
    }

    private void reportDamage(DamagedFileException damage) {
        try {
            store.markSuspect();
        } catch (StorageException e) {
            damage.addSuppressed(e);
        }
        if (!isDamaged.getAndSet(true)) {
            core.execute(() -> {
                if (!isClosed) {
                    damageListener.accept(damage);
                }
            });
        }
    }
}
