package io.cinnabar.migration;

import io.cinnabar.migration.OldManifest.Extent;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.FileSystem;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;

/** The checkpoint in a data directory of release 0.1. Addresses count the bytes of its details extents, in order. */
final class OldCheckpoint implements OldState {
    private final OldManifest manifest;
    private final OldDataFiles files;

    /** The address of each details extent, and then the end of the last. */
    private final long[] extentAddresses;

    private final BitSet verifiedExtents = new BitSet();
    private long nextDetailsAddress;

    OldCheckpoint(FileSystem fileSystem) {
        manifest = new OldManifest(fileSystem);
        files = new OldDataFiles(fileSystem);
        extentAddresses = new long[manifest.getDetailsExtentCount() + 1];
        extentAddresses[0] = 1;
        for (int row = 0; row < manifest.getDetailsExtentCount(); row++) {
            extentAddresses[row + 1] =
                    extentAddresses[row] + manifest.getDetailsExtent(row).length();
        }
    }

    /** Leaves no file open. */
    void verifyExtents() {
        try (files) {
            for (int row = 0; row < manifest.getSegmentCount(); row++) {
                files.readExtent(manifest.getHeadExtent(row));
            }
            for (int row = 0; row < manifest.getDetailsExtentCount(); row++) {
                files.readExtent(manifest.getDetailsExtent(row));
            }
        }
    }

    @Override
    public LogPoint getPoint() {
        return manifest.getPoint();
    }

    @Override
    public void readSegments(Consumer<OldSegment> consumer) {
        nextDetailsAddress = extentAddresses[0];
        for (int row = 0; row < manifest.getSegmentCount(); row++) {
            byte[] head = files.readExtent(manifest.getHeadExtent(row));
            consumer.accept(new OldSegment(manifest.getKey(row), head, (length, _) -> {
                nextDetailsAddress += length;
                return nextDetailsAddress - length;
            }));
        }
    }

    @Override
    public long getEndAddress() {
        return extentAddresses[extentAddresses.length - 1];
    }

    @Override
    public void readDetails(long address, byte[] target, int length) {
        int searchResult = Arrays.binarySearch(extentAddresses, address);
        int row = searchResult >= 0 ? searchResult : -searchResult - 2;
        for (int doneBytes = 0; doneBytes < length; row++) {
            Extent extent = manifest.getDetailsExtent(row);
            if (!verifiedExtents.get(row)) {
                files.readExtent(extent);
                verifiedExtents.set(row);
            }
            int skippedBytes = (int) (address + doneBytes - extentAddresses[row]);
            int byteCount = Math.min(length - doneBytes, extent.length() - skippedBytes);
            files.read(extent.fileId(), extent.offset() + skippedBytes, target, doneBytes, byteCount);
            doneBytes += byteCount;
        }
    }

    @Override
    public void close() {
        files.close();
    }
}
