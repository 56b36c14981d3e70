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

    /** Covers a request with a few small details. */
    private static final int LOADED_LINE_COUNT = 4;

    private final State state;
    private final Segment segment;
    private final Prefetcher prefetcher = new Prefetcher();

    /** Adjacent requests mostly share their array, so few references are stored. */
    private final byte[][] arrays = new byte[MAX_COUNT][];

    private final int[] arrayIndexes = new int[MAX_COUNT];
    private final int[] offsets = new int[MAX_COUNT];
    private final long[] logTimes = new long[MAX_COUNT];
    private final long[] keys = new long[2 * MAX_COUNT];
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
    }

    /** Loads the requests, then the objects of their partitions, and then what finds their segments. */
    void loadSegments() {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            byte[] array = getArray(index);
            for (int line = 0; line < LOADED_LINE_COUNT; line++) {
                sum += array[Math.min(offsets[index] + line * Image.LINE_BYTES, array.length - 1)];
            }
        }
        int keyCount = listKeys();
        for (int index = 0; index < keyCount; index++) {
            Partition partition = state.getPartition(Partition.getNumber(keys[index]));
            sum += partition.getImage().loadFields() + partition.getMap().getVersion();
        }
        prefetcher.consume(sum);
        for (int index = 0; index < keyCount; index++) {
            Partition partition = state.getPartition(Partition.getNumber(keys[index]));
            prefetcher.addAddress(partition.getMap().getHomeEntry(keys[index]));
            if (commandMask != 0) {
                prefetcher.addAddress(partition.getMap().getSharedEntry());
                partition.getImage().prefetchHeader(prefetcher);
            }
        }
        prefetcher.load();
    }

    /** Copies the requests' keys, as far as they fit, and returns their number. */
    private int listKeys() {
        int keyCount = 0;
        for (int index = 0; index < count; index++) {
            byte[] array = getArray(index);
            int endIndex = Math.min(Envelope.getKeyCount(array, offsets[index]), keys.length - keyCount);
            for (int keyIndex = 0; keyIndex < endIndex; keyIndex++) {
                keys[keyCount++] = Envelope.getSegmentKey(array, offsets[index], keyIndex);
            }
        }
        return keyCount;
    }

    void clear() {
        count = 0;
        arrayCount = 0;
        commandMask = 0;
    }
}
