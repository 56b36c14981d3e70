package io.cinnabar.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cinnabar.client.SettingsFiles;
import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.consensus.RaftMetadata;
import io.cinnabar.consensus.RestartState;
import io.cinnabar.engine.EngineSettings;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.server.security.CredentialIssuer;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.SimulatedCrashException;
import io.cinnabar.storage.metadata.DataDirectory;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import io.cinnabar.transport.security.ServerSecurity;
import io.cinnabar.transport.security.TokenIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A power loss at every file operation of {@code format}, {@code restore} and {@code replace}, and just after them. */
@Tag("full")
final class PowerLossTests {
    private static final List<ReplicaAddress> ADDRESSES = Stream.of(7100, 7110, 7120)
            .map(port -> new ReplicaAddress("127.0.0.1", port))
            .toList();
    private static final ReplicaAddress NEW_ADDRESS = new ReplicaAddress("127.0.0.1", 7200);
    private static final int REPLACED_ID = 3;
    private static final String STATE_NAME = "restored-state";

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noReplicaCanStartUnlessEveryDirectoryIsComplete(boolean usesTls) throws IOException {
        Set<Integer> configuredCounts = new HashSet<>();
        boolean isComplete = false;
        for (int successCount = 0; !isComplete; successCount++) {
            Path directory = root.resolve("cluster-" + successCount);
            SimulatedDirectories directories = new SimulatedDirectories(successCount);
            isComplete = directories.runUntilPowerLoss(
                    successCount,
                    () -> ClusterFormatter.format(
                            directory, ADDRESSES, usesTls, (_, disk) -> disk.replaceFile(STATE_NAME, new byte[1])));

            List<Path> configurations = IntStream.rangeClosed(1, ADDRESSES.size())
                    .mapToObj(replicaId ->
                            resolveConfiguration(ClusterFormatter.resolveReplicaDirectory(directory, replicaId)))
                    .filter(Files::exists)
                    .toList();
            configuredCounts.add(configurations.size());
            if (isComplete) {
                assertThat(configurations).hasSameSizeAs(ADDRESSES);
            }
            if (!configurations.isEmpty()) {
                for (Path file : configurations) {
                    assertThat(readAddresses(file)).isEqualTo(ADDRESSES);
                }
                assertFormatted(directories, directory, usesTls);
            }
        }
        assertThat(configuredCounts).containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    /** Such a directory has no configuration, but options can replace that. */
    @Test
    void partlyFormattedDataDirectoryIsCompleteOrHasNoMetadataToVoteWith() {
        DirectoryIdentity identity = new DirectoryIdentity(new UUID(1, 2), 1, 3);
        Set<Boolean> outcomes = new HashSet<>();
        for (int seed = 0; seed < 8; seed++) {
            boolean isCrashed = true;
            for (int successCount = 0; isCrashed; successCount++) {
                MemoryFileSystem disk = new MemoryFileSystem(1000L * seed + successCount);
                disk.crashAfter(successCount);
                Throwable failure = catchThrowable(() -> ReplicaStorage.format(disk, identity));
                isCrashed = failure instanceof SimulatedCrashException;
                disk.losePower();
                RestartState state = readRestartState(disk, identity);
                outcomes.add(state.metadata().length > 0);
                if (!isCrashed || state.metadata().length > 0) {
                    assertIntact(state);
                }
            }
        }
        assertThat(outcomes).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorIsCompleteOrCannotStartAndARepeatSupersedesIt(boolean usesTls) throws IOException {
        int startableCount = 0;
        boolean isComplete = false;
        for (int successCount = 0; !isComplete; successCount++) {
            Path directory = root.toRealPath().resolve("cluster-" + successCount);
            SimulatedDirectories directories = new SimulatedDirectories(successCount);
            directories.runToCompletion(() -> ClusterFormatter.format(directory, ADDRESSES, usesTls));
            ClusterConfiguration replaced = ClusterFile.read(directory).withAddress(REPLACED_ID, NEW_ADDRESS);
            Path first = directory.resolve("first-successor");
            isComplete = directories.runUntilPowerLoss(
                    successCount, () -> ReplicaReplacer.replace(directory, REPLACED_ID, NEW_ADDRESS, first));

            for (Path file : listSettingsFiles(directory)) {
                assertThat(readAddresses(file))
                        .isIn(isComplete ? List.of(replaced.addresses()) : List.of(ADDRESSES, replaced.addresses()));
            }
            if (isComplete || Files.exists(resolveConfiguration(first))) {
                assertSuccessor(directory, first, replaced, usesTls);
                startableCount++;
            }

            Path second = directory.resolve("second-successor");
            directories.runToCompletion(() -> ReplicaReplacer.replace(directory, REPLACED_ID, NEW_ADDRESS, second));
            assertSuccessor(directory, second, replaced, usesTls);
            assertThat(Generations.readOwn(second)).isGreaterThan(Generations.readOwn(first));
            for (Path file : listSettingsFiles(directory)) {
                assertThat(readAddresses(file)).isEqualTo(replaced.addresses());
            }
        }
        assertThat(startableCount).isGreaterThan(10);
    }

    private static void assertFormatted(SimulatedDirectories directories, Path directory, boolean usesTls)
            throws IOException {
        ClusterConfiguration cluster = ClusterFile.read(directory);
        assertThat(cluster.addresses()).isEqualTo(ADDRESSES);
        Path clientFile = directory.resolve(CredentialIssuer.CLIENT_PROPERTIES);
        assertThat(readAddresses(clientFile)).isEqualTo(ADDRESSES);
        for (int replicaId = 1; replicaId <= ADDRESSES.size(); replicaId++) {
            Path replicaDirectory = ClusterFormatter.resolveReplicaDirectory(directory, replicaId);
            MemoryFileSystem disk = directories.getDisk(replicaDirectory.resolve(ClusterFormatter.DATA_DIRECTORY));
            assertIntact(readRestartState(disk, DirectoryIdentity.of(cluster, replicaId)));
            assertThat(disk.readFile(STATE_NAME)).hasSize(1);
            assertThat(disk.exists(DataDirectory.TLS_MARKER_NAME)).isEqualTo(usesTls);
            assertCredentials(directory, replicaDirectory, cluster, replicaId, usesTls);
        }
    }

    private static void assertSuccessor(Path directory, Path successor, ClusterConfiguration cluster, boolean usesTls)
            throws IOException {
        assertThat(readAddresses(resolveConfiguration(successor))).isEqualTo(cluster.addresses());
        assertThat(Generations.readOwn(successor))
                .isPositive()
                .isEqualTo(Generations.readLatest(directory, REPLACED_ID));
        assertCredentials(directory, successor, cluster, REPLACED_ID, usesTls);
    }

    private static void assertCredentials(
            Path directory, Path replicaDirectory, ClusterConfiguration cluster, int replicaId, boolean usesTls)
            throws IOException {
        Path securityDirectory = replicaDirectory.resolve(ClusterFormatter.SECURITY_DIRECTORY);
        try (ServerSecurity security =
                ServerSecurity.load(securityDirectory, cluster, replicaId, Generations.readOwn(replicaDirectory))) {
            assertThat(security.isTlsEnabled()).isEqualTo(usesTls);
            if (usesTls) {
                String token = SettingsFiles.readProperties(directory.resolve(CredentialIssuer.CLIENT_PROPERTIES))
                        .getProperty("token");
                assertThat(security.getAuthenticator().findRole(TokenIdentity.fromToken(token)))
                        .isNotNull();
            }
        }
    }

    private static void assertIntact(RestartState state) {
        assertThat(state.metadata()).isEqualTo(RaftMetadata.createFormatted(ADDRESSES.size()));
        assertThat(state.isDamaged()).isFalse();
        assertThat(state.isCopy()).isFalse();
    }

    private static RestartState readRestartState(FileSystem disk, DirectoryIdentity identity) {
        ReplicaSettings settings =
                ReplicaSettings.create(EngineSettings.DEFAULT.scheduler(), 1, RouteChoice.AUTO, 1 << 20, 1 << 30);
        try (ReplicaStorage storage =
                ReplicaStorage.open(disk, identity, settings, InventoryStateMachine::create, Runnable::run)) {
            return storage.restartState();
        }
    }

    /** Lists the files that must learn the successor's address. */
    private static List<Path> listSettingsFiles(Path directory) {
        return List.of(
                directory.resolve(ClusterFile.NAME),
                directory.resolve(CredentialIssuer.CLIENT_PROPERTIES),
                resolveConfiguration(ClusterFormatter.resolveReplicaDirectory(directory, 1)),
                resolveConfiguration(ClusterFormatter.resolveReplicaDirectory(directory, 2)));
    }

    private static Path resolveConfiguration(Path replicaDirectory) {
        return replicaDirectory.resolve(ClusterFormatter.CONFIGURATION_FILE);
    }

    private static List<ReplicaAddress> readAddresses(Path file) throws IOException {
        Properties properties = SettingsFiles.readProperties(file);
        return Stream.of(properties
                        .getProperty("replicas", properties.getProperty("addresses"))
                        .split(",", -1))
                .map(ReplicaAddress::parse)
                .toList();
    }
}
