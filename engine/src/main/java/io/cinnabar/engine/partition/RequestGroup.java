package io.cinnabar.engine.partition;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.Prefetcher;
import io.cinnabar.protocol.Envelope;

/**
 * Valid requests that one thread is about to execute, and whose partitions it owns. A state machine walks their data
 * level by level, so that the cache misses of each level overlap.
 */
public final class RequestGroup {
    public static final int MAX_COUNT = 64;

    private final State state;
    private final Segment segment;
    private final Prefetcher prefetcher = new Prefetcher();

    /** Adjacent requests mostly share their array, so few references are stored. */
    private final byte[][] arrays = new byte[MAX_COUNT][];

    private final int[] arrayIndexes = new int[MAX_COUNT];
    private final int[] offsets = new int[MAX_COUNT];
    private final long[] logTimes = new long[MAX_COUNT];
    private long commandMask;
    private int arrayCount;
    private int count;

    RequestGroup(State state) {
        this.state = state;
        segment = state.createView();
    }

    public int getCount() {
        return count;
    }

    public byte[] getArray(int index) {
        return arrays[arrayIndexes[index]];
    }

    public int getOffset(int index) {
        return offsets[index];
    }

    /** Replaces a request by one that it wraps, and that declares no other keys. */
    public void setOffset(int index, int offset) {
        offsets[index] = offset;
    }

    public long getLogTime(int index) {
        return logTimes[index];
    }

    public boolean isCommand(int index) {
        return (commandMask >>> index & 1) != 0;
    }

    /** Returns a view that is valid until the next call that returns one. */
    public Segment getSegment(int index, int keyIndex) {
        long key = Envelope.getSegmentKey(getArray(index), offsets[index], keyIndex);
        return segment.bind(Partition.getNumber(key), key);
    }

    /** Returns a view that is valid until the next call that returns one. */
    public Segment getSharedSegment(int index) {
        return segment.bindShared(Partition.getNumber(Envelope.getSegmentKey(getArray(index), offsets[index], 0)));
    }

    /** Returns the image of a partition that a request of this group declares. */
    public Image getImage(int partitionNumber) {
        return state.getPartition(partitionNumber).getImage();
    }

    public Prefetcher getPrefetcher() {
        return prefetcher;
    }

    void add(byte[] array, int offset, long logTime, boolean isCommand) {
        if (arrayCount == 0 || arrays[arrayCount - 1] != array) {
            arrays[arrayCount++] = array;
        }
        arrayIndexes[count] = arrayCount - 1;
        offsets[count] = offset;
        logTimes[count] = logTime;
        commandMask |= isCommand ? 1L << count : 0;
        count++;
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            long key = Envelope.getSegmentKey(array, offset, keyIndex);
            Partition partition = state.getPartition(Partition.getNumber(key));
            prefetcher.addAddress(partition.getMap().getHomeEntry(key));
            if (isCommand) {
                prefetcher.addAddress(partition.getMap().getSharedEntry());
                partition.getImage().prefetchHeader(prefetcher);
            }
        }
    }

    void clear() {
        count = 0;
        arrayCount = 0;
        commandMask = 0;
    }
}
