package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.file.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Heads and details that one thread puts into a {@link CheckpointWriter}. They become part of the checkpoint when the
 * batch is closed. Puts may block on I/O. Not thread-safe.
 */
public final class ExtentBatch implements AutoCloseable {
    private final CheckpointWriter writer;
    private final int maxExtentBytes;
    private final CRC32C checksum = new CRC32C();
    private final List<Consumer<Draft>> extents = new ArrayList<>();
    private @Nullable FileAppender headAppender;
    private @Nullable FileAppender detailsAppender;
    private long byteCount;

    ExtentBatch(CheckpointWriter writer, int maxExtentBytes) {
        this.writer = writer;
        this.maxExtentBytes = maxExtentBytes;
    }

    /**
     * Includes a segment with a new head.
     *
     * @param details the non-empty details that the head names, by ascending part
     */
    public void putHead(
            long key, long hash, List<DetailsVersion> details, byte[] source, int sourceOffset, int length) {
        for (int i = 1; i < details.size(); i++) {
            if (details.get(i - 1).part() >= details.get(i).part()) {
                throw new IllegalArgumentException("details=" + details + " are not by ascending part");
            }
        }
        long lengthAndChecksum = describeExtent(source, sourceOffset, length);
        headAppender = headAppender == null ? writer.takeAppender(true) : headAppender;
        if (headAppender != null) {
            long location = append(headAppender, source, sourceOffset, length);
            extents.add(draft -> draft.putHead(key, hash, location, lengthAndChecksum, details));
        }
    }

    /**
     * Stores a range of a part's details. Ranges may repeat exactly but not otherwise overlap. To be joined with stored
     * bytes, they must start at the end of the base's prefix or follow a {@link RewritePlan}.
     */
    public void putDetails(long key, int part, int detailsOffset, byte[] source, int sourceOffset, int length) {
        if (part < 0 || part >= Long.SIZE || detailsOffset < 0 || length > Integer.MAX_VALUE - detailsOffset) {
            throw new IllegalArgumentException(
                    "invalid part=%d, detailsOffset=%d or length=%d".formatted(part, detailsOffset, length));
        }
        for (int putBytes = 0; putBytes < length; ) {
            int extentLength = Math.min(length - putBytes, maxExtentBytes);
            putExtent(key, part, detailsOffset + putBytes, source, sourceOffset + putBytes, extentLength);
            putBytes += extentLength;
        }
    }

    @Override
    public void close() {
        writer.recordExtents(extents, byteCount);
        extents.clear();
        byteCount = 0;
        if (headAppender != null) {
            writer.returnAppender(true, headAppender);
            headAppender = null;
        }
        if (detailsAppender != null) {
            writer.returnAppender(false, detailsAppender);
            detailsAppender = null;
        }
    }

    private void putExtent(long key, int part, int detailsOffset, byte[] source, int sourceOffset, int length) {
        long lengthAndChecksum = describeExtent(source, sourceOffset, length);
        detailsAppender = detailsAppender == null ? writer.takeAppender(false) : detailsAppender;
        if (detailsAppender != null) {
            long location = append(detailsAppender, source, sourceOffset, length);
            extents.add(draft -> draft.putExtent(key, part, detailsOffset, location, lengthAndChecksum));
        }
    }

    private long describeExtent(byte[] source, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, source.length);
        if (length == 0) {
            throw new IllegalArgumentException("length=0, but an extent must not be empty");
        }
        checksum.reset();
        checksum.update(source, offset, length);
        return Table.packInts(length, (int) checksum.getValue());
    }

    private long append(FileAppender appender, byte[] source, int offset, int length) {
        try {
            long location = appender.append(source, offset, length);
            byteCount += length;
            return location;
        } catch (StorageException e) {
            throw writer.fail(e);
        }
    }
}
