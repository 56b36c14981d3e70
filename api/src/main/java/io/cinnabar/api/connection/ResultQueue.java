package io.cinnabar.api.connection;

import io.cinnabar.client.transport.Transport;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.replica.request.RequestBatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Carries results from the replica to one event loop. Workers can produce large results faster than that loop sends
 * them, so beyond a limit reads are reported as skipped, and their senders repeat them. Thread-safe.
 */
public final class ResultQueue {
    private static final int MAX_QUEUED_READ_BYTES = 4 * 1024 * 1024;

    private final Executor eventLoop;
    private final AtomicLong queuedReadBytes = new AtomicLong();

    public ResultQueue(Executor eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** Appends the {@code count} results to {@code target}, and passes that to {@code consumer} on the event loop. */
    public void postResults(
            boolean isCommand,
            int count,
            RequestBatch.Results results,
            ByteWriter target,
            Consumer<ByteWriter> consumer) {
        if (isCommand) {
            results.copyTo(target);
            Transport.tryExecute(eventLoop, () -> consumer.accept(target));
            return;
        }
        if (queuedReadBytes.get() < MAX_QUEUED_READ_BYTES) {
            results.copyTo(target);
        } else {
            target.writeBytes(new byte[count * Integer.BYTES]);
        }
        int byteCount = target.getArray().length;
        queuedReadBytes.addAndGet(byteCount);
        Transport.tryExecute(eventLoop, () -> {
            try {
                consumer.accept(target);
            } finally {
                queuedReadBytes.addAndGet(-byteCount);
            }
        });
    }
}
