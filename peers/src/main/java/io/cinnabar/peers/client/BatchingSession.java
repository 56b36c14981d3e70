package io.cinnabar.peers.client;

import io.cinnabar.benchmark.system.InProcessInventory;
import io.cinnabar.benchmark.system.Session;
import io.cinnabar.client.CinnabarException.Reason;
import io.cinnabar.client.ResultCallback;
import io.cinnabar.peers.replica.BatchFormat;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Operation;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jctools.queues.SpscArrayQueue;

/**
 * Encodes requests into batches on a thread of its own, and resends them after a change of leader. As with Cinnabar's
 * client, the inventory's deduplication makes that safe.
 */
public final class BatchingSession implements Session {
    private static final int QUEUE_CAPACITY = 1 << 17;
    private static final int MAX_BATCH_BYTES = 128 * 1024;
    private static final long PARK_NANOS = 20_000;

    /** Keeps a response of manifest pages within the size of a message. */
    private static final int MAX_READ_COUNT = 8;

    private final BatchingSettings settings;
    private final SpscArrayQueue<PendingRequest<?>> queue = new SpscArrayQueue<>(QUEUE_CAPACITY);
    private final CompletableFuture<Void> termination;
    private volatile boolean isClosed;

    // Confined to the session's thread.
    private final SequencedMap<Long, Batch> batchesById = new LinkedHashMap<>();
    private final ArrayDeque<Batch> unsentBatches = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
    private final ByteWriter writer = new ByteWriter();
    private long nextBatchId;
    private long latestBatchNanos = System.nanoTime();

    private record Batch(byte[] bytes, long deadlineMillis, List<PendingRequest<?>> requests) {}

    public BatchingSession(BatchingSettings settings, Supplier<BatchConnection> connectionFactory) {
        this.settings = settings;
        termination = CompletableFuture.runAsync(
                () -> run(connectionFactory),
                task -> Thread.ofPlatform().name("peer-session").daemon().start(task));
    }

    @Override
    public <R> void submit(Operation<R> operation, ResultCallback<R> callback) {
        if (termination.isDone()) {
            termination.join(); // Throws what ended the thread.
            throw new IllegalStateException("the session is closed");
        }
        PendingRequest<R> request = new PendingRequest<>(operation, callback);
        if (!queue.offer(request)) {
            request.fail(Reason.BACKPRESSURE);
        }
    }

    @Override
    public void close() {
        isClosed = true;
        termination.join();
    }

    private void run(Supplier<BatchConnection> connectionFactory) {
        try (BatchConnection connection = connectionFactory.get()) {
            long epoch = connection.getEpoch();
            while (!isClosed) {
                int workCount = connection.pollResponses(this::handleResponse);
                expireBatches();
                if (epoch != connection.getEpoch()) {
                    epoch = connection.getEpoch();
                    unsentBatches.clear();
                    unsentBatches.addAll(batchesById.values());
                }
                if (isBatchDue()) {
                    createBatch();
                }
                while (!unsentBatches.isEmpty()
                        && connection.trySend(unsentBatches.getFirst().bytes())) {
                    unsentBatches.removeFirst();
                    workCount++;
                }
                if (workCount == 0) {
                    LockSupport.parkNanos(PARK_NANOS);
                }
            }
        } finally {
            batchesById.values().forEach(batch -> batch.requests().forEach(request -> request.fail(Reason.CLOSED)));
            queue.drain(request -> request.fail(Reason.CLOSED));
        }
    }

    private boolean isBatchDue() {
        return batchesById.size() < settings.maxInFlightCount()
                && queue.peek() != null
                && (System.nanoTime() - latestBatchNanos >= settings.linger().toNanos()
                        || queue.size() >= settings.maxCommandCount());
    }

    private void createBatch() {
        boolean isCommand = queue.element().operation().isCommand();
        int maxCount = isCommand ? settings.maxCommandCount() : MAX_READ_COUNT;
        long deadlineMillis = System.currentTimeMillis() + InProcessInventory.RESULT_RETENTION_MILLIS;
        List<PendingRequest<?>> requests = new ArrayList<>();
        BatchFormat.begin(writer, nextBatchId, isCommand ? BatchFormat.Kind.COMMANDS : BatchFormat.Kind.READS);
        while (requests.size() < maxCount && writer.getLength() < MAX_BATCH_BYTES) {
            PendingRequest<?> request = queue.peek();
            if (request == null || request.operation().isCommand() != isCommand) {
                break;
            }
            requests.add(queue.remove());
            request.operation().encode(writer, random.nextLong(), random.nextLong(), deadlineMillis);
        }
        BatchFormat.setCount(writer.getArray(), requests.size());
        Batch batch = new Batch(writer.toByteArray(), deadlineMillis, requests);
        batchesById.put(nextBatchId++, batch);
        unsentBatches.add(batch);
        latestBatchNanos = System.nanoTime();
    }

    private void handleResponse(byte[] response) {
        ByteReader reader = new ByteReader(response);
        Batch batch = batchesById.remove(reader.readLong());
        if (batch != null) {
            batch.requests().forEach(request -> request.complete(BatchFormat.readResult(reader)));
            reader.requireEnd();
        }
    }

    private void expireBatches() {
        long nowMillis = System.currentTimeMillis();
        while (!batchesById.isEmpty() && batchesById.firstEntry().getValue().deadlineMillis() < nowMillis) {
            Batch batch = batchesById.pollFirstEntry().getValue();
            unsentBatches.remove(batch);
            batch.requests().forEach(request -> request.fail(Reason.TIMEOUT));
        }
    }
}
