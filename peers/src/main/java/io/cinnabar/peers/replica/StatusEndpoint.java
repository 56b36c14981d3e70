package io.cinnabar.peers.replica;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A replica's status over UDP, apart from its library, so that polling it adds nothing to the log. */
public final class StatusEndpoint {
    private static final int TIMEOUT_MILLIS = 1000;
    private static final int MAX_DATAGRAM_BYTES = 1024;

    private StatusEndpoint() {}

    /** Answers every datagram with the status, on the calling thread, until the process ends. */
    public static void serveStatus(
            ReplicaArguments arguments, ReplicatedInventory inventory, Supplier<ConsensusStatus> consensusStatus)
            throws IOException {
        try (DatagramSocket socket = new DatagramSocket(arguments.ports().getStatusAddress(arguments.replicaId()))) {
            while (true) {
                DatagramPacket request = new DatagramPacket(new byte[1], 1);
                socket.receive(request);
                ByteWriter reply = new ByteWriter();
                consensusStatus
                        .get()
                        .toReplicaStatus(arguments.replicaId(), inventory.getProgress())
                        .encode(reply);
                socket.send(new DatagramPacket(reply.getArray(), reply.getLength(), request.getSocketAddress()));
            }
        }
    }

    /** Blocks for the status of each replica that answers. */
    public static List<ReplicaStatus> fetchStatuses(PortLayout ports) {
        return ports.streamReplicaIds()
                .boxed()
                .flatMap(replicaId -> {
                    try {
                        return Stream.of(fetchStatus(ports, replicaId));
                    } catch (UncheckedIOException e) {
                        return Stream.empty(); // The replica is down.
                    }
                })
                .toList();
    }

    /** Blocks for a replica's status. Throws {@link UncheckedIOException} at once if the replica is down. */
    public static ReplicaStatus fetchStatus(PortLayout ports, int replicaId) {
        try (DatagramSocket socket = new DatagramSocket()) {
            socket.connect(ports.getStatusAddress(replicaId));
            socket.setSoTimeout(TIMEOUT_MILLIS);
            socket.send(new DatagramPacket(new byte[1], 1));
            DatagramPacket reply = new DatagramPacket(new byte[MAX_DATAGRAM_BYTES], MAX_DATAGRAM_BYTES);
            socket.receive(reply);
            return ReplicaStatus.decode(new ByteReader(reply.getData(), 0, reply.getLength()));
        } catch (IOException e) {
            throw new UncheckedIOException("no status from replicaId=" + replicaId, e);
        }
    }
}
