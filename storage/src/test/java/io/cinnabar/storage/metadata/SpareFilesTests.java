package io.cinnabar.storage.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.VersionRange;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.MemoryFileSystem.Image;
import io.cinnabar.storage.file.MemoryFileSystem.RestoreMode;
import io.cinnabar.storage.file.SimulatedCrashException;
import io.cinnabar.storage.metadata.DataDirectory.Condition;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SpareFilesTests {
    private static final DirectoryIdentity IDENTITY = new DirectoryIdentity(new UUID(1, 2), 2, 5);
    private static final VersionRange RELEASE = SoftwareVersion.FORMAT_VERSIONS;

    /** Gives the file the length of one with 100 bytes of metadata, so that either fits into the other. */
    private static final int MEMBERS_BYTES = 133;

    enum Shortage {
        INODES,
        BLOCKS
    }

    @ParameterizedTest
    @EnumSource
    void fullDiskStoresVotesMembersAndTheClusterVersion(Shortage shortage) {
        MemoryFileSystem disk = new MemoryFileSystem(1);
        try (DataDirectory directory = openFullDirectory(disk, shortage)) {
            directory.getClusterVersion().raiseTo(RELEASE.max());
            for (int length = 100; length > 80; length--) {
                directory.writeMetadata(new byte[length], 0);
            }
            directory.writeMembers(new byte[] {1});
        }
        disk.losePower();

        try (DataDirectory directory = DataDirectory.open(disk, IDENTITY)) {
            assertThat(directory.getCondition()).isEqualTo(Condition.INTACT);
            assertThat(directory.getClusterVersion().getCurrent()).isEqualTo(RELEASE.max());
            assertThat(directory.getMetadata()).hasSize(81);
            assertThat(directory.getMembers()).containsExactly(1);
        }
    }

    @ParameterizedTest
    @EnumSource
    void powerLossLeavesTheOldOrNewMetadataIntact(Shortage shortage) {
        for (int seed = 0; seed < 1000; seed++) {
            MemoryFileSystem disk = new MemoryFileSystem(seed);
            DataDirectory directory = openFullDirectory(disk, shortage);
            disk.crashAfter(seed % 50);
            int length = 100;
            while (tryWriteMetadata(directory, length - 1)) {
                length--;
            }
            disk.losePower();

            try (DataDirectory reopened = DataDirectory.open(disk, IDENTITY)) {
                assertThat(reopened.getCondition()).as("seed=%d", seed).isEqualTo(Condition.INTACT);
                assertThat(reopened.getMetadata().length).as("seed=%d", seed).isIn(length, length - 1);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void writesOfTheMembersUseUpNoSpareAndSurviveAPowerLoss(Shortage shortage) {
        for (int seed = 0; seed < 300; seed++) {
            MemoryFileSystem disk = new MemoryFileSystem(seed);
            DataDirectory directory = openFullDirectory(disk, shortage);
            for (int writeCount = 0; writeCount < 6; writeCount++) {
                directory.writeMembers(new byte[MEMBERS_BYTES]);
            }
            directory.writeMetadata(new byte[100], 0);
            disk.crashAfter(seed % 10);
            var _ = catchThrowableOfType(SimulatedCrashException.class, () -> directory.writeMembers(new byte[1]));
            disk.losePower();

            try (DataDirectory reopened = DataDirectory.open(disk, IDENTITY)) {
                assertThat(reopened.getCondition()).as("seed=%d", seed).isEqualTo(Condition.INTACT);
                assertThat(reopened.getMembers().length).isIn(MEMBERS_BYTES, 1);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void restoreInPlaceIsACopyAlthoughInodesAreReused(Shortage shortage) {
        MemoryFileSystem disk = new MemoryFileSystem(1);
        DataDirectory directory = openFullDirectory(disk, shortage);
        Image image = disk.copy();
        directory.writeMetadata(new byte[99], 0);
        directory.writeMetadata(new byte[98], 0);

        disk.restore(image, RestoreMode.OVERWRITE_IN_PLACE);

        assertThat(DataDirectory.open(disk, IDENTITY).getCondition()).isEqualTo(Condition.COPY);
    }

    private static boolean tryWriteMetadata(DataDirectory directory, int length) {
        return catchThrowableOfType(SimulatedCrashException.class, () -> directory.writeMetadata(new byte[length], 0))
                == null;
    }

    private static DataDirectory openFullDirectory(MemoryFileSystem disk, Shortage shortage) {
        DataDirectory.format(disk, IDENTITY, new VersionRange(RELEASE.min(), RELEASE.min()));
        DataDirectory directory = DataDirectory.open(disk, IDENTITY);
        directory.writeMetadata(new byte[100], 0);
        directory.writeMembers(new byte[MEMBERS_BYTES]);
        // The formatted generation is a shorter spare, and this file system counts bytes where a real one counts
        // blocks.
        disk.listFiles().stream().filter(name -> name.startsWith("spare-")).forEach(disk::delete);
        for (int writeCount = 0; writeCount < 2; writeCount++) {
            directory.writeMetadata(new byte[100], 0);
        }
        if (shortage == Shortage.INODES) {
            disk.setMaxFileCount(0);
        } else {
            disk.setCapacityBytes(0);
        }
        return directory;
    }
}
