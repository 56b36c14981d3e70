package io.cinnabar.peers.aeron;

import io.aeron.ExclusivePublication;
import io.aeron.Publication;
import java.io.IOException;
import java.io.OutputStream;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes bytes to a snapshot's publication, in messages of one fragment. Wrap it in a buffer. */
final class SnapshotOutputStream extends OutputStream {
    private final ExclusivePublication publication;
    private final IdleStrategy idleStrategy;
    private final UnsafeBuffer buffer = new UnsafeBuffer();

    SnapshotOutputStream(ExclusivePublication publication, IdleStrategy idleStrategy) {
        this.publication = publication;
        this.idleStrategy = idleStrategy;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        buffer.wrap(bytes, offset, length);
        int sentLength = 0;
        while (sentLength < length) {
            int messageLength = Math.min(publication.maxPayloadLength(), length - sentLength);
            long result = publication.offer(buffer, sentLength, messageLength);
            if (result > 0) {
                sentLength += messageLength;
                idleStrategy.reset();
            } else if (result == Publication.BACK_PRESSURED || result == Publication.ADMIN_ACTION) {
                idleStrategy.idle();
            } else {
                throw new IOException("the snapshot's publication failed with result=" + result);
            }
        }
    }
}
