package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.BatchResults;
import io.cinnabar.engine.event.CallerRuns;
import io.cinnabar.engine.event.EntryEvents;
import io.cinnabar.engine.spill.ItemBuffer;
import io.cinnabar.engine.spill.OrderedItems;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The results, events and details notes of one batch. Each worker has a {@link WorkerOutput} of its own, so workers write to
 * no common cache line. The first reader puts them in order.
 */
final class BatchOutput implements BatchResults {
    @FunctionalInterface
    interface NoteConsumer {
        void accept(WorkerOutput output, int note);
    }

    private static final int EXPECTED_RESULT_BYTES = 32;
    private static final int EXPECTED_EVENT_BYTES = 56;
    private static final int RESULT_HEADER_BYTES = 2 * Integer.BYTES;
    private static final int OPERATION_SHIFT = 40;
    private static final long SKIPPED = 0;

    final boolean keepsResults;

    private final int count;
    private final @Nullable WorkerOutput[] outputs;

    /** By operation: worker << 32 | offset of the length field. */
    private volatile long @Nullable [] locations;

    BatchOutput(int count, int workerCount, boolean keepsResults) {
        this.count = count;
        this.keepsResults = keepsResults;
        outputs = new WorkerOutput[workerCount];
    }

    /** Is called only by {@code worker}. */
    WorkerOutput getWorkerOutput(int worker) {
        WorkerOutput output = outputs[worker];
        if (output == null) {
            int expectedCount = count / outputs.length + 4;
            output = new WorkerOutput(
                    keepsResults ? expectedCount * EXPECTED_RESULT_BYTES : 0, expectedCount * EXPECTED_EVENT_BYTES);
            outputs[worker] = output;
        }
        return output;
    }

    /** Is called only by {@code worker}, before it turns to another batch. */
    void trimHeap(int worker) {
        WorkerOutput output = outputs[worker];
        if (output != null) {
            output.trimHeap();
        }
    }

    /** Adds the result of an operation that no worker has executed, once the batch is complete. */
    void addResult(int operation, byte[] result) {
        getWorkerOutput(0).results.writeInt(operation).writeSizedBytes(result);
    }

    /** Returns the events of a complete batch. They do not retain its commands or results. */
    EntryEvents collectEvents(CallerRuns callers) {
        OrderedItems items = collectItems(output -> output.events);
        return items == null ? EntryEvents.NONE : new EntryEvents(items, callers);
    }

    /** Returns the details that a complete batch has released, or null if there are none. Call it once. */
    @Nullable
    OrderedItems collectReleases() {
        return collectItems(output -> output.releases);
    }

    /** Returns the memory of the details notes, which is 0 if there are none. */
    long getNoteBytes() {
        long byteCount = 0;
        for (WorkerOutput output : outputs) {
            byteCount += output == null ? 0 : output.getNoteBytes();
        }
        return byteCount;
    }

    /** Returns the highest id in the details notes, or 0. */
    long getLastNotedId() {
        long lastId = 0;
        for (WorkerOutput output : outputs) {
            for (int note = 0; output != null && note < output.getNoteCount(); note++) {
                lastId = Math.max(lastId, output.getId(note));
            }
        }
        return lastId;
    }

    /** Returns whether any details note has an id that satisfies {@code predicate}. */
    boolean hasNotedId(LongPredicate predicate) {
        for (WorkerOutput output : outputs) {
            for (int note = 0; output != null && note < output.getNoteCount(); note++) {
                if (predicate.test(output.getId(note))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Passes the details notes in the order of their operations. */
    void forEachNote(NoteConsumer consumer) {
        int noteCount = 0;
        for (WorkerOutput output : outputs) {
            noteCount += output == null ? 0 : output.getNoteCount();
        }
        long[] sortKeys = new long[noteCount];
        for (int worker = 0; worker < outputs.length; worker++) {
            WorkerOutput output = outputs[worker];
            for (int note = 0; output != null && note < output.getNoteCount(); note++) {
                sortKeys[--noteCount] =
                        (long) output.getOperation(note) << OPERATION_SHIFT | (long) worker << Integer.SIZE | note;
            }
        }
        Arrays.sort(sortKeys);
        for (long sortKey : sortKeys) {
            consumer.accept(getOutput(sortKey), (int) sortKey);
        }
    }

    /** Replaces a result by the empty one, before the results are delivered. */
    synchronized void skip(int operation) {
        locate(operation, 1)[operation] = SKIPPED;
    }

    /** Is {@link #skip} for every result, and frees their memory. */
    synchronized void skipAll() {
        Arrays.fill(outputs, null);
        locations = null;
    }

    @Override
    public int getCount() {
        return count;
    }

    @Override
    public int getEncodedLength(int firstIndex, int rangeCount) {
        long[] located = locate(firstIndex, rangeCount);
        int length = 0;
        for (int index = firstIndex; index < firstIndex + rangeCount; index++) {
            length = Math.addExact(length, Integer.BYTES + getLength(located[index]));
        }
        return length;
    }

    @Override
    public void copyTo(int firstIndex, int rangeCount, ByteWriter target) {
        long[] located = locate(firstIndex, rangeCount);
        // Growing once, instead of doubling, halves the heap that large results take.
        target.truncate(target.reserve(getEncodedLength(firstIndex, rangeCount)));
        for (int index = firstIndex; index < firstIndex + rangeCount; index++) {
            long location = located[index];
            if (location == SKIPPED) {
                target.writeInt(0);
            } else {
                target.writeBytes(getArray(location), (int) location, Integer.BYTES + getLength(location));
            }
        }
    }

    @Override
    public byte[] getResult(int index) {
        ByteWriter encoded = new ByteWriter();
        copyTo(index, 1, encoded);
        return Arrays.copyOfRange(encoded.getArray(), Integer.BYTES, encoded.getLength());
    }

    private @Nullable OrderedItems collectItems(Function<WorkerOutput, @Nullable ItemBuffer> selector) {
        List<ItemBuffer> buffers = new ArrayList<>();
        for (WorkerOutput output : outputs) {
            ItemBuffer buffer = output == null ? null : selector.apply(output);
            if (buffer != null) {
                buffers.add(buffer);
            }
        }
        return buffers.isEmpty() ? null : new OrderedItems(buffers, count);
    }

    private WorkerOutput getOutput(long location) {
        return Objects.requireNonNull(outputs[(byte) (location >>> Integer.SIZE)]);
    }

    private byte[] getArray(long location) {
        return getOutput(location).results.getArray();
    }

    private int getLength(long location) {
        return location == SKIPPED ? 0 : Bytes.getInt(getArray(location), (int) location);
    }

    /** Checks a range and returns all locations. Racing readers compute equal arrays. */
    private long[] locate(int firstIndex, int rangeCount) {
        Objects.checkFromIndexSize(firstIndex, rangeCount, count);
        long[] located = locations;
        if (located == null) {
            located = new long[count];
            for (int worker = 0; worker < outputs.length; worker++) {
                WorkerOutput output = outputs[worker];
                for (int offset = 0; output != null && offset < output.results.getLength(); ) {
                    byte[] array = output.results.getArray();
                    located[Bytes.getInt(array, offset)] = (long) worker << Integer.SIZE | (offset + Integer.BYTES);
                    offset += RESULT_HEADER_BYTES + Bytes.getInt(array, offset + Integer.BYTES);
                }
            }
            locations = located;
        }
        return located;
    }
}
