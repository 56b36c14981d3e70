package io.cinnabar.server.http;

import io.cinnabar.server.config.ReplicaAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Finds addresses below the ephemeral range and that of local clusters, so that nothing takes one after its check. */
public final class FreePorts {
    private static final AtomicInteger NEXT_PORT =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(4200, 6800));

    private FreePorts() {}

    public static ReplicaAddress findAddress() {
        while (true) {
            int port = NEXT_PORT.getAndAdd(ReplicaAddress.PORT_COUNT);
            if (IntStream.range(port, port + ReplicaAddress.PORT_COUNT).allMatch(FreePorts::isFree)) {
                return new ReplicaAddress("127.0.0.1", port);
            }
        }
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException inUse) {
            return false;
        }
    }
}
