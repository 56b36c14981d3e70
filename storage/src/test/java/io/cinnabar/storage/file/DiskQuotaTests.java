package io.cinnabar.storage.file;

import static io.cinnabar.storage.file.DiskQuota.MAX_RESERVE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.storage.file.SpaceReserve.Outcome;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskQuotaTests {
    private static final long MIB = 1 << 20;

    private final FakeQuotaDisk disk = new FakeQuotaDisk();

    @Test
    void firstRefusalIsHiddenAndLeavesTheReserveFree() {
        fillUntilLimited(2048 * MIB);

        assertThat(disk.reserveBytes).isZero();
        assertThat(disk.measureFreeBytesAfterSeconds(1))
                .isEqualTo(disk.quotaBytes - disk.usedBytes)
                .isEqualTo(MAX_RESERVE_BYTES - 16 * MIB);
    }

    @Test
    void estimateFollowsDeletionsAndARaisedOrRemovedQuota() {
        fillUntilLimited(2048 * MIB);

        disk.usedBytes = 1024 * MIB;
        assertThat(disk.measureFreeBytesAfterSeconds(1)).isEqualTo(1024 * MIB);
        disk.quotaBytes = 3072 * MIB;
        assertThat(disk.measureFreeBytesAfterSeconds(30)).isEqualTo(2048 * MIB);
        disk.quotaBytes = Long.MAX_VALUE;
        assertThat(disk.measureFreeBytesAfterSeconds(30)).isEqualTo(disk.diskBytes - disk.usedBytes);
        disk.measureFreeBytesAfterSeconds(1);
        assertThat(disk.reserveBytes).isEqualTo(MAX_RESERVE_BYTES);
    }

    @Test
    void startNearTheQuotaFindsItWithoutAWrite() {
        disk.usedBytes = 1024 * MIB;
        disk.quotaBytes = 1088 * MIB;

        assertThat(disk.quota.getFreeBytes()).isEqualTo(64 * MIB);
        assertThat(disk.reserveBytes).isZero();
    }

    @Test
    void reserveCountsAsFreeAndEndsWhenTheDiskNeedsIt() {
        disk.usedBytes = 1024 * MIB;
        assertThat(disk.quota.getFreeBytes()).isEqualTo(disk.diskBytes - disk.usedBytes);
        assertThat(disk.reserveBytes).isEqualTo(MAX_RESERVE_BYTES);

        disk.diskBytes = disk.usedBytes + disk.reserveBytes;

        assertThat(disk.measureFreeBytesAfterSeconds(1)).isEqualTo(MAX_RESERVE_BYTES);
        assertThat(disk.reserveBytes).isZero();
    }

    @Test
    void refusalSetsNoLastingLimitWhereSpaceCannotBeProbed() {
        disk.isReserveSupported = false;
        disk.quotaBytes = 0;
        assertThatThrownBy(() -> disk.writeBytes(1)).hasMessageContaining("quota");

        assertThat(disk.measureFreeBytesAfterSeconds(1)).isEqualTo(disk.diskBytes);
    }

    @Test
    void realReserveHasNoName(@TempDir Path directory) {
        SpaceReserve reserve = new UnnamedFileReserve(directory);

        assertThat(reserve.allocate(MIB)).isNotEqualTo(Outcome.REFUSED);

        assertThat(directory).isEmptyDirectory();
        reserve.release();
    }

    private void fillUntilLimited(long quotaBytes) {
        disk.quotaBytes = quotaBytes;
        while (!disk.quota.isLimited()) {
            disk.measureFreeBytesAfterSeconds(1);
            disk.writeBytes(16 * MIB);
        }
    }
}
