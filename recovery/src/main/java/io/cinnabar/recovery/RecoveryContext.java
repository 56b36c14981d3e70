package io.cinnabar.recovery;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The environment of one replica's recovery.
 *
 * @param clock monotonic nanoseconds; read on the core thread
 * @param processStartNanos the clock's value when the process started, which is the origin of the timeline
 * @param nonce differs for every process start, so that a response to an earlier process matches no request
 */
public record RecoveryContext(
        int replicaId,
        int replicaCount,
        RecoverySettings settings,
        RecoveryHost host,
        Executor core,
        Executor background,
        LongSupplier clock,
        long processStartNanos,
        long nonce) {

    public long getNanos() {
        return clock.getAsLong();
    }
}
