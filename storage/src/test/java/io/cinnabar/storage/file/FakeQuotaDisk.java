package io.cinnabar.storage.file;

import java.io.IOException;
import java.nio.file.Path;

/** A large disk with a quota that it does not report, and a clock that only the test advances. */
final class FakeQuotaDisk implements DiskQuota.Disk, SpaceReserve {
    final DiskQuota quota = new DiskQuota(this, this, () -> this.nowNanos);
    long diskBytes = 100L << 30;
    long quotaBytes = Long.MAX_VALUE;
    long usedBytes;
    long reserveBytes;
    boolean isReserveSupported = true;
    private long nowNanos;

    FakeQuotaDisk() {
        quota.setActive(true);
    }

    static StorageException createRefusal() {
        return DiskFileSystem.createFailure("sync", Path.of("file"), new IOException("Disk quota exceeded"));
    }

    long measureFreeBytesAfterSeconds(long seconds) {
        nowNanos += seconds * 1_000_000_000;
        return quota.getFreeBytes();
    }

    void writeBytes(long byteCount) {
        quota.runWithReserve(() -> {
            if (usedBytes + reserveBytes + byteCount > quotaBytes) {
                throw createRefusal();
            }
            usedBytes += byteCount;
        });
    }

    @Override
    public String getPath() {
        return "fake";
    }

    @Override
    public long measureReportedFreeBytes() {
        return diskBytes - usedBytes - reserveBytes;
    }

    @Override
    public long measureUsedBytes() {
        return usedBytes;
    }

    @Override
    public void freeDeletedFiles() {}

    @Override
    public Outcome allocate(long byteCount) {
        if (!isReserveSupported) {
            return Outcome.UNSUPPORTED;
        }
        if (usedBytes + byteCount > quotaBytes) {
            return Outcome.REFUSED;
        }
        reserveBytes = byteCount;
        return Outcome.ALLOCATED;
    }

    @Override
    public void release() {
        reserveBytes = 0;
    }
}
