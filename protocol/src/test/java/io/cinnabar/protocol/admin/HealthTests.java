package io.cinnabar.protocol.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.VersionRange;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthTests {
    private static final VersionRange FINALIZED_VERSIONS =
            new VersionRange(SoftwareVersion.FORMAT_VERSIONS.max(), SoftwareVersion.FORMAT_VERSIONS.max());

    private static final Instant NOW = Instant.parse("2040-01-01T00:00:00Z");

    @Test
    void statusStartsWithTheBytesThatEarlierReleasesDecode() {
        ByteWriter earlier =
                new ByteWriter().writeByte(1).writeByte(0).writeLong(2).writeByte(3);
        earlier.writeBoolean(true)
                .writeBoolean(true)
                .writeLong(4)
                .writeLong(5)
                .writeLong(6)
                .writeLong(7);
        earlier.writeLong(8)
                .writeLong(9)
                .writeBoolean(false)
                .writeLong(10)
                .writeInt(11)
                .writeInt(12)
                .writeLong(13);
        earlier.writeList(List.<StateDigest>of(), StateDigest::encode);
        RecoveryStatus.NONE.encode(earlier);
        earlier.writeEnum(SalesState.MEMORY_FULL).writeBoolean(true).writeBoolean(false);
        earlier.writeLong(NOW.toEpochMilli()).writeString("1.0.0").writeLong(1L << 32);
        earlier.writeBoolean(false).writeBoolean(false).writeInt(0);
        byte[] earlierBytes = earlier.finish();
        ReplicaStatus status = createStatus(SalesState.MEMORY_FULL, true, NOW);
        ByteWriter current = new ByteWriter();
        status.encode(current);
        byte[] currentBytes = current.finish();

        assertThat(currentBytes).startsWith(earlierBytes);
        assertThat(ReplicaStatus.decode(new ByteReader(currentBytes))).isEqualTo(status);
        assertThat(ReplicaStatus.decode(new ByteReader(earlierBytes)))
                .usingRecursiveComparison()
                .ignoringFields("health.formatVersions")
                .isEqualTo(status);
    }

    @ParameterizedTest
    @CsvSource({"OVERLOADED, 4", "CLOCK_UNSYNCHRONIZED, 5", "STALLED, 5", "NO_LEADER, 6", "DRAINING, 8"})
    void salesStateIsSentAsAnIndexThatEveryClientKnows(SalesState sales, byte expectedIndex) {
        ByteWriter writer = new ByteWriter();
        createHealth(sales, false).encode(writer);
        byte[] bytes = writer.finish();

        assertThat(bytes[0]).isEqualTo(expectedIndex);
        assertThat(ReplicaHealth.decode(new ByteReader(bytes)).sales()).isEqualTo(sales);
    }

    @Test
    void warningOfAComponentNamesItsReplica() {
        ReplicaHealth health = new ReplicaHealth(
                SalesState.RUNNING,
                true,
                false,
                ReplicaHealth.NO_CERTIFICATE,
                "1.0.0",
                0,
                false,
                false,
                0,
                List.of("The link is slow."),
                FINALIZED_VERSIONS,
                "",
                false,
                null);
        ByteWriter writer = new ByteWriter();
        createStatus(1, health, List.of()).encode(writer);
        ReplicaStatus decoded = ReplicaStatus.decode(new ByteReader(writer.finish()));

        assertThat(ClusterHealth.evaluate(List.of(decoded), 1, NOW).warnings())
                .containsExactly("Replica 1: The link is slow.");
    }

    @Test
    void oneReplicaThatSellsProvesAMajority() {
        ClusterHealth health = evaluateFive(SalesState.RUNNING, SalesState.RECOVERING);

        assertThat(health.sales()).isEqualTo(SalesState.RUNNING);
        assertThat(health.failureTolerance()).isZero();
        assertThat(health.warnings()).contains("Only 2 of 5 replicas answer.");
    }

    @Test
    void observerOfAMinorityDoesNotClaimThatTheOthersAreDown() {
        assertThat(evaluateFive().sales()).isEqualTo(SalesState.UNREACHABLE);
        assertThat(evaluateFive(SalesState.NO_LEADER, SalesState.NO_LEADER).summary())
                .contains("unless the 3 of 5");
        assertThat(evaluateFive(SalesState.NO_LEADER, SalesState.RECOVERING, SalesState.NO_LEADER)
                        .summary())
                .isEqualTo("Sales have stopped: there is no leader.");
    }

    @Test
    void expiredCertificateDoesNotClaimThatAllSalesHaveStopped() {
        SalesState expired = SalesState.CERTIFICATE_EXPIRED;
        assertThat(evaluateFive(expired, expired, expired).summary())
                .startsWith("Sales have stopped for some or all clients: a certificate has expired");
    }

    @Test
    void memoryLimitDoesNotClaimThatCancellationsAlwaysWork() {
        assertThat(evaluateFive(SalesState.MEMORY_FULL).summary())
                .endsWith("reads work, and cancellations are refused once it has grown by another 3%.");
    }

    @Test
    void votingReplicaIsNotReadyUntilItIsComplete() {
        ReplicaStatus status = createStatus(SalesState.RUNNING, false, Instant.ofEpochMilli(Long.MAX_VALUE));
        ClusterHealth health = ClusterHealth.evaluate(List.of(status), 1, NOW);

        assertThat(status.isReady()).isFalse();
        assertThat(health.votingCount()).isOne();
        assertThat(health.completeCount()).isZero();
    }

    @Test
    void certificateWarningStartsThirtyDaysBeforeTheExpiry() {
        assertThat(listWarnings(Duration.ofDays(31))).isEmpty();
        assertThat(listWarnings(Duration.ofDays(29)))
                .containsExactly("A certificate of replica 1 expires at 2040-01-30T00:00:00Z.");
        assertThat(listWarnings(Duration.ofDays(-1))).singleElement().asString().contains("expired at");
    }

    @Test
    void replicaThatAnswersButDoesNotVoteIsNamed() {
        ReplicaStatus running = createStatus(1, createHealth(SalesState.RUNNING, false), List.of());
        ReplicaStatus recovering = createStatus(2, createHealth(SalesState.RECOVERING, false), List.of());

        assertThat(ClusterHealth.evaluate(List.of(running, recovering, running), 3, NOW)
                        .warnings())
                .containsExactly("Replica 2 does not vote.");
    }

    @Test
    void onlyTheReplicaAtItsOwnMemoryLimitIsNamed() {
        List<ReplicaStatus> statuses = Stream.of(1, 2, 3)
                .map(replicaId ->
                        createStatus(replicaId, createHealth(SalesState.MEMORY_FULL, replicaId == 3), List.of()))
                .toList();

        assertThat(ClusterHealth.evaluate(statuses, 3, NOW).warnings())
                .singleElement()
                .asString()
                .startsWith("Replica 3 is at its memory limit");
    }

    @Test
    void differingDigestsAreAWarning() {
        List<ReplicaStatus> statuses = Stream.of(1, 2, 3)
                .map(replicaId -> createStatus(
                        replicaId,
                        createHealth(SalesState.RUNNING, false),
                        List.of(new StateDigest(20, 5, replicaId % 2))))
                .toList();

        assertThat(ClusterHealth.evaluate(statuses, 3, NOW).warnings())
                .containsExactly("The digests differ at log entry 20.");
    }

    private static ReplicaHealth createHealth(SalesState sales, boolean isAtMemoryLimit) {
        return new ReplicaHealth(
                sales,
                true,
                false,
                ReplicaHealth.NO_CERTIFICATE,
                "1.0.0",
                0,
                false,
                isAtMemoryLimit,
                0,
                List.of(),
                FINALIZED_VERSIONS,
                "",
                false,
                null);
    }

    private static List<String> listWarnings(Duration validity) {
        return ClusterHealth.evaluate(List.of(createStatus(SalesState.RUNNING, true, NOW.plus(validity))), 1, NOW)
                .warnings();
    }

    private static ClusterHealth evaluateFive(SalesState... states) {
        return ClusterHealth.evaluate(
                IntStream.range(0, states.length)
                        .mapToObj(index -> createStatus(
                                index + 1,
                                createStatus(states[index], true, NOW).health(),
                                List.of()))
                        .toList(),
                5,
                NOW);
    }

    private static ReplicaStatus createStatus(SalesState sales, boolean isComplete, Instant expiryTime) {
        return createStatus(
                1,
                new ReplicaHealth(
                        sales,
                        isComplete,
                        false,
                        expiryTime.toEpochMilli(),
                        "1.0.0",
                        1L << 32,
                        false,
                        false,
                        0,
                        List.of(),
                        FINALIZED_VERSIONS,
                        "",
                        false,
                        null),
                List.of());
    }

    private static ReplicaStatus createStatus(int replicaId, ReplicaHealth health, List<StateDigest> digests) {
        boolean isServing = health.sales().isOperational();
        return new ReplicaStatus(
                replicaId,
                ReplicaStatus.Role.FOLLOWER,
                2,
                3,
                isServing,
                isServing,
                4,
                5,
                6,
                7,
                8,
                9,
                false,
                10,
                11,
                12,
                13,
                digests,
                RecoveryStatus.NONE,
                health);
    }
}
