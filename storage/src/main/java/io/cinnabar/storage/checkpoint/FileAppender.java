package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.file.FileSystem;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Packs extents into a sequence of data files with aligned writes of one size. Used by one thread at a time. */
final class FileAppender {
    private final Supplier<DataFile> fileFactory;
    private final int fileBytes;
    private final byte[] buffer;
    private int bufferedBytes;
    private @Nullable DataFile file;

    FileAppender(int fileBytes, int writeBytes, Supplier<DataFile> fileFactory) {
        this.fileFactory = fileFactory;
        this.fileBytes = fileBytes;
        this.buffer = new byte[writeBytes];
    }

    /** Returns the location of the new extent, which is contiguous in one file. */
    long append(byte[] source, int sourceOffset, int length) {
        if (file != null && file.getLength() + bufferedBytes + length > fileBytes) {
            finishFile();
        }
        if (file == null) {
            file = fileFactory.get();
            file.encodeHeader(buffer);
            bufferedBytes = DataFile.HEADER_BYTES;
        }
        long location = Location.pack(file.getId(), (int) file.getLength() + bufferedBytes);
        for (int copiedBytes = 0; copiedBytes < length; ) {
            int byteCount = Math.min(length - copiedBytes, buffer.length - bufferedBytes);
            System.arraycopy(source, sourceOffset + copiedBytes, buffer, bufferedBytes, byteCount);
            copiedBytes += byteCount;
            bufferedBytes += byteCount;
            if (bufferedBytes == buffer.length) {
                file.append(buffer, bufferedBytes, getReservedBytes(fileBytes));
                bufferedBytes = 0;
            }
        }
        return location;
    }

    /** Pads and writes the buffered bytes. Only {@link #finishFile} may follow. */
    void flush() {
        if (file != null && bufferedBytes > 0) {
            int paddedBytes = Math.ceilDiv(bufferedBytes, FileSystem.BLOCK_BYTES) * FileSystem.BLOCK_BYTES;
            Arrays.fill(buffer, bufferedBytes, paddedBytes, (byte) 0);
            file.append(buffer, paddedBytes, getReservedBytes(fileBytes));
            bufferedBytes = 0;
        }
    }

    /** Writes and syncs the current file. */
    void finishFile() {
        if (file != null) {
            flush();
            file.sync();
            file = null;
        }
    }

    /** A failed write of the log or the metadata stops the replica, so a checkpoint leaves them room for two files. */
    static long getReservedBytes(int fileBytes) {
        return 2L * fileBytes;
    }
}
