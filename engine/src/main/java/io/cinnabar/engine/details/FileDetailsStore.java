package io.cinnabar.engine.details;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.checkpoint.FileAppender;
import io.cinnabar.storage.checkpoint.MissingRecordHandler;
import io.cinnabar.storage.checkpoint.VerifiedRecords;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.StorageException;
import io.cinnabar.storage.file.UnreadableFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the details of one engine in the files of a {@link CheckpointStore}, and the most recent in memory. Its monitor
 * is never held during I/O.
 *
 * <p>During a transfer some details are missing: see {@link #startReceiving}.
 */
public final class FileDetailsStore implements DetailsStore, AutoCloseable {
    private static final CompletableFuture<?> DONE = CompletableFuture.completedFuture(null);
    private static final ThreadLocal<ByteWriter> BLOCK_SCRATCH = ThreadLocal.withInitial(ByteWriter::new);

    /** With more than this many buffers, the oldest is written in the background. */
    private static final int FLUSH_BUFFER_COUNT = 4;

    /** With more than this many, the log's long writes are crowding out the short ones of a background task. */
    private static final int URGENT_BUFFER_COUNT = 8;

    /** With more than this many, {@link #append} waits until one is written. */
    private static final int MAX_BUFFER_COUNT = 16;

    private final CheckpointStore store;
    private final Executor background;
    private final Consumer<DamagedFileException> damageListener;
    private final Set<String> reportedPaths = ConcurrentHashMap.newKeySet();
    private final AtomicLong liveBytes = new AtomicLong();
    private final AtomicLong appendedBytes = new AtomicLong();
    private final PendingReads pendingReads = new PendingReads();
    private final OmittedDetails omitted = new OmittedDetails();

    /** See {@link Checkpoint#getCompletePosition}. */
    private final long basePosition;

    private volatile @Nullable LogAdopter adopter;

    /** Confined to the task that appends. */
    private @Nullable PayloadSearch search;

    private volatile long retainedPosition;
    private volatile long oldestOpenIndex = Long.MAX_VALUE;

    /** Held while one buffer is written, and taken before this object's monitor. Fair, so an append waits for few. */
    private final ReentrantLock flushLock = new ReentrantLock(/* fair= */ true);

    private final ByteWriter flushedRecords = new ByteWriter();

    // Guarded by this.
    /** By first id. Each holds a reference to its file. */
    private final TreeMap<Long, DetailsRun> runs = new TreeMap<>();

    /** Their ids are above those of all runs. */
    private final DetailsBuffers buffers;

    private @Nullable FileAppender flushAppender;
    private @Nullable FileAppender receiveAppender;
    private LongConsumer missingListener = _ -> {};
    private long receivedPosition;
    private long lastId;
    private boolean isFlushScheduled;
    private boolean isFlushing;
    private boolean isClosed;

    /**
     * Starts with the details of {@code base}, and does no I/O.
     *
     * @param damageListener called on any thread, once for each file that turns out to be damaged
     */
    public FileDetailsStore(
            CheckpointStore store,
            Checkpoint base,
            Executor background,
            Consumer<DamagedFileException> damageListener) {
        this.store = store;
        this.background = background;
        this.damageListener = damageListener;
        basePosition = base.getCompletePosition();
        this.buffers = new DetailsBuffers(store.getSettings().runBytes(), FLUSH_BUFFER_COUNT + 1);
        for (DetailsRun run : base.getDetailsRuns()) {
            run.getFile().retain();
            runs.put(run.getFirstId(), run);
            liveBytes.addAndGet(run.getDetailsBytes() - run.getGarbageBytes());
            lastId = run.getLastId();
        }
    }

    /** Lets new details stay in the log. No other store may use {@code newAdopter}. */
    public void setAdopter(LogAdopter newAdopter) {
        adopter = newAdopter;
    }

    @Override
    public void beginEntry(long index) {
        LogAdopter current = adopter;
        search = current == null ? null : current.beginSearch(index);
    }

    @Override
    public void append(long id, byte[] array, int offset, int length, int checksum) {
        PayloadSearch currentSearch = search;
        int payloadOffset =
                currentSearch == null ? PayloadSearch.NOT_FOUND : currentSearch.findDetails(array, offset, length);
        boolean isFlushDue = false;
        boolean isOverLimit = false;
        synchronized (this) {
            if (isClosed) {
                return;
            }
            if (id <= lastId) {
                throw new IllegalArgumentException("id=%d is not above lastId=%d".formatted(id, lastId));
            }
            if (buffers.add(id, array, offset, length, checksum, store.getPurgeEpoch())) {
                isOverLimit = buffers.getCount() > MAX_BUFFER_COUNT;
                isFlushDue = buffers.getCount() > FLUSH_BUFFER_COUNT && !isFlushScheduled;
                isFlushScheduled |= isFlushDue;
            }
            if (currentSearch != null && payloadOffset != PayloadSearch.NOT_FOUND) {
                buffers.setLastSource(currentSearch.getLocation(), payloadOffset);
            }
            lastId = id;
        }
        liveBytes.addAndGet(length);
        appendedBytes.addAndGet(DetailsRecords.HEADER_BYTES + length);
        if (isFlushDue) {
            background.execute(this::flushInBackground);
        }
        if (isOverLimit) {
            tryFlushAbove(MAX_BUFFER_COUNT);
        }
    }

    @Override
    public synchronized void release(long id, int garbageBytes, boolean isLastReference, long position) {
        DetailsBuffer buffer = buffers.findBuffer(id);
        DetailsRun run = buffer == null ? findRun(id) : null;
        int slot = buffer == null ? -1 : buffer.findSlot(id);
        if (buffer != null && slot >= 0) {
            buffer.release(slot, garbageBytes, isLastReference, position);
            liveBytes.addAndGet(-garbageBytes);
        } else if (run != null) {
            long formerBytes = run.getGarbageBytes();
            run.addGarbage(garbageBytes);
            liveBytes.addAndGet(formerBytes - run.getGarbageBytes());
        } else if (isLastReference && isMissing(id)) {
            omitted.recordRelease(id, garbageBytes);
        }
    }

    @Override
    public synchronized boolean isMissing(long id) {
        return receiveAppender != null && id <= receivedPosition && findRun(id) == null;
    }

    @Override
    public CompletableFuture<?> read(long id, byte[] target, int targetOffset, int length) {
        DetailsRun run;
        LongConsumer listener = _ -> {};
        CompletableFuture<?> result = DONE;
        synchronized (this) {
            DetailsBuffer buffer = buffers.findBuffer(id);
            int slot = buffer == null ? -1 : buffer.findSlot(id);
            if (buffer != null && slot >= 0 && buffer.getLength(slot) == length) {
                buffer.copyDetails(slot, target, targetOffset);
                return DONE;
            }
            if (id <= receivedPosition && omitted.tryFailRead(id)) {
                return CompletableFuture.failedFuture(new CancellationException("a later entry released the details"));
            }
            run = retainRun(id);
            if (run == null) {
                if (isClosed) {
                    return CompletableFuture.failedFuture(new CancellationException("the details store is closed"));
                }
                if (receiveAppender != null && id <= receivedPosition) {
                    result = new CompletableFuture<>();
                    if (pendingReads.add(id, target, targetOffset, length, result)) {
                        listener = missingListener;
                    }
                }
            }
        }
        if (run == null && result == DONE) {
            DamagedFileException damage = new DamagedFileException(
                    CheckpointStore.MANIFEST_NAME, 0, "no run has the details with id=%d".formatted(id));
            reportDamage(damage);
            return CompletableFuture.failedFuture(damage);
        }
        if (run == null) {
            listener.accept(id);
            return result;
        }
        try {
            run.readDetails(id, target, targetOffset, length, BLOCK_SCRATCH.get());
            return DONE;
        } catch (DamagedFileException e) {
            reportDamage(e);
            return CompletableFuture.failedFuture(e);
        } finally {
            run.getFile().release();
        }
    }

    @Override
    public void setRetainedPosition(long position) {
        retainedPosition = position;
    }

    @Override
    public void setOldestOpenIndex(long index) {
        oldestOpenIndex = index;
    }

    /**
     * Has the buffered details that an open snapshot at {@code position} refers to written even if they are released
     * first. A peer that transfers that state then finds all of its details, until a collection drops some.
     */
    public synchronized void keepBufferedDetails(long position) {
        buffers.keepDetailsAt(position);
    }

    @Override
    public long getLiveBytes() {
        return Math.max(0, liveBytes.get());
    }

    /** Returns an estimate of the bytes of the live details with ids above {@code position}. */
    public synchronized long getLiveBytesAfter(long position) {
        long olderBytes = 0;
        for (DetailsRun run : runs.headMap(position, true).values()) {
            olderBytes += run.getDetailsBytes() - run.getGarbageBytes();
        }
        return Math.max(0, getLiveBytes() - olderBytes);
    }

    /** Returns the size of the records of all calls to {@link #append}. */
    public long getAppendedBytes() {
        return appendedBytes.get();
    }

    /** Returns the native memory of the details that are not yet in a file. */
    public synchronized long getBufferedBytes() {
        return buffers.getAllocatedBytes();
    }

    /**
     * Appends the {@link DetailsRecords} of the ascending ids from {@code ids[fromIndex]} on, with blocking I/O. It
     * stops once it has appended {@code maxBytes}, which the last record may exceed, or at an id that it does not have.
     * Returns the index of the first id that it did not append.
     *
     * @throws DamagedFileException after reporting it to the listener
     */
    public int readRecords(long[] ids, int fromIndex, int toIndex, int maxBytes, ByteWriter target) {
        try {
            return readRecords(ids, fromIndex, toIndex, maxBytes, target, MissingRecordHandler.STRICT);
        } catch (DamagedFileException e) {
            reportDamage(e);
            throw e;
        }
    }

    int readRecords(
            long[] ids, int fromIndex, int toIndex, int maxBytes, ByteWriter target, MissingRecordHandler handler) {
        int minLength = target.getLength() + maxBytes;
        ByteWriter scratch = BLOCK_SCRATCH.get();
        int next = fromIndex;
        for (int previous = -1; next > previous && next < toIndex && target.getLength() < minLength; ) {
            previous = next;
            DetailsRun run;
            synchronized (this) {
                DetailsBuffer buffer = buffers.findBuffer(ids[next]);
                int slot = buffer == null ? -1 : buffer.findSlot(ids[next]);
                if (buffer != null && slot >= 0) {
                    buffer.writeRecord(slot, target);
                    next++;
                    continue;
                }
                run = retainRun(ids[next]);
            }
            if (run != null) {
                try {
                    next = run.readRecords(ids, next, toIndex, minLength, target, scratch, handler);
                } finally {
                    run.getFile().release();
                }
            } else if (handler.skipAbsent(ids[next])) {
                next++;
            }
        }
        return next;
    }

    /**
     * Declares that details up to the id {@code position} may be missing, until {@link #finishReceiving}. It precedes
     * the first {@link #append}. A read of missing details waits, and passes their id to {@code listener} on its own
     * thread, unless another read already waits for them.
     */
    public synchronized void startReceiving(long position, LongConsumer listener) {
        if (position < lastId) {
            throw new IllegalArgumentException("position=%d is below lastId=%d".formatted(position, lastId));
        }
        receivedPosition = position;
        lastId = position;
        missingListener = listener;
        receiveAppender = store.createDetailsAppender(/* isUrgent= */ true, store.getPurgeEpoch());
    }

    /**
     * Leaves new details in the log until {@link #finishReceiving}, however small the disk is, since no log is discarded
     * meanwhile. The cluster must be at a version that allows it; see {@link LogAdopter#setEnabled}.
     */
    public void adoptWhileReceiving() {
        setAdoptionForced(true);
    }

    private void setAdoptionForced(boolean isForced) {
        LogAdopter current = adopter;
        if (current != null) {
            current.setForced(isForced);
        }
    }

    /** Returns a test for the ids of the transferred state that have not been {@linkplain #addRecords added} so far. */
    public LongPredicate createMissingFilter() {
        RunRanges ranges = new RunRanges(listRuns());
        return id -> ranges.findRunIndex(id) < 0;
    }

    public OmittedDetails getOmittedDetails() {
        return omitted;
    }

    /** Declares that missing details will not arrive, since they were released by {@code point}. Their reads fail. */
    public void omitDetails(long[] ids, LogPoint point) {
        synchronized (this) {
            omitted.add(ids, point);
        }
        Arrays.stream(ids)
                .filter(pendingReads::contains)
                .filter(omitted::tryFailRead)
                .forEach(pendingReads::cancel);
    }

    /** Completes the reads that wait for any of {@code records}, without storing them. */
    public void answerReads(VerifiedRecords records) {
        pendingReads.complete(records.getArray(), records.getOffset(), records.getOffset() + records.getByteCount());
    }

    /**
     * Stores {@link DetailsRecords}, with blocking I/O, and completes the reads that wait for them. Only a
     * writer syncs them, so this store must be closed if that fails. They must include
     * every missing id between their first and last that is not omitted, and that range must not overlap the range of a concurrent call. A
     * call makes at least one run, so it should have megabytes.
     *
     * @throws MalformedMessageException if they are damaged
     * @throws StorageException if they cannot be written
     */
    public void addRecords(byte[] array, int offset, int byteCount) {
        addRecords(VerifiedRecords.verifyRange(array, offset, byteCount));
    }

    /** See {@link #addRecords(byte[], int, int)}. */
    public void addRecords(VerifiedRecords received) {
        byte[] array = received.getArray();
        int offset = received.getOffset();
        int end = offset + received.getByteCount();
        for (int start = offset, next = offset; start < end; start = next) {
            FileAppender appender;
            long endId;
            boolean isPresent;
            synchronized (this) {
                long id = DetailsRecords.getId(array, start);
                appender = receiveAppender;
                if (appender == null) {
                    return;
                }
                if (id > receivedPosition) {
                    throw new MalformedMessageException("id=%d is above position=%d".formatted(id, receivedPosition));
                }
                DetailsRun run = findRun(id);
                Long nextRunId = runs.higherKey(id);
                isPresent = run != null;
                endId = run != null
                        ? run.getLastId() + 1
                        : Math.min(receivedPosition + 1, nextRunId == null ? Long.MAX_VALUE : nextRunId);
            }
            while (next < end && DetailsRecords.getId(array, next) < endId) {
                next += DetailsRecords.getRecordBytes(array, next);
            }
            if (!isPresent) {
                int runBytes = next - start;
                ByteWriter records = new ByteWriter(runBytes + runBytes / 256 + 64).writeBytes(array, start, runBytes);
                replaceRuns(List.of(), DetailsRun.write(appender, records));
            }
        }
        pendingReads.complete(array, offset, end);
    }

    /** Declares that no details are missing any more. */
    public void finishReceiving() {
        synchronized (this) {
            if (receiveAppender != null) {
                receiveAppender.close();
                receiveAppender = null;
            }
        }
        setAdoptionForced(false);
        pendingReads.cancelAll();
    }

    /**
     * Writes the details up to the point of {@code writer}, with blocking I/O, and makes them those of its checkpoint.
     * A snapshot at that point must be open, unless this store is receiving the state at it. Closes the writer if this
     * store is closed.
     *
     * @throws StorageException if they cannot be written
     */
    public void addTo(CheckpointWriter writer) {
        long position = writer.getPoint().position();
        for (boolean isFlushed = true; isFlushed; ) {
            isFlushed = flushOldestBuffer(position, 0);
        }

        synchronized (this) {
            if (isClosed) {
                writer.close();
            }
            List<DetailsRun> storedRuns =
                    new ArrayList<>(runs.headMap(position, true).values());
            storedRuns.replaceAll(run -> run.truncate(position));
            writer.setDetails(storedRuns);
            if (receiveAppender == null && !isPinnedBefore(omitted.getPoint())) {
                omitted.clearIds();
            }
        }
    }

    /** Makes all runs those of {@code writer}, for {@link CheckpointWriter#saveProgress}. Does no I/O. */
    public synchronized void addProgressTo(CheckpointWriter writer) {
        if (isClosed) {
            writer.close();
        }
        writer.setDetails(listRuns());
    }

    /**
     * Stores the same checkpoint with the present runs, which frees the files that it no longer lists. Does nothing if
     * that is before {@code minIndex}. Blocks.
     */
    public void storeRuns(long minIndex) {
        try (Checkpoint base = store.acquire();
                CheckpointWriter writer = store.createWriter(base, base.getPoint(), base.getFormatVersion())) {
            if (base.getPoint().index() >= minIndex) {
                writer.keepImages();
                addTo(writer);
                writer.commit(base.getDigest());
            }
        }
    }

    /** Fails the reads that wait, and lets go of the memory and the files. Later reads fail. Does no I/O. */
    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
            closeFlushFile();
            runs.values().forEach(run -> run.getFile().release());
            runs.clear();
            freeBuffersIfClosed();
        }
        finishReceiving();
    }

    /**
     * Tells the listener, and makes the next process find the damage if this one stops. Blocks. An I/O error is left to
     * {@link CheckpointStore#retryFailedReads}.
     */
    public void reportDamage(DamagedFileException damage) {
        if (!(damage instanceof UnreadableFileException) && reportedPaths.add(damage.getPath())) {
            try {
                store.recordDamage(damage);
            } catch (StorageException e) {
                damage.addSuppressed(e);
            }
            damageListener.accept(damage);
        }
    }

    /** Reads the runs in the file with {@code fileId}, and reports any damage. Blocks. */
    public void verifyFile(long fileId) {
        ByteWriter scratch = new ByteWriter();
        for (DetailsRun listed : listRuns()) {
            DetailsRun run = listed.getFile().getId() == fileId ? retainRun(listed.getFirstId()) : null;
            if (run != null) {
                try {
                    run.verify(scratch);
                } catch (DamagedFileException e) {
                    reportDamage(e);
                } finally {
                    run.getFile().release();
                }
            }
        }
    }

    /** Returns whether a read or snapshot of a state before {@code point} may be open. */
    boolean isPinnedBefore(LogPoint point) {
        return retainedPosition < point.position() || oldestOpenIndex < point.index();
    }

    /** Returns the id up to which this store has all details that its state refers to, or 0 if it cannot tell. */
    synchronized long getCompletePosition() {
        return isClosed || receiveAppender != null ? 0 : Math.max(basePosition, lastId);
    }

    /** Returns whether details between two adjacent runs may still arrive, so that one run must not replace both. */
    synchronized boolean canReceiveBetween(DetailsRun first, DetailsRun second) {
        return receiveAppender != null && first.getLastId() < receivedPosition && second.getFirstId() > basePosition;
    }

    synchronized List<DetailsRun> listRuns() {
        return List.copyOf(runs.values());
    }

    /** Returns the run whose range has {@code id}, with a reference to its file for the caller. */
    synchronized @Nullable DetailsRun retainRun(long id) {
        DetailsRun run = findRun(id);
        if (run != null) {
            run.getFile().retain();
        }
        return run;
    }

    /** Takes over the caller's reference to the file of {@code newRun}. Replaces nothing if one of {@code oldRuns} is gone. */
    synchronized void replaceRuns(List<DetailsRun> oldRuns, @Nullable DetailsRun newRun) {
        if (!oldRuns.stream().allMatch(run -> run.equals(runs.get(run.getFirstId())))) {
            if (newRun != null) {
                newRun.getFile().release();
            }
            return;
        }
        for (DetailsRun run : oldRuns) {
            runs.remove(run.getFirstId());
            liveBytes.addAndGet(run.getGarbageBytes() - run.getDetailsBytes());
            run.getFile().release();
        }
        if (newRun == null) {
            return;
        }
        Map.Entry<Long, DetailsRun> previous = runs.floorEntry(newRun.getLastId());
        boolean overlaps = previous != null && previous.getValue().getLastId() >= newRun.getFirstId();
        if (isClosed || overlaps) {
            newRun.getFile().release();
        } else {
            runs.put(newRun.getFirstId(), newRun);
            liveBytes.addAndGet(newRun.getDetailsBytes() - newRun.getGarbageBytes());
        }
        if (overlaps) {
            throw new IllegalStateException(
                    "the run with ids %d..%d overlaps another".formatted(newRun.getFirstId(), newRun.getLastId()));
        }
    }

    /** Makes the next buffer start another file, so that the present one can be deleted once its runs have moved. */
    synchronized void closeFlushFile() {
        LogAdopter current = adopter;
        if (current != null) {
            current.closeFile();
        }
        closeFlushAppender();
    }

    private synchronized void closeFlushAppender() {
        if (flushAppender != null) {
            flushAppender.close();
            flushAppender = null;
        }
    }

    /** Only one such task exists at a time, since each further one would block a background thread. */
    private void flushInBackground() {
        boolean hasSucceeded = tryFlushAbove(FLUSH_BUFFER_COUNT);
        boolean isFlushDue;
        synchronized (this) {
            isFlushDue = hasSucceeded && buffers.getCount() > FLUSH_BUFFER_COUNT;
            isFlushScheduled = isFlushDue;
        }
        if (isFlushDue) {
            background.execute(this::flushInBackground);
        }
    }

    /**
     * Writes the oldest buffer if there are more than {@code keptCount}, and returns false if that fails. The details
     * then stay in memory. The next checkpoint fails too, and reports the cause.
     */
    private boolean tryFlushAbove(int keptCount) {
        try {
            flushOldestBuffer(Long.MAX_VALUE, keptCount);
            return true;
        } catch (StorageException e) {
            // The buffers are still bounded: they hold less than the log, which cannot be truncated meanwhile.
            return false;
        }
    }

    /**
     * Turns the oldest buffer into a synced run. Returns false instead if it has no id up to {@code position}, or if
     * there are at most {@code keptCount} buffers.
     */
    private boolean flushOldestBuffer(long position, int keptCount) {
        flushLock.lock();
        try {
            DetailsBuffer buffer;
            synchronized (this) {
                buffer = buffers.getCount() > keptCount ? buffers.sealOldest(position) : null;
                isFlushing = buffer != null;
            }
            if (buffer != null) {
                writeBuffer(buffer);
            }
            return buffer != null;
        } finally {
            synchronized (this) {
                isFlushing = false;
                freeBuffersIfClosed();
            }
            flushLock.unlock();
        }
    }

    private void writeBuffer(DetailsBuffer buffer) {
        LogAdopter current = adopter;
        DetailsRun run = current == null ? null : current.tryWriteRun(buffer, retainedPosition, flushedRecords);
        try {
            if (run == null) {
                buffer.writeRecords(retainedPosition, flushedRecords);
                if (flushedRecords.getLength() > 0) {
                    run = DetailsRun.writeSynced(getFlushAppender(buffer), flushedRecords);
                }
            }
        } catch (StorageException e) {
            closeFlushFile();
            throw e;
        }
        replaceBuffer(buffer, run);
    }

    private synchronized FileAppender getFlushAppender(DetailsBuffer buffer) {
        FileAppender appender = flushAppender;
        if (appender == null || appender.getPurgeEpoch() != buffer.getPurgeEpoch()) {
            closeFlushAppender();
            appender = store.createDetailsAppender(/* isUrgent= */ false, buffer.getPurgeEpoch());
            flushAppender = appender;
        }
        appender.setLongWrites(buffers.getCount() > URGENT_BUFFER_COUNT);
        return appender;
    }

    private synchronized void replaceBuffer(DetailsBuffer buffer, @Nullable DetailsRun run) {
        if (run != null) {
            run.addGarbage(buffer.sumWrittenGarbage());
            liveBytes.addAndGet(run.getGarbageBytes() - run.getDetailsBytes());
            replaceRuns(List.of(), run);
        }
        buffers.recycle(buffer);
    }

    private synchronized void freeBuffersIfClosed() {
        if (isClosed && !isFlushing) {
            closeFlushFile();
            buffers.freeAll();
        }
    }

    private synchronized @Nullable DetailsRun findRun(long id) {
        Map.Entry<Long, DetailsRun> entry = runs.floorEntry(id);
        return entry == null || entry.getValue().getLastId() < id ? null : entry.getValue();
    }
}
