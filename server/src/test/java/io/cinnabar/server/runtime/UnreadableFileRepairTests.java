package io.cinnabar.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.cinnabar.engine.EngineSettings;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.replica.ReplicaSettings;
import io.cinnabar.replica.storage.ReplicaStorage;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.UnreadableFileException;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class UnreadableFileRepairTests {
    private static final DirectoryIdentity IDENTITY = new DirectoryIdentity(new UUID(1, 2), 1, 3);

    /** The last one matches several files. */
    static final List<String> NAME_PREFIXES = List.of("identity", "metadata", "log-0000000001", "log");

    private final MemoryFileSystem fileSystem = new MemoryFileSystem(1);

    UnreadableFileRepairTests() {
        ReplicaStorage.format(fileSystem, IDENTITY);
        try (ReplicaStorage storage = openStorage()) {
            storage.log().append(1, List.of(new LogEntry(1, 1, 0, EntryType.TIME, new byte[0])), 0);
            storage.log().start(Runnable::run, Runnable::run, _ -> {});
        }
    }

    @ParameterizedTest
    @FieldSource("NAME_PREFIXES")
    void errorThatEndsLosesNothing(String namePrefix) {
        BooleanSupplier endError = () -> {
            fileSystem.setUnreadableFiles(_ -> false);
            return true;
        };
        try (ReplicaStorage storage = reopenStorage(namePrefix, endError)) {
            assertThat(storage.restartState().isDamaged()).isFalse();
            assertThat(storage.restartState().tail()).hasSize(1);
        }
    }

    @ParameterizedTest
    @FieldSource("NAME_PREFIXES")
    void lastingErrorChangesNothingUnlessThePeersCommit(String namePrefix) {
        MemoryFileSystem.Image files = fileSystem.copy();

        assertThatThrownBy(() -> reopenStorage(namePrefix, () -> false)).isInstanceOf(UnreadableFileException.class);

        assertThat(fileSystem.copy())
                .usingRecursiveComparison()
                .withEqualsForType(Arrays::equals, byte[].class)
                .isEqualTo(files);
    }

    @ParameterizedTest
    @FieldSource("NAME_PREFIXES")
    void lastingErrorBecomesDamageWhileThePeersCommit(String namePrefix) {
        try (ReplicaStorage storage = reopenStorage(namePrefix, () -> true)) {
            assertThat(storage.restartState().isDamaged()).isTrue();
        }
    }

    /** An emptied file has no sector that could fail. */
    private ReplicaStorage reopenStorage(String namePrefix, BooleanSupplier waitForPeers) {
        fileSystem.setUnreadableFiles(name -> name.startsWith(namePrefix)
                && fileSystem.copy().files().get(name).content().length > 0);
        UnreadableFileException failure = catchThrowableOfType(UnreadableFileException.class, this::openStorage);
        return UnreadableFileRepair.reopenStorage(fileSystem, this::openStorage, failure, waitForPeers);
    }

    private ReplicaStorage openStorage() {
        ReplicaSettings settings =
                ReplicaSettings.create(EngineSettings.DEFAULT.scheduler(), 1, RouteChoice.AUTO, 1 << 20, 1 << 30);
        return ReplicaStorage.open(fileSystem, IDENTITY, settings, InventoryStateMachine::create, Runnable::run);
    }
}
