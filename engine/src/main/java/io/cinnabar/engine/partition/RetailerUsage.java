package io.cinnabar.engine.partition;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The bytes of each retailer's results, as of each partition's last sweep. It is not part of the state. Thread-safe. */
public final class RetailerUsage {
    private final List<Map<Long, Long>> partitionBytes =
            new ArrayList<>(Collections.nCopies(Partition.COUNT, Map.of()));
    private volatile Map<Long, Long> totalBytes = Map.of();

    /** Returns the sum for each hash of a name. */
    public Map<Long, Long> getBytesByNameHash() {
        return totalBytes;
    }

    synchronized void updatePartition(int partitionNumber, Map<Long, Long> bytesByNameHash) {
        Map<Long, Long> total = new HashMap<>(totalBytes);
        partitionBytes
                .set(partitionNumber, bytesByNameHash)
                .forEach((nameHash, byteCount) -> total.merge(nameHash, -byteCount, Long::sum));
        bytesByNameHash.forEach((nameHash, byteCount) -> total.merge(nameHash, byteCount, Long::sum));
        total.values().removeIf(byteCount -> byteCount == 0);
        totalBytes = Map.copyOf(total);
    }
}
