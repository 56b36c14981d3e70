package io.cinnabar.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.replica.maintenance.MemoryLimit;
import io.cinnabar.server.config.ServerConfiguration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/** Derives a replica's {@link MemoryLimit} from the memory of its machine or container. */
public final class MachineMemory {
    /** The rest is for the kernel, fragmentation and the margin of stored results. */
    private static final int USABLE_PERCENT = 90;

    /** The JVM's code, stacks and network buffers. */
    private static final long NON_HEAP_BYTES = 256L << 20;

    /** The resident memory of a trained standby process. */
    private static final long STANDBY_BYTES = 1536L << 20;

    private MachineMemory() {}

    /** Reads the control group's files, with blocking I/O. */
    public static MemoryLimit computeLimit(ServerConfiguration configuration, boolean hasStandby) {
        long stateBytes = configuration.stateMemoryBytes();
        if (stateBytes == ServerConfiguration.DERIVED_FROM_MACHINE) {
            stateBytes = computeStateBytes(
                    readTotalBytes(),
                    Runtime.getRuntime().maxMemory(),
                    hasStandby,
                    configuration.cluster(),
                    configuration.replicaId());
        }
        return new MemoryLimit(stateBytes);
    }

    private static long readTotalBytes() {
        try {
            return Math.min(
                    ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize(),
                    ControlGroups.readMemoryLimitBytes(Path.of("/proc/self")));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the control group's memory limit; set state-memory-bytes", e);
        }
    }

    /** Replicas with the same host share {@code totalBytes}. */
    static long computeStateBytes(
            long totalBytes, long heapBytes, boolean hasStandby, ClusterConfiguration cluster, int replicaId) {
        String host = cluster.getAddress(replicaId).host();
        long localReplicaCount = cluster.addresses().stream()
                .filter(address -> address.host().equals(host))
                .count();
        long processBytes = totalBytes / 100 * USABLE_PERCENT / localReplicaCount;
        // A small machine lacks room for the maximum heap, but its small state does not fill the heap either.
        return Math.max(processBytes - heapBytes - NON_HEAP_BYTES - (hasStandby ? STANDBY_BYTES : 0), processBytes / 4);
    }
}
