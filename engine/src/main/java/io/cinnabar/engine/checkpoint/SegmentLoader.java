package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.segment.DamagedSegmentException;
import io.cinnabar.engine.segment.DetailsDescriptor;
import io.cinnabar.engine.segment.DetailsLoader;
import io.cinnabar.engine.segment.SegmentInstaller;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointReader;
import io.cinnabar.storage.checkpoint.CheckpointReader.DetailsRange;
import io.cinnabar.storage.checkpoint.DetailsVersion;
import io.cinnabar.storage.file.DamagedFileException;
import java.util.List;

/**
 * Moves heads and details from a checkpoint into an engine, with blocking I/O. Bytes that fail a checksum or a hash throw
 * {@link DamagedFileException} and are not installed. Not thread-safe: it holds the buffers of one task.
 */
final class SegmentLoader {
    private final Checkpoint checkpoint;
    private final CheckpointReader reader;
    private final DetailsBatch batch;
    private final int batchBytes;

    SegmentLoader(Checkpoint checkpoint, int batchBytes) {
        this.checkpoint = checkpoint;
        this.reader = new CheckpointReader(checkpoint);
        this.batch = new DetailsBatch(batchBytes);
        this.batchBytes = batchBytes;
    }

    /** Returns the bytes of the heads that this call installed. */
    long installHeads(SegmentInstaller installer, int[] segmentIndexes) {
        long[] installedBytes = {0};
        reader.readHeads(segmentIndexes, (segmentIndex, array, offset, length) -> {
            if (installHead(installer, segmentIndex, array, offset, length)) {
                installedBytes[0] += length;
            }
        });
        return installedBytes[0];
    }

    /** Makes resident the details of neighbouring segments that fit in one batch, or of one larger segment. */
    void fillDetails(SegmentInstaller installer, int[] segmentIndexes) {
        batch.clear();
        for (int segmentIndex : segmentIndexes) {
            if (!batch.tryAdd(checkpoint, segmentIndex)) {
                fillParts(installer, segmentIndex, -1L, this::streamPrefix);
            }
        }
        batch.read(reader);
        List<DetailsRange> ranges = batch.getRanges();
        for (DetailsRange range : ranges) {
            fillParts(installer, range.segmentIndex(), 1L << range.part(), (key, prefix, sink) -> {
                requireStored(range.segmentIndex(), key, prefix);
                sink.write(0, batch.getArray(), range.targetOffset(), prefix.length());
            });
        }
    }

    /** Is {@link DetailsLoader#loadPrefix}, in chunks of one batch. */
    void streamPrefix(long key, DetailsDescriptor prefix, DetailsLoader.Sink sink) {
        int segmentIndex = checkpoint.findSegment(key);
        requireStored(segmentIndex, key, prefix);
        byte[] chunk = new byte[Math.min(prefix.length(), batchBytes)];
        for (int offset = 0; offset < prefix.length(); ) {
            int length = Math.min(prefix.length() - offset, chunk.length);
            reader.readDetails(List.of(new DetailsRange(segmentIndex, prefix.part(), offset, length, 0)), chunk);
            sink.write(offset, chunk, 0, length);
            offset += length;
        }
    }

    private boolean installHead(SegmentInstaller installer, int segmentIndex, byte[] array, int offset, int length) {
        long key = checkpoint.getKey(segmentIndex);
        if (installer.isInstalled(key)) {
            return false;
        }
        try {
            // The checksum was taken from the bytes that were hashed, and hashing again would slow a cold start.
            long hash = checkpoint.getHeadHash(segmentIndex);
            return installer.beginInstall(key, hash, array, offset, length).commit();
        } catch (DamagedSegmentException e) {
            throw checkpoint.reportDamage(segmentIndex, String.valueOf(e.getMessage()));
        }
    }

    private void fillParts(SegmentInstaller installer, int segmentIndex, long partMask, DetailsLoader source) {
        try {
            installer.fillDetails(checkpoint.getKey(segmentIndex), partMask, source);
        } catch (DamagedSegmentException e) {
            throw checkpoint.reportDamage(segmentIndex, String.valueOf(e.getMessage()));
        }
    }

    private void requireStored(int segmentIndex, long key, DetailsDescriptor prefix) {
        DetailsVersion stored = segmentIndex < 0 ? null : checkpoint.findDetails(segmentIndex, prefix.part());
        if (stored == null || !Descriptors.toVersion(prefix).isPrefixOf(stored)) {
            throw checkpoint.createInconsistency("key=%x needs %s, but stored=%s".formatted(key, prefix, stored));
        }
    }
}
