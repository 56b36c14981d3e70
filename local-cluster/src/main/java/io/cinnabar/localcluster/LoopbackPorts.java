package io.cinnabar.localcluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds free ports on the loopback address. The ports of a replica that is down look free, so each process takes its
 * ports from a block of its own, which it reserves by listening on the block's first port. Thread-safe.
 */
public final class LoopbackPorts {
    // Below the ephemeral range, even where that is widened, so that no outgoing connection takes the port of a replica
    // that is down.
    private static final int MIN_PORT = 10_000;
    private static final int BLOCK_COUNT = 40;
    private static final int PORTS_PER_BLOCK = 150;

    private static @Nullable ServerSocket reservation;
    private static int nextOffset = 1;

    private LoopbackPorts() {}

    /** Returns the first of {@code portCount} consecutive ports that are free at the time of the call. */
    public static synchronized int findFreeRange(int portCount) {
        int blockPort = reserveBlock();
        for (int attempt = 0; attempt < PORTS_PER_BLOCK; attempt++) {
            int offset = nextOffset + portCount > PORTS_PER_BLOCK ? 1 : nextOffset;
            nextOffset = offset + portCount;
            if (IntStream.range(blockPort + offset, blockPort + nextOffset).allMatch(LoopbackPorts::isFree)) {
                return blockPort + offset;
            }
        }
        throw new IllegalStateException("found no portCount=%d consecutive free ports in %d..%d"
                .formatted(portCount, blockPort, blockPort + PORTS_PER_BLOCK));
    }

    private static int reserveBlock() {
        int firstBlock = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
        for (int index = 0; reservation == null && index < BLOCK_COUNT; index++) {
            reservation = tryListen(MIN_PORT + (firstBlock + index) % BLOCK_COUNT * PORTS_PER_BLOCK);
        }
        if (reservation == null) {
            throw new IllegalStateException(
                    "all blockCount=%d blocks of ports from port=%d are in use".formatted(BLOCK_COUNT, MIN_PORT));
        }
        return reservation.getLocalPort();
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = tryListen(port)) {
            return socket != null;
        } catch (IOException e) {
            return false;
        }
    }

    private static @Nullable ServerSocket tryListen(int port) {
        try {
            return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        } catch (IOException inUse) {
            return null;
        }
    }
}
