package io.cinnabar.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.channels.UnresolvedAddressException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class UnreachablePeerLoggerTests {
    private static final InetSocketAddress ADDRESS = InetSocketAddress.createUnresolved("b.example", 7101);

    private final List<String> lines = new ArrayList<>();
    private final UnreachablePeerLogger logger = new UnreachablePeerLogger(2, lines::add);

    @Test
    void logsEachCauseOnceAMinuteAndThenTheReconnection() {
        for (int second = 0; second < 100; second++) {
            Throwable cause =
                    second < 30 ? new ConnectException("Connection refused") : new UnresolvedAddressException();
            logger.recordFailure(ADDRESS, cause, TimeUnit.SECONDS.toNanos(second));
        }
        logger.recordConnection();

        assertThat(lines)
                .containsExactly(
                        "cannot connect to replicaId=2 at address=b.example:7101 for seconds=2: java.net.ConnectException: Connection refused",
                        "cannot connect to replicaId=2 at address=b.example:7101 for seconds=30: the host name does not resolve",
                        "cannot connect to replicaId=2 at address=b.example:7101 for seconds=90: the host name does not resolve",
                        "connected to replicaId=2, which was unreachable");
    }

    @Test
    void quickRestartsAreNotLogged() {
        for (int second = 0; second < 10; second++) {
            logger.recordFailure(ADDRESS, null, TimeUnit.SECONDS.toNanos(second));
            logger.recordConnection();
        }
        assertThat(lines).isEmpty();
    }
}
