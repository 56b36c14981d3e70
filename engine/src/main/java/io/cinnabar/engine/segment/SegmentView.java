package io.cinnabar.engine.segment;

import io.cinnabar.engine.PartBuffer;
import io.cinnabar.engine.SegmentAccess;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import java.util.Objects;

/** A reusable {@link SegmentAccess} that enforces the declared mask. Confined to the thread of its context. */
final class SegmentView implements SegmentAccess {
    private static final long HEADER_MASK = 1L << Envelope.HEADER_PART;

    private final RequestContext context;
    private final SegmentMemory memory;
    private final long existingMask;
    private long key;
    // An id rather than a reference: storing a reference costs a garbage collector barrier per request.
    private int segmentId;
    private long directory;
    private boolean isWritten;
    private long readableMask;
    private long writableMask;

    SegmentView(RequestContext context, SegmentMemory memory) {
        this.context = context;
        this.memory = memory;
        this.existingMask = memory.getPartMask();
    }

    void bind(long newKey, int newSegmentId, long declaredMask, boolean isWritable) {
        key = newKey;
        segmentId = newSegmentId;
        directory = context.resolve(newSegmentId).getDirectory();
        isWritten = false;
        readableMask = (declaredMask | HEADER_MASK) & existingMask;
        long mask = declaredMask == Envelope.ALL_PARTS ? readableMask : readableMask & ~HEADER_MASK;
        writableMask = isWritable ? mask : 0;
    }

    @Override
    public long getKey() {
        return key;
    }

    @Override
    public int getFormatVersion() {
        return context.getFormatVersion();
    }

    @Override
    public int getPartLength(int part) {
        return PartDirectory.getLength(getEntryForRead(part));
    }

    @Override
    public void wrapForRead(int part, PartBuffer view) {
        wrapEntry(getEntryForRead(part), view);
    }

    @Override
    public void wrapForWrite(int part, PartBuffer view) {
        wrapEntry(getEntryForWrite(part), view);
    }

    @Override
    public void resizePart(int part, int length, PartBuffer view) {
        if (length < 0) {
            throw new IllegalArgumentException("length=%d of part=%d is negative".formatted(length, part));
        }
        long entry = getEntryForWrite(part);
        int addedBytes = length - PartDirectory.getLength(entry);
        if (Segment.isCapacitySuitable(PartDirectory.getCapacity(entry), length)) {
            PartDirectory.setLength(entry, length);
        } else {
            context.resolve(segmentId).reallocatePart(part, length);
        }
        context.addStateBytes(addedBytes, 0);
        wrapEntry(entry, view);
        if (addedBytes > 0) {
            view.clearBytes(length - addedBytes, addedBytes);
        }
    }

    @Override
    public void wrapIndex(int part, PartBuffer view) {
        long entry = getIndexedEntry(part);
        view.wrap(PartDirectory.getIndexAddress(entry), PartDirectory.getIndexLength(entry));
    }

    @Override
    public void resizeIndex(int part, int length, PartBuffer view) {
        long entry = getIndexedEntry(part);
        if (length < 0 || (length > 0 && PartDirectory.getLength(entry) == 0)) {
            throw new IllegalArgumentException(
                    "index length=%d is negative, or part=%d is empty".formatted(length, part));
        }
        PartDirectory.resizeIndex(memory, key, entry, length);
        wrapIndex(part, view);
    }

    @Override
    public int getDetailsLength(int part) {
        return getForRead(part).getDetailsLength(part);
    }

    @Override
    public int appendDetails(int part, byte[] source, int sourceOffset, int length) {
        Objects.checkFromIndexSize(sourceOffset, length, source.length);
        return prepareAppend(part, length).appendRecord(source, sourceOffset, length);
    }

    @Override
    public int copyDetails(int part, SegmentAccess source, int sourceDetailsOffset, int length) {
        SegmentView sourceView = (SegmentView) source;
        Details sourceDetails = sourceView.requireDetails(sourceView.getForRead(part), part);
        return prepareAppend(part, length).appendCopy(sourceDetails, sourceDetailsOffset, length);
    }

    @Override
    public void readDetails(int part, int detailsOffset, ByteWriter target) {
        requireDetails(getForRead(part), part).readRecord(detailsOffset, target);
    }

    @Override
    public void compactDetails(int part, int[] detailsOffsets, int[] lengths, int count) {
        checkPart(part, memory.getDetailsPartMask(), "details");
        Segment segment = getForWrite(part);
        int oldLength = segment.getDetailsLength(part);
        segment.setDetails(
                part,
                count == 0
                        ? null
                        : requireDetails(segment, part)
                                .compact(
                                        context.getGeneration(),
                                        detailsOffsets,
                                        lengths,
                                        count,
                                        context.getCacheLines()));
        context.addStateBytes(0, segment.getDetailsLength(part) - oldLength);
    }

    /** Returns the part's details, and counts a new record of {@code length} bytes. */
    private Details prepareAppend(int part, int length) {
        checkPart(part, memory.getDetailsPartMask(), "details");
        Segment segment = getForWrite(part);
        Details details = segment.getDetails(part);
        if (details == null) {
            details = Details.createEmpty(memory, key, part, context.getGeneration());
            segment.setDetails(part, details);
        }
        context.addStateBytes(0, DetailsRecords.RECORD_HEADER_BYTES + length);
        return details;
    }

    private Segment getForRead(int part) {
        checkPart(part, readableMask, "readable");
        return context.resolve(segmentId);
    }

    private Segment getForWrite(int part) {
        getEntryForWrite(part);
        return context.resolve(segmentId);
    }

    private long getEntryForRead(int part) {
        checkPart(part, readableMask, "readable");
        return PartDirectory.getEntry(directory, part);
    }

    private long getIndexedEntry(int part) {
        checkPart(part, readableMask & PartDirectory.INDEXED_PART_MASK, "indexed");
        return PartDirectory.getEntry(directory, part);
    }

    private long getEntryForWrite(int part) {
        checkPart(part, writableMask, "writable");
        if (!isWritten) {
            beginWriting();
        }
        return PartDirectory.getEntry(directory, part);
    }

    private void beginWriting() {
        isWritten = true;
        context.announceWrite();
        // The tests keep the cache line shared between workers that write different parts.
        if (PartDirectory.getHash(directory) != SegmentHead.ABSENT_HASH) {
            PartDirectory.setHash(directory, SegmentHead.ABSENT_HASH);
        }
        // An entry of version 1 must write nothing here: on another part, it may run after or beside a later entry.
        if (PartDirectory.getFormatVersion(directory) < getFormatVersion()) {
            PartDirectory.setFormatVersion(directory, getFormatVersion());
        }
    }

    private void checkPart(int part, long mask, String maskName) {
        if (part >>> 6 != 0 || (mask >>> part & 1) == 0) {
            throw createMaskException(part, mask, maskName);
        }
    }

    private IllegalStateException createMaskException(int part, long mask, String maskName) {
        return new IllegalStateException(
                "part=%d of key=%x is outside the %s mask %x".formatted(part, key, maskName, mask));
    }

    private Details requireDetails(Segment segment, int part) {
        Details details = segment.getDetails(part);
        if (details == null) {
            throw new IllegalStateException("part=%d of key=%x has no details".formatted(part, key));
        }
        return details;
    }

    private static void wrapEntry(long entry, PartBuffer view) {
        view.wrap(PartDirectory.getAddress(entry), PartDirectory.getLength(entry));
    }
}
