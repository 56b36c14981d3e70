package io.cinnabar.cluster;

import java.util.Map;

/**
 * Sends messages between a reader and a voter or another reader, by member id. Only readers dial, when they first send
 * to a member, so a voter reaches only the readers that are connected to it.
 */
public interface ReaderTransport extends PeerTransport {
    /** Tells a reader where to dial. */
    default void setAddresses(Map<Integer, ReplicaAddress> addressesByMemberId) {}
}
