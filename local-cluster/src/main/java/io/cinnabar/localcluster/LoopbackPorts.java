package io.cinnabar.localcluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds free ports on the loopback address. */
public final class LoopbackPorts {
    // Below the ephemeral range, even where that is widened, so that no outgoing connection takes the port of a replica
    // that is down.
    private static final int MIN_PORT = 10_000;
    private static final int MAX_PORT = 16_000;
    private static final int MAX_ATTEMPT_COUNT = 100;

    private LoopbackPorts() {}

    /** Returns the first of {@code portCount} consecutive ports that are free at the time of the call. */
    public static int findFreeRange(int portCount) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            int firstPort = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - portCount);
            if (IntStream.range(firstPort, firstPort + portCount).allMatch(LoopbackPorts::isFree)) {
                return firstPort;
            }
        }
        throw new IllegalStateException(
                "found no portCount=%d consecutive free ports in %d..%d".formatted(portCount, MIN_PORT, MAX_PORT));
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException e) {
            return false;
        }
    }
}
