package io.cinnabar.peers.replica;

import io.cinnabar.engine.memory.NativeHeap;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Touches the state's memory before it is used, as a Cinnabar replica does, so that execution takes no page faults. */
public final class StatePrefaulter {
    private static final int STARTUP_THREAD_COUNT = 8;
    private static final double FOOTPRINT_PER_STATE_BYTE = 1.2;
    private static final long RESERVE_BYTES = 96L << 20;
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private StatePrefaulter() {}

    /** Starts threads that touch enough for the state of the running replicas, and then keep a reserve. */
    public static void startThreads(PortLayout ports, ReplicatedInventory inventory) {
        NativeHeap heap = NativeHeap.SHARED;
        Thread.ofPlatform().name("prefault").daemon().start(() -> {
            long stateBytes = StatusEndpoint.fetchStatuses(ports).stream()
                    .mapToLong(ReplicaStatus::stateBytes)
                    .max()
                    .orElse(0);
            for (int index = 0; index < STARTUP_THREAD_COUNT; index++) {
                Thread.ofPlatform().name("startup-prefault").daemon().start(() -> {
                    while (heap.getFootprintBytes() < FOOTPRINT_PER_STATE_BYTE * stateBytes) {
                        heap.prefault(Long.MAX_VALUE);
                    }
                });
            }
            while (true) {
                if (!heap.prefault(RESERVE_BYTES)) {
                    inventory.prefault();
                    LockSupport.parkNanos(INTERVAL_NANOS);
                }
            }
        });
    }
}
