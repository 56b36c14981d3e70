package io.cinnabar.server.runtime;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Passes writes to a stream on a thread of its own, and drops those that do not fit its queue. Thread-safe. */
final class NonBlockingOutput extends OutputStream {
    /** About the memory of an empty array and its queue slot. */
    private static final int WRITE_OVERHEAD_BYTES = 32;

    private final OutputStream target;
    private final int capacityBytes;
    private final LongConsumer dropListener;

    // Guarded by this. A write stays in the queue until the target has taken it.
    private final ArrayDeque<byte[]> queue = new ArrayDeque<>();
    private long queuedBytes;
    private long droppedCount;
    private long reportedCount;
    private long progressNanos;

    /** Each time the queue has drained, {@code dropListener} gets the number of new drops, if any. It may write. */
    NonBlockingOutput(OutputStream target, int capacityBytes, LongConsumer dropListener) {
        this.target = target;
        this.capacityBytes = capacityBytes;
        this.dropListener = dropListener;
    }

    void start() {
        Thread.ofPlatform().name("log-output").daemon().start(this::forwardWrites);
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    /** Queues or drops all {@code length} bytes, so that no log event is cut. */
    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (length == 0) {
            return;
        }
        if (queuedBytes + length + WRITE_OVERHEAD_BYTES > capacityBytes) {
            droppedCount++;
            return;
        }
        if (queue.isEmpty()) {
            progressNanos = System.nanoTime();
        }
        queue.add(Arrays.copyOfRange(bytes, offset, offset + length));
        queuedBytes += length + WRITE_OVERHEAD_BYTES;
        notifyAll();
    }

    synchronized long getDroppedCount() {
        return droppedCount;
    }

    /** Returns whether the target has taken none of the queued writes for {@code timeout}. */
    synchronized boolean isBlocked(Duration timeout) {
        return !queue.isEmpty() && System.nanoTime() - progressNanos >= timeout.toNanos();
    }

    /** Returns whether the queue became empty within {@code timeout}. */
    synchronized boolean waitUntilDrained(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!queue.isEmpty() && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        return queue.isEmpty();
    }

    private void forwardWrites() {
        try {
            while (true) {
                long newDropCount = completeWrite(tryWrite(waitForWrite()));
                if (newDropCount > 0) {
                    dropListener.accept(newDropCount);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized byte[] waitForWrite() throws InterruptedException {
        while (queue.isEmpty()) {
            wait();
        }
        return queue.getFirst();
    }

    private boolean tryWrite(byte[] bytes) {
        try {
            target.write(bytes);
            return true;
        } catch (IOException closedPipeOrFullDisk) {
            return false;
        }
    }

    /** Returns the number of drops to report now. After a failed write, the report would fail too. */
    private synchronized long completeWrite(boolean isWritten) {
        queuedBytes -= queue.removeFirst().length + WRITE_OVERHEAD_BYTES;
        progressNanos = System.nanoTime();
        notifyAll();
        if (!isWritten) {
            droppedCount++;
        }
        long newDropCount = isWritten && queue.isEmpty() ? droppedCount - reportedCount : 0;
        reportedCount += newDropCount;
        return newDropCount;
    }
}
