package io.cinnabar.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.Site;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.feed.FeedSettings;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.ReplicaSettings;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ListenAddressesTests {
    private static final Set<String> LOOPBACK_HOSTS = Set.of("own-name", "localhost", "127.0.0.1", "[::1]");

    @ParameterizedTest
    @CsvSource({
        "a:10 b:10 c:10,                        , a:10",
        "own-name:10 b:10 c:10,                 , 0.0.0.0:10",
        "own-name:10 own-name:20 own-name:30,   , own-name:10",
        "localhost:10 b:10 c:10,                , localhost:10",
        "127.0.0.1:10 b:10 c:10,                , 127.0.0.1:10",
        "own-name:10 b:10 c:10,         10.0.0.5, 10.0.0.5:10",
        "a:10 b:10 c:10,              0.0.0.0:70, 0.0.0.0:70",
        "a:10 b:10 c:10,                    [::], [::]:10",
        "shop_db_1:10 db.2.4fz:10 3c7a:10,      , shop_db_1:10"
    })
    void choosesAnAddressThatPeersCanReach(String addresses, @Nullable String listenAddress, String expected) {
        assertThat(chooseAddress(addresses, listenAddress, true)).hasToString(expected);
    }

    @Test
    void withoutTlsOnlyLoopbackIsAccepted() {
        assertThat(chooseAddress("localhost:10", "[::1]", false)).hasToString("[::1]:10");
        assertThatThrownBy(() -> chooseAddress("localhost:10", "0.0.0.0", false))
                .hasMessageContaining("needs TLS");
    }

    private static ReplicaAddress chooseAddress(
            String addresses, @Nullable String listenAddress, boolean isTlsEnabled) {
        ServerConfiguration configuration = new ServerConfiguration(
                new ClusterConfiguration(
                        new UUID(1, 2),
                        Stream.of(addresses.split(" ", -1))
                                .map(ReplicaAddress::parse)
                                .toList()),
                1,
                0,
                listenAddress == null ? null : ReplicaAddress.parse(listenAddress, 10),
                Path.of("data"),
                Path.of("security"),
                Map.of(),
                ReplicaSettings.create(EngineSettings.DEFAULT.scheduler(), 1, RouteChoice.AUTO, 1 << 20, 1 << 30),
                ServerConfiguration.DERIVED_FROM_MACHINE,
                FeedSettings.DEFAULT,
                RollbackSettings.DEFAULT,
                Site.NONE);
        return ListenAddresses.chooseAddress(configuration, isTlsEnabled, LOOPBACK_HOSTS::contains);
    }
}
