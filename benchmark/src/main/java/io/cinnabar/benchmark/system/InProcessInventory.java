package io.cinnabar.benchmark.system;

import io.cinnabar.client.ResultCallback;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.ResultCode;
import java.util.function.LongSupplier;

/** The inventory on the calling thread, without replication. Only {@link #execute} and the sessions are thread-safe. */
public final class InProcessInventory implements AutoCloseable {
    /** The client's default, which decides how many results the state holds. */
    public static final long RESULT_RETENTION_MILLIS = 10_000;

    private final NativeDetailsStore details = new NativeDetailsStore();
    private final SynchronousEngine engine = new SynchronousEngine(InventoryStateMachine.create(), details);
    private final ByteWriter request = new ByteWriter();
    private final ByteWriter result = new ByteWriter();
    private long requestCount;

    public synchronized <R> R execute(Operation<R> operation, long logTime) {
        request.truncate(0);
        result.truncate(0);
        operation.encode(request, 0, ++requestCount, logTime + RESULT_RETENTION_MILLIS);
        if (operation.isCommand()) {
            engine.executeCommand(request.getArray(), 0, logTime, result);
        } else {
            engine.executeRead(request.getArray(), 0, logTime, result);
        }
        ByteReader reader = new ByteReader(result.getArray(), 0, result.getLength());
        ResultCode code = ResultCode.read(reader);
        if (code != ResultCode.EXECUTED) {
            throw new IllegalStateException("operation=%s has resultCode=%s".formatted(operation, code));
        }
        return operation.decodeResult(reader);
    }

    /** Returns the envelope of the latest operation, which is valid until the next one. */
    public ByteWriter getLatestRequest() {
        return request;
    }

    /** Returns the result of the latest operation, which is valid until the next one. */
    public ByteWriter getLatestResult() {
        return result;
    }

    /** Returns a session that executes each request before {@code submit} returns. */
    public Session openSession(LongSupplier logTime) {
        return new Session() {
            @Override
            public <R> void submit(Operation<R> operation, ResultCallback<R> callback) {
                callback.onResult(execute(operation, logTime.getAsLong()));
            }

            @Override
            public void close() {}
        };
    }

    public void sweep(int partitionNumber, long logTime) {
        engine.sweep(partitionNumber, logTime);
    }

    /** Reclaims what has expired by {@code logTime}, and returns the size of the rest. */
    public long measureStateBytes(long logTime) {
        engine.sweepAll(logTime);
        return engine.getMemoryUsage().getStateBytes();
    }

    @Override
    public void close() {
        engine.close();
        details.close();
    }
}
