package io.cinnabar.localcluster;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/** Passes bytes on after a constant delay, without limiting their rate. One thread writes. */
final class DelayLine {
    /** Exceeds the writes of one delay, so it only blocks the writer when the receiver stops reading. */
    private static final int MAX_CHUNK_COUNT = 512;

    private static final class Chunk {
        final byte[] bytes;
        final long dueNanos;

        Chunk(byte[] bytes, long dueNanos) {
            this.bytes = bytes;
            this.dueNanos = dueNanos;
        }
    }

    private final BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(MAX_CHUNK_COUNT);
    private final long delayNanos;
    private final Thread thread;

    DelayLine(OutputStream output, long delayNanos) {
        this.delayNanos = delayNanos;
        thread = Thread.startVirtualThread(() -> deliverChunks(output));
    }

    void write(byte[] buffer, int byteCount) throws InterruptedException {
        chunks.put(new Chunk(Arrays.copyOf(buffer, byteCount), System.nanoTime() + delayNanos));
    }

    /** Returns one delay later, when everything has been delivered. */
    void finish() {
        try {
            write(new byte[0], 0);
            thread.join();
        } catch (InterruptedException e) {
            thread.interrupt();
            Thread.currentThread().interrupt();
        }
    }

    private void deliverChunks(OutputStream output) {
        try {
            Chunk chunk;
            do {
                chunk = chunks.take();
                TimeUnit.NANOSECONDS.sleep(chunk.dueNanos - System.nanoTime());
                writeUnlessClosed(output, chunk.bytes);
            } while (chunk.bytes.length > 0);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static void writeUnlessClosed(OutputStream output, byte[] bytes) {
        try {
            output.write(bytes);
        } catch (IOException e) {
            // The opposite direction sees the end of the connection too, and closes the writer's socket.
        }
    }
}
