package io.cinnabar.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineMemoryTests {
    @ParameterizedTest
    @CsvSource({
        "32, a:10 b:10 c:10, false, 28.5",
        "32, a:10 b:10 c:10, true, 26.8",
        "125, a:10 a:20 a:30 a:40 a:50, false, 21.7",
        "32, a:10 b:10 b:20, false, 28.5",
        "8, a:10 a:20 a:30 a:40 a:50, false, 0.3"
    })
    void replicasOnOneHostShareItsMemory(
            long totalGib, String addresses, boolean hasStandby, double expectedGigabytes) {
        ClusterConfiguration cluster = new ClusterConfiguration(
                new UUID(1, 2),
                Stream.of(addresses.split(" ")).map(ReplicaAddress::parse).toList());

        assertThat(MachineMemory.computeStateBytes(totalGib << 30, 2L << 30, hasStandby, cluster, 1) / 1e9)
                .isBetween(expectedGigabytes, expectedGigabytes + 0.1);
    }
}
