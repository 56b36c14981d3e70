package io.cinnabar.engine.scheduler;

import io.cinnabar.engine.BatchResults;
import io.cinnabar.engine.segment.MissingDetailsException;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The results of one batch. Each worker appends {@code [i32 request index][i32 length][bytes]} to a buffer of its own,
 * so workers write to no common cache line. The first reader puts them in order.
 */
final class ResultCollector implements BatchResults {
    private static final int INDEX_BYTES = Integer.BYTES;
    private static final int RECORD_HEADER_BYTES = INDEX_BYTES + Integer.BYTES;
    private static final int EXPECTED_RECORD_BYTES = 48;
    private static final long SKIPPED = 0;

    /** Workers report their output in units of 2 to this power, so a limit is exceeded by at most one each. */
    private static final int BUDGET_UNIT_SHIFT = 10;

    private final int count;
    private final Consumer<BatchResults> callback;
    private final @Nullable ByteWriter[] buffers;
    private final long maxBytes;
    private final AtomicLong countedBytes = new AtomicLong();

    /** What all undelivered batches of reads may still produce together; null for other results, which have no limit. */
    private final @Nullable AtomicLong sharedRemainingBytes;

    private @Nullable List<MissingDetailsException> missingDetails;
    private @Nullable Runnable repeater;

    /** By request index: worker << 32 | offset of the length field. */
    private volatile long @Nullable [] locations;

    ResultCollector(int count, int workerCount, Consumer<BatchResults> callback) {
        this(count, workerCount, Long.MAX_VALUE, null, callback);
    }

    ResultCollector(
            int count,
            int workerCount,
            long maxBytes,
            @Nullable AtomicLong sharedRemainingBytes,
            Consumer<BatchResults> callback) {
        this.count = count;
        this.callback = callback;
        this.buffers = new ByteWriter[workerCount];
        this.maxBytes = maxBytes;
        this.sharedRemainingBytes = sharedRemainingBytes;
    }

    boolean isFull() {
        return sharedRemainingBytes != null
                && (countedBytes.getOpaque() >= maxBytes || sharedRemainingBytes.getOpaque() <= 0);
    }

    /** Appends one result. Called only by {@code worker}. */
    void add(int worker, int requestIndex, ByteWriter result) {
        ByteWriter buffer = buffers[worker];
        if (buffer == null) {
            buffer = new ByteWriter((count / buffers.length + 4) * EXPECTED_RECORD_BYTES);
            buffers[worker] = buffer;
        }
        int unitsBefore = buffer.getLength() >>> BUDGET_UNIT_SHIFT;
        buffer.writeInt(requestIndex).writeInt(result.getLength()).writeBytes(result.getArray(), 0, result.getLength());
        long unitCount = (long) (buffer.getLength() >>> BUDGET_UNIT_SHIFT) - unitsBefore;
        if (unitCount > 0 && sharedRemainingBytes != null) {
            countedBytes.addAndGet(unitCount << BUDGET_UNIT_SHIFT);
            sharedRemainingBytes.addAndGet(-(unitCount << BUDGET_UNIT_SHIFT));
        }
    }

    /** Records that a read has no result, because it needs details that have not arrived. Called by any worker. */
    synchronized void addMissingDetails(MissingDetailsException missing) {
        if (missingDetails == null) {
            missingDetails = new ArrayList<>();
        }
        missingDetails.add(missing);
    }

    /** Sets what runs instead of the callback, on any thread, once missing details have arrived. */
    void setRepeater(Runnable newRepeater) {
        repeater = newRepeater;
    }

    void deliver() {
        if (sharedRemainingBytes != null && countedBytes.get() > 0) {
            sharedRemainingBytes.addAndGet(countedBytes.get());
        }
        if (missingDetails == null) {
            callback.accept(this);
            return;
        }
        Runnable repeat = Objects.requireNonNull(repeater);
        AtomicInteger remainingCount = new AtomicInteger(missingDetails.size());
        for (MissingDetailsException missing : missingDetails) {
            missing.whenRecordArrives(() -> {
                if (remainingCount.decrementAndGet() == 0) {
                    repeat.run();
                }
            });
        }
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
        if (countedBytes.get() > 0) {
            // Growing once, instead of doubling, halves the heap that large results take.
            target.truncate(target.reserve(getEncodedLength(firstIndex, rangeCount)));
        }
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

    private byte[] getArray(long location) {
        return Objects.requireNonNull(buffers[(int) (location >>> Integer.SIZE)])
                .getArray();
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
            for (int worker = 0; worker < buffers.length; worker++) {
                ByteWriter buffer = buffers[worker];
                for (int offset = 0; buffer != null && offset < buffer.getLength(); ) {
                    located[Bytes.getInt(buffer.getArray(), offset)] =
                            (long) worker << Integer.SIZE | (offset + INDEX_BYTES);
                    offset += RECORD_HEADER_BYTES + Bytes.getInt(buffer.getArray(), offset + INDEX_BYTES);
                }
            }
            locations = located;
        }
        return located;
    }
}
