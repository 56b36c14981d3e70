package io.cinnabar.api.http;

import io.cinnabar.cluster.ReplicaAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/** Finds addresses below the ephemeral range and that of local clusters, so that nothing takes one after its check. */
public final class FreePorts {
    private static final int FIRST_PORT = 4200;
    private static final int END_PORT = 7000;

    /** A listener on the port before each address keeps other test processes away, also while its replica is down. */
    private static final List<ServerSocket> GUARDS = new ArrayList<>();

    private FreePorts() {}

    public static synchronized ReplicaAddress findAddress() {
        for (int guardPort = FIRST_PORT; guardPort < END_PORT; guardPort += 1 + ReplicaAddress.PORT_COUNT) {
            try {
                GUARDS.add(listen(guardPort));
                for (int offset = 1; offset <= ReplicaAddress.PORT_COUNT; offset++) {
                    listen(guardPort + offset).close();
                }
                return new ReplicaAddress("127.0.0.1", guardPort + 1);
            } catch (IOException inUse) {
                // The next range may be free.
            }
        }
        throw new IllegalStateException("no free ports in %d..%d".formatted(FIRST_PORT, END_PORT));
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
