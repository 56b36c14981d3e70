package io.cinnabar.backup;

import io.cinnabar.storage.file.FileHandle;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Reads a file from its start, and leaves it open. */
final class FileHandleInputStream extends InputStream {
    private final FileHandle file;
    private long position;

    FileHandleInputStream(FileHandle file) {
        this.file = file;
    }

    @Override
    public int read() {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) {
        int byteCount = file.read(position, ByteBuffer.wrap(target, offset, length));
        position += byteCount;
        return byteCount == 0 && length > 0 ? -1 : byteCount;
    }
}
