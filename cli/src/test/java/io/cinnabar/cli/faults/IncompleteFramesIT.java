package io.cinnabar.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Clients send frames that lack their last byte, and together exceed a replica's heap several times. */
class IncompleteFramesIT extends ClusterUnderLoad {
    private static final int CONNECTION_COUNT = 3 * Installation.REPLICA_HEAP_BYTES / Frame.MAX_REQUEST_BYTES;

    @Test
    void replicaClosesConnectionsInsteadOfExhaustingItsHeap() throws IOException {
        startCluster(3);
        InetSocketAddress address =
                cluster.getProcesses().getAddresses().getFirst().resolveClientAddress();
        byte[] hello = encodeFrame(FrameType.HELLO, new ClientHello(ClientHello.ANY_CLUSTER, "").encode());
        byte[] frame = encodeFrame(FrameType.COMMANDS, new byte[Frame.MAX_REQUEST_BYTES]);
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < CONNECTION_COUNT) {
                Socket socket = new Socket(address.getAddress(), address.getPort());
                sockets.add(socket);
                socket.getOutputStream().write(hello);
                trySendAllButLastByte(socket, frame);
            }
            load.stopAndAudit();
            assertThat(cluster.getProcesses().getReplica(1).isRunning()).isTrue();
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static void trySendAllButLastByte(Socket socket, byte[] frame) {
        try {
            socket.getOutputStream().write(frame, 0, frame.length - 1);
        } catch (IOException e) {
            // The replica may close this connection as one of the largest.
        }
    }

    static byte[] encodeFrame(FrameType type, byte[] payload) {
        return new ByteWriter()
                .writeInt(payload.length)
                .writeEnum(type)
                .writeInt(0)
                .writeBytes(payload)
                .finish();
    }
}
