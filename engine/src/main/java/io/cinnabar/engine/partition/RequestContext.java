package io.cinnabar.engine.partition;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.details.DetailsAccess;
import io.cinnabar.engine.event.EventAccess;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.events.EventBlock;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The reusable {@link ExecutionContext} of one thread. */
final class RequestContext implements ExecutionContext {
    enum Kind {
        COMMAND,
        READ,
        SWEEP
    }

    private final State state;
    private final DetailsAccess details;
    private final EventAccess events;
    private final @Nullable Segment[] segments = new Segment[Envelope.MAX_KEY_COUNT];
    private final Segment sharedSegment;
    private final Segment otherSharedSegment;
    private final CRC32C checksum = new CRC32C();

    private byte[] array = new byte[0];
    private int keyCount;
    private long logTime;
    private long position;
    private int formatVersion;
    private int scanPosition;
    private int nextScanPosition;
    private boolean isRead;
    private boolean canStoreDetails;

    RequestContext(State state, DetailsAccess details, EventAccess events) {
        this.state = state;
        this.details = details;
        this.events = events;
        sharedSegment = state.createView();
        otherSharedSegment = state.createView();
    }

    /** Starts a request with no keys. {@code newPosition} counts the commands up to and including it. */
    void begin(Kind kind, byte[] newArray, long newLogTime, int newFormatVersion, long newPosition) {
        if (array != newArray) { // The test avoids a garbage collector barrier.
            array = newArray;
        }
        isRead = kind == Kind.READ;
        canStoreDetails = kind == Kind.COMMAND;
        logTime = newLogTime;
        formatVersion = newFormatVersion;
        position = newPosition;
        keyCount = 0;
    }

    void declareKey(long key) {
        if (keyCount == 0) {
            declareShared(Partition.getNumber(key));
        }
        Segment segment = segments[keyCount];
        if (segment == null) {
            segment = state.createView();
            segments[keyCount] = segment;
        }
        keyCount++;
        segment.bind(Partition.getNumber(key), key).getImage().setWritable(!isRead);
    }

    void declareShared(int partitionNumber) {
        sharedSegment.bindShared(partitionNumber).getImage().setWritable(!isRead);
    }

    @Override
    public long getLogTime() {
        return logTime;
    }

    @Override
    public int getFormatVersion() {
        return formatVersion;
    }

    @Override
    public Segment getSegment(int keyIndex) {
        if (keyIndex < 0 || keyIndex >= keyCount) {
            throw new IllegalStateException("keyIndex=%d is not among keyCount=%d keys".formatted(keyIndex, keyCount));
        }
        return Objects.requireNonNull(segments[keyIndex]);
    }

    @Override
    public Segment getSharedSegment() {
        return sharedSegment;
    }

    @Override
    public Segment getSharedSegment(int keyIndex) {
        return otherSharedSegment.bindShared(getSegment(keyIndex).getPartitionNumber());
    }

    @Override
    public long storeDetails(int offset, int length) {
        if (!canStoreDetails || length < 1) {
            throw new IllegalStateException("only a command stores details, once, and not length=%d".formatted(length));
        }
        canStoreDetails = false;
        checksum.reset();
        checksum.update(array, offset, length);
        state.getPartition(sharedSegment.getPartitionNumber()).addDetailsHash(position, (int) checksum.getValue());
        details.store(position, array, offset, length, (int) checksum.getValue());
        return position;
    }

    @Override
    public void releaseDetails(long id, int garbageBytes, boolean isLastReference) {
        if (isRead) {
            throw new IllegalStateException("a read cannot release the details with id=%d".formatted(id));
        }
        details.release(id, garbageBytes, isLastReference, position);
    }

    @Override
    public void readDetails(long id, int length, ByteWriter result) {
        if (!isRead) {
            throw new IllegalStateException("only a read can access the details with id=%d".formatted(id));
        }
        details.read(id, length, result);
    }

    void beginScanPart(int newScanPosition) {
        scanPosition = newScanPosition;
        nextScanPosition = 0;
    }

    int getNextScanPosition() {
        return nextScanPosition;
    }

    @Override
    public int getScanPosition() {
        return scanPosition;
    }

    @Override
    public void continueScanAt(int newScanPosition) {
        nextScanPosition = newScanPosition;
    }

    @Override
    public byte[] getCallerName() {
        return events.getCallerName();
    }

    @Override
    public void emitEvent(ByteWriter event) {
        emitAttachment(EventBlock.NO_KEY, event);
    }

    @Override
    public void emitAttachment(long key, ByteWriter content) {
        if (isRead) {
            throw new IllegalStateException("a read cannot emit an event of length=" + content.getLength());
        }
        events.addEvent(key, content);
    }
}
