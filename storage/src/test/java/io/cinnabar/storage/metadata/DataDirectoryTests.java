package io.cinnabar.storage.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.VersionRange;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileIdentity;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.MemoryFileSystem.Image;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import io.cinnabar.storage.file.SimulatedCrashException;
import io.cinnabar.storage.log.Log;
import io.cinnabar.storage.log.LogSettings;
import io.cinnabar.storage.metadata.DataDirectory.Condition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTests {
    private static final DirectoryIdentity IDENTITY = new DirectoryIdentity(new UUID(1, 2), 2, 5);

    private final MemoryFileSystem fileSystem = new MemoryFileSystem("/data", 1);

    @Test
    void formattedDirectoryIsIntactAndCannotBeFormattedAgain() {
        DataDirectory.format(fileSystem, IDENTITY);
        fileSystem.losePower();

        assertThat(readCondition(fileSystem)).isEqualTo(Condition.INTACT);
        assertThat(Log.open(fileSystem, LogSettings.DEFAULT, LogPoint.ORIGIN).damage())
                .isNull();
        assertThatThrownBy(() -> DataDirectory.format(fileSystem, IDENTITY))
                .hasMessageContaining("cannot be formatted");
    }

    @Test
    void blockImageOnAnotherMachineIsACopyUntilTheNextMetadataIsDurable() {
        DataDirectory.format(fileSystem, IDENTITY);
        for (String machineId : List.of("a", "b")) {
            fileSystem.setMachineId(Optional.of(machineId));
            Condition expected = machineId.equals("a") ? Condition.INTACT : Condition.COPY;
            assertThat(readCondition(fileSystem)).isEqualTo(expected);
            try (DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY)) {
                assertThat(directory.getCondition()).isEqualTo(expected);
                directory.writeMetadata(new byte[] {1});
            }
            fileSystem.losePower();
            assertThat(readCondition(fileSystem)).isEqualTo(Condition.INTACT);
        }
    }

    @Test
    void damagedMembersFileIsReportedUntilTheNextMetadataIsDurable() {
        DataDirectory.format(fileSystem, IDENTITY);
        try (DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY)) {
            directory.writeMembers(new byte[] {7});
        }
        fileSystem.losePower();
        try (DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY)) {
            assertThat(directory.getMembers()).containsExactly(7);
        }

        fileSystem.replaceFile("members", new byte[20]);

        try (DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY)) {
            assertThat(directory.getCondition()).isEqualTo(Condition.DAMAGED);
            assertThat(directory.getDamage()).contains("members");
            directory.writeMetadata(new byte[] {1});
        }
        assertThat(readCondition(fileSystem)).isEqualTo(Condition.INTACT);
    }

    @Test
    void missingMembersFileIsDamageUntilTheNextMetadataIsDurable() {
        DataDirectory.format(fileSystem, IDENTITY);
        fileSystem.delete("members");

        try (DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY)) {
            assertThat(directory.getDamage()).contains("/data/members");
            directory.writeMembers(new byte[] {7});
        }
        try (DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY)) {
            assertThat(directory.getCondition()).isEqualTo(Condition.DAMAGED);
            directory.writeMembers(new byte[] {8});
            directory.writeMetadata(new byte[] {1});
        }
        try (DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY)) {
            assertThat(directory.getCondition()).isEqualTo(Condition.INTACT);
            assertThat(directory.getMembers()).containsExactly(8);
        }
    }

    @Test
    void singleReplicaNeedsNoMembersFile() {
        DirectoryIdentity identity = new DirectoryIdentity(new UUID(1, 2), 1, 1);
        DataDirectory.format(fileSystem, identity);
        fileSystem.delete("members");

        try (DataDirectory directory = DataDirectory.open(fileSystem, identity)) {
            assertThat(directory.getCondition()).isEqualTo(Condition.INTACT);
        }
    }

    @Test
    void earlierDirectoryWithoutMembersFileStaysIntactThroughItsFirstWrite() {
        ChecksummedContent oldFormat = new ChecksummedContent(0x4154_454d, 1);
        for (int seed = 0; seed < 100; seed++) {
            MemoryFileSystem disk = new MemoryFileSystem(seed);
            DataDirectory.format(disk, IDENTITY);
            disk.delete("members");
            try (FileHandle file = disk.create("metadata.old")) {
                FileIdentity identity = disk.getIdentity("metadata.old");
                byte[] content = oldFormat.finish(
                        oldFormat.begin().writeLong(identity.inode()).writeLong(identity.birthTimeNanos()));
                file.write(0, content, 0, content.length);
                file.sync();
            }
            disk.listFiles().stream()
                    .filter(name -> name.startsWith("metadata-"))
                    .forEach(disk::delete);
            disk.rename("metadata.old", "metadata");
            FileIdentity sealed = disk.getIdentity("metadata");
            disk.create("metadata.seal-%x-%x-%x"
                            .formatted(sealed.inode(), sealed.birthTimeNanos(), sealed.changeTimeNanos()))
                    .close();
            DataDirectory directory = DataDirectory.open(disk, IDENTITY);
            disk.crashAfter(seed % 20);

            assertThatThrownBy(() -> IntStream.range(0, 20).forEach(_ -> directory.writeMetadata(new byte[] {1})))
                    .isInstanceOf(SimulatedCrashException.class);
            disk.losePower();

            assertThat(readCondition(disk)).isEqualTo(Condition.INTACT);
        }
    }

    @Test
    void emptyDirectoryIsNeverIntactBeforeItsFirstMetadataIsDurable() {
        for (int seed = 0; seed < 200; seed++) {
            MemoryFileSystem emptyFileSystem = new MemoryFileSystem(seed);
            DataDirectory directory = DataDirectory.open(emptyFileSystem, IDENTITY);
            assertThat(directory.getCondition()).isEqualTo(Condition.EMPTY);
            emptyFileSystem.crashAfter(seed % 15);
            assertThatThrownBy(() -> directory.writeMetadata(new byte[] {1}))
                    .isInstanceOf(SimulatedCrashException.class);
            emptyFileSystem.losePower();

            DataDirectory reopened = DataDirectory.open(emptyFileSystem, IDENTITY);
            if (reopened.getCondition() == Condition.INTACT) {
                assertThat(reopened.getMetadata()).containsExactly(1);
            }
            reopened.writeMetadata(new byte[] {2});
            reopened.close();
            assertThat(readCondition(emptyFileSystem)).isEqualTo(Condition.INTACT);
        }
    }

    @Test
    void powerLossDuringAWriteLeavesTheOldOrNewMetadataIntact() {
        DataDirectory.format(fileSystem, IDENTITY);
        for (int i = 0; i < 200; i++) {
            DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY);
            directory.writeMetadata(new byte[700]);
            fileSystem.crashAfter(i % 7);
            assertThatThrownBy(() -> directory.writeMetadata(new byte[900]))
                    .isInstanceOf(SimulatedCrashException.class);
            fileSystem.losePower();

            try (DataDirectory reopened = DataDirectory.open(fileSystem, IDENTITY)) {
                assertThat(reopened.getCondition()).isEqualTo(Condition.INTACT);
                assertThat(reopened.getMetadata().length).isIn(700, 900);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void powerLossDuringTheRetryOfARefusedWriteLeavesTheOldOrNewMetadataIntact(boolean isSealRefused) {
        for (int seed = 0; seed < 500; seed++) {
            MemoryFileSystem disk = new MemoryFileSystem(seed);
            DataDirectory.format(disk, IDENTITY);
            DataDirectory directory = DataDirectory.open(disk, IDENTITY);
            directory.writeMetadata(new byte[700], /* storedCommitIndex= */ 0);
            disk.listFiles().stream().filter(name -> name.startsWith("spare-")).forEach(disk::delete);
            if (isSealRefused) {
                disk.setMaxFileCount(disk.listFiles().size() + 1);
            } else {
                disk.setCapacityBytes(disk.getUsedBytes());
            }
            assertThatThrownBy(() -> directory.writeMetadata(new byte[800], /* storedCommitIndex= */ 0))
                    .isInstanceOf(DiskFullException.class);
            disk.setMaxFileCount(Integer.MAX_VALUE);
            disk.setCapacityBytes(Long.MAX_VALUE);
            disk.crashAfter(seed % 7);
            assertThatThrownBy(() -> directory.writeMetadata(new byte[900], /* storedCommitIndex= */ 0))
                    .isInstanceOf(SimulatedCrashException.class);
            disk.losePower();

            try (DataDirectory reopened = DataDirectory.open(disk, IDENTITY)) {
                assertThat(reopened.getCondition()).as("seed=%d", seed).isEqualTo(Condition.INTACT);
                assertThat(reopened.getMetadata().length).isIn(700, 900);
            }
        }
    }

    @Test
    void restoreShowsAsACopyUnlessItIsABlockLevelRollback() {
        DataDirectory.format(fileSystem, IDENTITY);
        Image image = fileSystem.copy();
        for (RestoreMode mode : RestoreMode.values()) {
            writeMetadata(fileSystem);
            fileSystem.restore(image, mode);
            assertThat(readCondition(fileSystem))
                    .isEqualTo(mode == RestoreMode.ROLL_BACK_BLOCKS ? Condition.INTACT : Condition.COPY);
        }
    }

    @Test
    void overwriteInPlaceOnDiskShowsAsACopy(@TempDir Path path) throws IOException {
        FileSystem disk = new DiskFileSystem(path);
        DataDirectory.format(disk, IDENTITY);
        byte[] backup = Files.readAllBytes(path.resolve("metadata-1"));
        writeMetadata(disk);
        assertThat(readCondition(disk)).isEqualTo(Condition.INTACT);

        Files.write(path.resolve("metadata-2"), backup);

        assertThat(readCondition(disk)).isEqualTo(Condition.COPY);
    }

    @Test
    void everyBitFlipTruncationAndMissingFileIsDamage() {
        DataDirectory.format(fileSystem, IDENTITY);
        Image image = fileSystem.copy();
        SplittableRandom random = new SplittableRandom(1);
        for (String name : List.of("identity", "metadata-1")) {
            byte[] content = image.files().get(name).content();
            for (int bitOffset = 0; bitOffset < 8 * content.length; bitOffset++) {
                fileSystem.flipBit(name, bitOffset);
                assertThat(readCondition(fileSystem)).isEqualTo(Condition.DAMAGED);

                byte[] malformed = Arrays.copyOf(content, bitOffset / 8);
                if (random.nextBoolean()) {
                    random.nextBytes(malformed);
                }
                fileSystem.replaceFile(name, malformed);
                assertThat(readCondition(fileSystem)).isEqualTo(Condition.DAMAGED);
                fileSystem.restore(image, RestoreMode.ROLL_BACK_BLOCKS);
            }
            fileSystem.delete(name);
            assertThat(DataDirectory.open(fileSystem, IDENTITY).getDamage()).contains("/data/" + name);
            fileSystem.restore(image, RestoreMode.ROLL_BACK_BLOCKS);
        }
    }

    @Test
    void directoryOfAnotherReplicaOrClusterIsRefusedUnmodified() {
        DataDirectory.format(fileSystem, IDENTITY);
        long operationCount = fileSystem.getOperationCount();

        assertThatThrownBy(() -> DataDirectory.open(fileSystem, new DirectoryIdentity(new UUID(1, 2), 3, 5)))
                .hasMessageMatching("directory=/data .*expected .*replicaId=3.*actual .*replicaId=2.*");
        assertThatThrownBy(() -> DataDirectory.open(fileSystem, new DirectoryIdentity(new UUID(1, 9), 2, 5)))
                .hasMessageContainingAll(new UUID(1, 9).toString(), new UUID(1, 2).toString());

        assertThat(fileSystem.getOperationCount()).isEqualTo(operationCount);
        assertThat(readCondition(fileSystem)).isEqualTo(Condition.INTACT);
    }

    @Test
    void unknownVersionIsRefusedUnmodified() {
        ChecksummedContent futureFormat = new ChecksummedContent(0x4e4e_4943, 9);
        fileSystem.replaceFile("identity", futureFormat.finish(futureFormat.begin()));

        assertThatThrownBy(() -> DataDirectory.open(fileSystem, IDENTITY))
                .hasMessageContainingAll("/data/identity", "expected version=8", "actual version=9");
        assertThat(fileSystem.listFiles()).containsExactly("identity");
    }

    @Test
    void previousReleaseOpensTheDirectoryUntilTheClusterVersionRises() {
        VersionRange previous = new VersionRange(7, 7);
        VersionRange next = new VersionRange(7, 8);
        DataDirectory.format(fileSystem, IDENTITY, previous);
        try (DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY, next)) {
            assertThat(directory.isOutdated()).isFalse();
            directory.writeMetadata(new byte[] {1});
        }
        DataDirectory.open(fileSystem, IDENTITY, previous).close();

        try (DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY, next)) {
            directory.getClusterVersion().raiseTo(8);
        }
        fileSystem.losePower();

        assertThatThrownBy(() -> DataDirectory.open(fileSystem, IDENTITY, previous))
                .hasMessageContaining("needs a later release");
    }

    @Test
    void emptyDirectoryStoresTheVersionOfItsPeersWithItsFirstMetadata() {
        VersionRange release = new VersionRange(7, 8);
        try (DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY, release)) {
            assertThat(directory.getClusterVersion().getCurrent()).isEqualTo(7);
            directory.getClusterVersion().raiseTo(8);
            assertThat(fileSystem.exists("identity")).isFalse();
            directory.writeMetadata(new byte[] {1});
        }

        try (DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY, release)) {
            assertThat(directory.getClusterVersion().getCurrent()).isEqualTo(8);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, false", "4, false", "5, false", "6, false"})
    void raisingTheVersionMakesAnEarlierReleaseRefuseTheDirectory(int version, boolean needsConversion) {
        DataDirectory.format(fileSystem, IDENTITY);
        ChecksummedContent oldFormat = new ChecksummedContent(0x4e4e_4943, version);
        fileSystem.replaceFile(
                "identity",
                oldFormat.finish(
                        oldFormat.begin().writeLong(1).writeLong(2).writeInt(2).writeInt(5)));

        try (DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY)) {
            assertThat(directory.isOutdated()).isTrue();
            assertThat(directory.needsConversion()).isEqualTo(needsConversion);
            directory.raiseVersion();
            assertThat(directory.isOutdated()).isFalse();
        }
        fileSystem.losePower();
        assertThat(readCondition(fileSystem)).isEqualTo(Condition.INTACT);
        assertThatThrownBy(() -> oldFormat.read(fileSystem, "identity")).hasMessageContaining("actual version=7");
    }

    @Test
    void openDirectoryCannotBeOpenedAgain() {
        try (DataDirectory _ = DataDirectory.open(fileSystem, IDENTITY)) {
            assertThatThrownBy(() -> DataDirectory.open(fileSystem, IDENTITY))
                    .hasMessageContainingAll("/data", "locked");
        }
    }

    private static Condition readCondition(FileSystem fileSystem) {
        try (DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY)) {
            return directory.getCondition();
        }
    }

    private static void writeMetadata(FileSystem fileSystem) {
        try (DataDirectory directory = DataDirectory.open(fileSystem, IDENTITY)) {
            directory.writeMetadata(new byte[] {1});
        }
    }
}
