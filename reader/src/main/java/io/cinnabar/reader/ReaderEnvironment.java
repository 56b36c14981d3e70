package io.cinnabar.reader;

import io.cinnabar.cluster.ReaderTransport;
import io.cinnabar.cluster.ReplicaAddress;
import java.util.Map;

/**
 * What a {@link ReadReplica} needs beside a {@link io.cinnabar.replica.ReplicaEnvironment}.
 *
 * @param readerId its {@linkplain io.cinnabar.protocol.wire.ReaderIds member id}
 * @param address where clients and other readers reach it
 * @param votersById the configured voters, through which it finds the current ones
 * @param removalListener runs on the core executor when the reader learns of its removal
 */
public record ReaderEnvironment(
        int readerId,
        ReplicaAddress address,
        Map<Integer, ReplicaAddress> votersById,
        ReaderTransport transport,
        Runnable removalListener) {}
