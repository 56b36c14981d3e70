package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DamagedFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The index of a stored checkpoint. Immutable and thread-safe; no method does I/O. A {@link CheckpointReader} reads the
 * bytes. The files stay on disk until every reference is closed, whatever the store commits meanwhile.
 *
 * <p>A segment is addressed by its index in ascending signed key order.
 */
public final class Checkpoint implements AutoCloseable {
    private final Manifest manifest;
    private final StoreSettings settings;
    private final DataFiles allFiles;
    private final String manifestPath;
    private final List<DataFile> files = new ArrayList<>();
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    Checkpoint(Manifest manifest, StoreSettings settings, DataFiles allFiles, String manifestPath) {
        this.manifest = manifest;
        this.settings = settings;
        this.allFiles = allFiles;
        this.manifestPath = manifestPath;
        Table table = manifest.files();
        for (int row = 0; row < table.getRowCount(); row++) {
            files.add(allFiles.retain(table.get(row, Manifest.FILE_ID), table.get(row, Manifest.FILE_LENGTH)));
        }
    }

    /** Returns {@link LogPoint#ORIGIN} for an absent checkpoint, and for the saved progress of a transfer. */
    public LogPoint getPoint() {
        return manifest.point();
    }

    public long getDigest() {
        return manifest.digest();
    }

    /** Returns the bytes of all heads and details. */
    public long getStateBytes() {
        return manifest.getLiveBytes();
    }

    public int getSegmentCount() {
        return manifest.segments().getRowCount();
    }

    /** Returns the index of the segment, or -1. */
    public int findSegment(long key) {
        return manifest.segments().findRow(key);
    }

    /** Returns the index of the first segment with a greater key, or the segment count. */
    public int findFirstSegmentAfter(long key) {
        return manifest.segments().findFirstRowAfter(key);
    }

    public long getKey(int segmentIndex) {
        return manifest.segments().get(segmentIndex, Manifest.SEGMENT_KEY);
    }

    public long getHeadHash(int segmentIndex) {
        return manifest.segments().get(segmentIndex, Manifest.SEGMENT_HASH);
    }

    public int getHeadLength(int segmentIndex) {
        return manifest.heads().getHighInt(segmentIndex, Manifest.EXTENT_LENGTH_AND_CHECKSUM);
    }

    /** Returns null if the part has no details. */
    public @Nullable DetailsVersion findDetails(int segmentIndex, int part) {
        int row = manifest.findDetails(segmentIndex, part);
        return row < 0 ? null : manifest.getDetailsVersion(row, part);
    }

    /** Returns the segment's details by ascending part. */
    public List<DetailsVersion> listDetails(int segmentIndex) {
        long partMask = manifest.getPartMask(segmentIndex);
        List<DetailsVersion> versions = new ArrayList<>(Long.bitCount(partMask));
        for (; partMask != 0; partMask &= partMask - 1) {
            int part = Long.numberOfTrailingZeros(partMask);
            versions.add(manifest.getDetailsVersion(manifest.findDetails(segmentIndex, part), part));
        }
        return versions;
    }

    /** Returns the stored details that are a prefix of {@code version} of the segment {@code key}, or null. */
    public @Nullable DetailsVersion findPrefix(long key, DetailsVersion version) {
        int row = manifest.findPrefix(findSegment(key), version);
        return row < 0 ? null : manifest.getDetailsVersion(row, version.part());
    }

    /** Returns the total length of the segment's details. */
    public long getDetailsBytes(int segmentIndex) {
        int firstRow = manifest.segments().getLowInt(segmentIndex, Manifest.SEGMENT_FIRST_DETAILS);
        long detailsBytes = 0;
        for (int i = Long.bitCount(manifest.getPartMask(segmentIndex)) - 1; i >= 0; i--) {
            detailsBytes += manifest.getDetailsLength(firstRow + i);
        }
        return detailsBytes;
    }

    /** Divides {@code segmentIndexes} into groups whose heads start in the same block of one write, in linear time. */
    public List<int[]> groupByHeadLocation(int[] segmentIndexes) {
        Long2ObjectHashMap<IntArrayList> groupsByBlock = new Long2ObjectHashMap<>();
        List<IntArrayList> groups = new ArrayList<>();
        for (int segmentIndex : segmentIndexes) {
            long location = manifest.heads().get(segmentIndex, Manifest.EXTENT_LOCATION);
            long block = location - Location.getOffset(location) % settings.ioBytes();
            IntArrayList group = groupsByBlock.get(block);
            if (group == null) {
                group = new IntArrayList();
                groupsByBlock.put(block, group);
                groups.add(group);
            }
            group.addInt(segmentIndex);
        }
        List<int[]> result = new ArrayList<>(groups.size());
        for (IntArrayList group : groups) {
            result.add(group.toIntArray());
        }
        return result;
    }

    /**
     * Reports a segment whose bytes pass their checksums but not their hashes, so that the next checkpoint replaces its
     * files. Returns the exception to throw, which names the location of the head.
     */
    public DamagedFileException reportDamage(int segmentIndex, String reason) {
        for (DetailsVersion version : listDetails(segmentIndex)) {
            int detailsRow = manifest.findDetails(segmentIndex, version.part());
            for (int row = manifest.getFirstExtent(detailsRow); row < manifest.getExtentEnd(detailsRow); row++) {
                getFile(manifest.extents().get(row, Manifest.EXTENT_LOCATION)).markDamaged();
            }
        }
        long location = manifest.heads().get(segmentIndex, Manifest.EXTENT_LOCATION);
        String message = "segment key=%x: %s".formatted(getKey(segmentIndex), reason);
        return getFile(location).reportDamage(Location.getOffset(location), message);
    }

    /** Returns the exception for content that passes its checksums but contradicts the manifest. */
    public DamagedFileException createInconsistency(String reason) {
        return new DamagedFileException(manifestPath, 0, reason);
    }

    /** Adds a reference, which needs its own {@link #close}. */
    public Checkpoint retain() {
        if (referenceCount.getAndIncrement() <= 0) {
            throw new IllegalStateException("checkpoint at point=" + getPoint() + " is already closed");
        }
        return this;
    }

    /** Removes one reference. Reads that rely on it must have ended. */
    @Override
    public void close() {
        int remainingCount = referenceCount.decrementAndGet();
        if (remainingCount < 0) {
            throw new IllegalStateException("checkpoint at point=" + getPoint() + " is already closed");
        }
        if (remainingCount == 0) {
            allFiles.release(files);
        }
    }

    Manifest getManifest() {
        return manifest;
    }

    StoreSettings getSettings() {
        return settings;
    }

    /** Returns the files in the order of the manifest's file table. */
    List<DataFile> getFiles() {
        return files;
    }

    DataFile getFile(long location) {
        int row = manifest.files().findRow(Location.getFileId(location));
        if (row < 0) {
            throw createInconsistency("an extent is in the unlisted fileId=" + Location.getFileId(location));
        }
        return files.get(row);
    }
}
