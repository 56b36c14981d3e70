package io.cinnabar.peers.aeron;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.logbuffer.Header;
import io.cinnabar.peers.replica.BatchFormat;
import io.cinnabar.peers.replica.ReplicaLifecycle;
import io.cinnabar.peers.replica.ReplicatedInventory;
import io.cinnabar.protocol.ByteWriter;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Aeron Cluster's state machine. Its indexes are log positions. A snapshot stops it, as the library requires. */
final class InventoryService implements ClusteredService {
    private static final Logger LOGGER = LoggerFactory.getLogger(InventoryService.class);
    private static final int SNAPSHOT_BUFFER_BYTES = 256 * 1024;

    private final ReplicatedInventory inventory;
    private final Runnable snapshotRequester;
    private final ExpandableArrayBuffer batchBuffer = new ExpandableArrayBuffer();
    private final UnsafeBuffer responseBuffer = new UnsafeBuffer();
    private volatile long checkpointIndex;

    @SuppressWarnings("NullAway.Init") // onStart is the first callback.
    private Cluster cluster;

    InventoryService(ReplicatedInventory inventory, Runnable snapshotRequester) {
        this.inventory = inventory;
        this.snapshotRequester = snapshotRequester;
    }

    long getCheckpointIndex() {
        return checkpointIndex;
    }

    @Override
    public void onStart(Cluster startedCluster, @Nullable Image snapshotImage) {
        cluster = startedCluster;
        if (snapshotImage == null) {
            return;
        }
        try {
            inventory.restore(new DataInputStream(new SnapshotInputStream(snapshotImage, cluster.idleStrategy())));
        } catch (IOException e) {
            ReplicaLifecycle.haltProcess(e);
        }
        checkpointIndex = cluster.logPosition();
        LOGGER.info("loaded the snapshot at position={}", checkpointIndex);
    }

    @Override
    public void onSessionMessage(
            ClientSession session, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
        batchBuffer.putBytes(0, buffer, offset, length);
        byte[] batch = batchBuffer.byteArray();
        boolean isLeader = cluster.role() == Cluster.Role.LEADER;
        ByteWriter response = inventory.applyBatch(batch, header.position(), timestamp, isLeader);
        if (isLeader) {
            if (BatchFormat.getKind(batch) == BatchFormat.Kind.CHECKPOINT) {
                snapshotRequester.run();
            }
            sendResponse(session, response);
        }
    }

    @Override
    public void onTakeSnapshot(ExclusivePublication publication) {
        LOGGER.info("taking a snapshot at position={}", cluster.logPosition());
        try (DataOutputStream output = new DataOutputStream(new BufferedOutputStream(
                new SnapshotOutputStream(publication, cluster.idleStrategy()), SNAPSHOT_BUFFER_BYTES))) {
            inventory.openSnapshot().writeAndClose(output);
        } catch (IOException e) {
            ReplicaLifecycle.haltProcess(e);
        }
        checkpointIndex = cluster.logPosition();
        LOGGER.info("took the snapshot of byteCount={}", publication.position());
    }

    @Override
    public void onRoleChange(Cluster.Role newRole) {
        LOGGER.info("now has role={}", newRole);
    }

    @Override
    public void onSessionOpen(ClientSession session, long timestamp) {}

    @Override
    public void onSessionClose(ClientSession session, long timestamp, CloseReason closeReason) {}

    @Override
    public void onTimerEvent(long correlationId, long timestamp) {}

    @Override
    public void onTerminate(Cluster terminatedCluster) {}

    /** Drops the response if the client is gone. */
    private void sendResponse(ClientSession session, ByteWriter response) {
        responseBuffer.wrap(response.getArray());
        cluster.idleStrategy().reset();
        while (true) {
            long result = session.offer(responseBuffer, 0, response.getLength());
            if (result != Publication.BACK_PRESSURED && result != Publication.ADMIN_ACTION) {
                return;
            }
            cluster.idleStrategy().idle();
        }
    }
}
