package io.cinnabar.peers.aeron;

import io.aeron.Image;
import io.aeron.logbuffer.FragmentHandler;
import java.io.InputStream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.IdleStrategy;

/** Reads what {@link SnapshotOutputStream} wrote. */
final class SnapshotInputStream extends InputStream {
    private static final int FRAGMENTS_PER_POLL = 16;

    private final Image image;
    private final IdleStrategy idleStrategy;
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private int position;
    private int limit;
    private final FragmentHandler appender = (source, offset, length, _) -> {
        buffer.putBytes(limit, source, offset, length);
        limit += length;
    };

    SnapshotInputStream(Image image, IdleStrategy idleStrategy) {
        this.image = image;
        this.idleStrategy = idleStrategy;
    }

    @Override
    public int read() {
        return fillBuffer() ? Byte.toUnsignedInt(buffer.getByte(position++)) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) {
        if (!fillBuffer()) {
            return -1;
        }
        int count = Math.min(length, limit - position);
        buffer.getBytes(position, target, offset, count);
        position += count;
        return count;
    }

    /** Waits until the buffer has unread bytes, and returns false at the end of the snapshot. */
    private boolean fillBuffer() {
        while (position == limit) {
            if (image.isEndOfStream() || image.isClosed()) {
                return false;
            }
            position = 0;
            limit = 0;
            idleStrategy.idle(image.poll(appender, FRAGMENTS_PER_POLL));
        }
        return true;
    }
}
