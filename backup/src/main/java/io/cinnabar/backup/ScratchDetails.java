package io.cinnabar.backup;

import io.cinnabar.engine.details.RecordStore;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;

/** Keeps the details of a replay in a scratch file, with no index. Confined to one thread. */
final class ScratchDetails implements RecordStore, AutoCloseable {
    private static final String FILE_NAME = "replayed-details";
    private static final int BUFFER_BYTES = 1 << 20;

    private final FileHandle file;
    private final ByteWriter buffer = new ByteWriter();
    private long fileBytes;
    private boolean isDiscarding;

    /** At the record after that of {@link #lastReadId}. */
    private InputStream input = InputStream.nullInputStream();

    private long lastReadId = Long.MAX_VALUE;

    ScratchDetails(FileSystem files) {
        file = files.create(FILE_NAME);
    }

    /** Drops all later details. No command reads any. */
    void startDiscarding() {
        isDiscarding = true;
    }

    @Override
    public void append(long id, byte[] array, int offset, int length, int checksum) {
        if (!isDiscarding) {
            DetailsRecords.writeHeader(buffer, id, length, checksum);
            buffer.writeBytes(array, offset, length);
            if (buffer.getLength() >= BUFFER_BYTES) {
                flushBuffer();
            }
        }
    }

    @Override
    public boolean readRecord(long id, ByteWriter target) {
        if (id <= lastReadId || buffer.getLength() > 0) {
            flushBuffer();
            input = new BufferedInputStream(new FileHandleInputStream(file), BUFFER_BYTES);
            lastReadId = Long.MIN_VALUE;
        }
        try {
            for (byte[] header = readHeader(); header.length > 0; header = readHeader()) {
                lastReadId = DetailsRecords.getId(header, 0);
                if (lastReadId == id) {
                    target.writeBytes(header).writeBytes(input.readNBytes(DetailsRecords.getLength(header, 0)));
                    return true;
                }
                input.skipNBytes(DetailsRecords.getLength(header, 0));
            }
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public CompletableFuture<?> read(long id, byte[] target, int targetOffset, int length) {
        throw new UnsupportedOperationException("a replay executes no read, but one needs id=" + id);
    }

    @Override
    public void release(long id, int garbageBytes, boolean isLastReference, long position) {}

    @Override
    public void setRetainedPosition(long position) {}

    @Override
    public long getLiveBytes() {
        return fileBytes + buffer.getLength();
    }

    @Override
    public void close() {
        file.close();
    }

    private byte[] readHeader() throws IOException {
        return input.readNBytes(DetailsRecords.HEADER_BYTES);
    }

    private void flushBuffer() {
        file.write(fileBytes, buffer.getArray(), 0, buffer.getLength());
        fileBytes += buffer.getLength();
        buffer.truncate(0);
        lastReadId = Long.MAX_VALUE;
    }
}
