package io.cinnabar.recovery;

import io.cinnabar.cluster.Topology;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.recovery.message.Message;
import io.cinnabar.recovery.message.MessageCodec;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.log.Log;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The environment of one replica's recovery.
 *
 * @param clock monotonic nanoseconds; read on the core thread
 * @param processStartNanos the clock's value when the process started, which is the origin of the timeline
 * @param ids never repeats a value, also across restarts, so that a late response matches no later request
 */
public record RecoveryContext(
        Topology topology,
        RecoverySettings settings,
        RecoveryHost host,
        Log log,
        CheckpointStore store,
        Supplier<StateMachine> stateMachines,
        Executor core,
        Executor background,
        LongSupplier clock,
        long processStartNanos,
        LongSupplier ids) {
    public int replicaId() {
        return topology.getReplicaId();
    }

    public RecoveryContext withHost(RecoveryHost newHost) {
        return new RecoveryContext(
                topology,
                settings,
                newHost,
                log,
                store,
                stateMachines,
                core,
                background,
                clock,
                processStartNanos,
                ids);
    }

    public long getNanos() {
        return clock.getAsLong();
    }

    public long createId() {
        return ids.getAsLong();
    }

    public void sendMessage(int peerId, Message message) {
        host.sendControl(peerId, MessageCodec.encode(message));
    }
}
