package io.cinnabar.engine.segment;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SegmentAccess;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The reusable {@link ExecutionContext} of one thread. */
public final class RequestContext implements ExecutionContext {
    private static final int COMMAND_INDEX_BITS = 16;

    private final SegmentMemory memory;
    private final CacheLines cacheLines = new CacheLines();
    private SegmentView[] views = new SegmentView[0];
    private @Nullable Segment[] segmentsById = new Segment[0];
    private int keyCount;
    private long logTime;
    private long generation;
    private int formatVersion = FormatVersion.CURRENT;
    private boolean isWritable;
    private @Nullable Runnable firstWriteListener;
    private long mutableBytesDelta;
    private long detailsBytesDelta;

    public RequestContext(SegmentMemory memory) {
        this.memory = memory;
    }

    /** Returns the generation of details that the command at {@code commandIndex} of an entry starts. */
    public static long toGeneration(long entryIndex, int commandIndex) {
        return entryIndex << COMMAND_INDEX_BITS | commandIndex;
    }

    /** Starts a request that has no segments yet. {@code segments} is {@link SegmentTable#getSegmentsById}. */
    public void begin(@Nullable Segment[] segments, long newLogTime, long newGeneration, boolean newIsWritable) {
        setSegments(segments);
        logTime = newLogTime;
        generation = newGeneration;
        isWritable = newIsWritable;
        keyCount = 0;
        firstWriteListener = null;
    }

    /** Sets the version that this and later requests write. */
    public void setFormatVersion(int newFormatVersion) {
        formatVersion = newFormatVersion;
    }

    /** Replaces the array given to {@link #begin}, after the table has grown. */
    public void setSegments(@Nullable Segment[] segments) {
        if (segmentsById != segments) {
            segmentsById = segments;
        }
    }

    /** Adds the request's next key. */
    public void declare(long key, int segmentId, long partMask) {
        if (keyCount == views.length) {
            views = Arrays.copyOf(views, keyCount + 1);
            views[keyCount] = new SegmentView(this, memory);
        }
        views[keyCount++].bind(key, segmentId, partMask, isWritable);
    }

    /** Runs {@code listener} before the current request first writes, if it does. */
    public void setFirstWriteListener(Runnable listener) {
        firstWriteListener = listener;
    }

    /** Adds the size changes since the last call to the shared counts. */
    public void publishByteCounts() {
        if ((mutableBytesDelta | detailsBytesDelta) != 0) {
            memory.addStateBytes(mutableBytesDelta, detailsBytesDelta);
            mutableBytesDelta = 0;
            detailsBytesDelta = 0;
        }
    }

    @Override
    public long getLogTime() {
        return logTime;
    }

    @Override
    public SegmentAccess getSegment(int keyIndex) {
        if (keyIndex < 0 || keyIndex >= keyCount) {
            throw new IllegalStateException("keyIndex=%d is not declared; keyCount=%d".formatted(keyIndex, keyCount));
        }
        return views[keyIndex];
    }

    Segment resolve(int segmentId) {
        return Objects.requireNonNull(segmentsById[segmentId]);
    }

    CacheLines getCacheLines() {
        return cacheLines;
    }

    int getFormatVersion() {
        return formatVersion;
    }

    long getGeneration() {
        return generation;
    }

    void announceWrite() {
        Runnable listener = firstWriteListener;
        if (listener != null) {
            firstWriteListener = null;
            listener.run();
        }
    }

    void addStateBytes(int mutableDelta, int detailsDelta) {
        mutableBytesDelta += mutableDelta;
        detailsBytesDelta += detailsDelta;
    }
}
